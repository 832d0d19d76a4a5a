# No release restored what 0.2.0's backup command wrote after an upgrade

Found by an independent tester, who kept a backup job on 0.2.0. It exited 0.

**Cause.** That command copies all tables correctly, but records only the number of migrations. The restore knew only the first ten
by number, and created the schema of 0.2.0 for the later columns.

**Fix.** Releases apply migrations in the order of their ids, so the number names them. Making the old command fail, by renaming the
schema once more, was rejected: the files that such a job has already written would have stayed useless. The command of 0.3.0 records
the ids, and was never affected.

**Test.** `test_a_backup_that_release_0_2_wrote_of_a_later_schema_restores` in `tests/storage/test_migrations.py`.
