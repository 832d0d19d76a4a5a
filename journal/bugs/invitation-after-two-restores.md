# A used invitation worked again after a second restore

Found by an independent tester. The first restore expired the invitation, because it may have been used. A second one, with `--replace`,
did not copy `invitation_expires_at` from the replaced database.

**Fix.** [Whole rows are kept](destinations-after-a-restore.md). The replaced row is not always the later one, though: that database can
come from an earlier backup. A revocation or an acceptance that only the restored row has therefore stays.

Expiring a suspended invitation is intended, since it works only once. `after-restore` now names it, instead of counting it as reinstated.

**Test.** `test_used_invitation_stays_unusable_after_a_second_restore` in `tests/storage/test_access_after_restores.py`.

**Existing databases.** Migration 0151 expires such an invitation if it is still open. An acceptance may have been its first, so it stays.
The access log shows it as `token_reinstated` followed by `invitation_accepted`.
