# The fleet key alone did not restore the archive

Found by an independent tester, who kept only what the manual requires. The archive was decrypted and replayed, and then refused.

**Cause.** The restore logged in with the new deployment's database password. That was the only evidence of the data's origin before the
archive was encrypted.

**Fix.** After an encrypted base backup, the restore sets the password. An unencrypted one still needs it.

**Test.** `test_fleet_key_is_the_only_secret_that_a_restore_needs` in `tests/cluster/test_archive_restore.py`.
