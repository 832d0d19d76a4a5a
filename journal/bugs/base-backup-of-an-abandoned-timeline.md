# A restore started from a base backup that an earlier restore had undone

An independent tester read this in the code, and it showed on PostgreSQL. After a restore to an earlier time, the latest base backup lies on
the abandoned branch until the new timeline has its own. A recovery from it fails at every attempt.

**Fix.** The history file of the target timeline says where each ancestor ends. Only a backup that starts before that is used. One that
was running at the very time of the fork still counts, because a description has only the first segment.

**Test.** `test_restore_skips_a_base_backup_that_an_earlier_restore_has_undone` in `tests/cluster/test_archive_restore.py`.
