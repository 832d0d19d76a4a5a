# Another database overwrote the archive

Found by an independent tester. Three hosts were installed without `archive.env` after the loss of all disks, and started empty. Once that
file was added, their segments replaced the archive's, which have the same names.

**Cause.** Only the creation of a database looked at the bucket.

**Fix.** Every upload first compares PostgreSQL's system identifier with the name of an object under `owner/`. An archive of an earlier release
has none, so the header of its latest segment decides. Conditional writes were rejected: all three hosts upload each segment, and a base backup
with a new name would still have been preferred by a restore.

**Cost.** One listing for each upload.

**Test.** `test_another_database_does_not_overwrite_the_archive` in `tests/cluster/test_archive_restore.py`.
