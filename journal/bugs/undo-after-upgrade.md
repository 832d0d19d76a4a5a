# After an upgrade, Undo redid what was undone

Found by an independent tester, who undid a release on 0.2.0, upgraded, and pressed Undo. The herd was released again.

**Cause.** A herd's undo skips the undos and what they reverted, by `changes.reverted_change_ids`. The migration that added this
column left it empty, so each earlier undo looked like an ordinary change.

**Fix.** Migration `0041_earlier_undos` derives the column from the patches, also in a database that 0.3.0 has already migrated. It
recognizes an earlier undo by the missing `reverted_changes` of its summary. The first idea, `edits.reverted_edit_id`, covers only the
undo of an edit: 0.2.0 left it empty for a change or a release. An undo of 0.1.0 has no earlier change, so that herd has nothing to undo.

**Cost.** The migration parses the patches of each ranch that has such an undo, once.

**Test.** `test_undo_goes_back_beyond_an_undo_of_an_earlier_release` in `tests/plans/test_upgrade_repairs.py`.
