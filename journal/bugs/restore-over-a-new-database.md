# A restore over a new database used lost versions again

An independent tester lost a restored database, created one ranch on an empty one, and then restored with `--replace`.
Another ranch's release got a version below its collar's, although `cuesta-restored-*` was present.

**Cause.** One collar's report had raised the new database's `version_offset` to the recorded one. The restore took that
as proof that the replaced database knew every ranch's counter.

**Fix.** The offset counts as known only if the replaced database was itself restored. Otherwise the reserve of 40,000
versions is skipped, which is the cost. A database that was restored without the record can still hide it in this way.

**Test.** `test_restore_skips_the_recorded_versions_although_a_new_database_has_learned_some` in `tests/storage/test_backup.py`.
