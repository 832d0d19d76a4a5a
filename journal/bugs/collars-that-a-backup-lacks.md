# A collar that entered service after the backup was hidden, and a release skipped it

Found by an independent tester, with a retired spare that returned to a fenced herd after the backup. `after-restore` said that no collar
had a later fence, and an emergency release completed without it.

**Cause.** The release believed the backup, in which the collar had no fence. The reports of a collar that is not in service are discarded,
so nothing contradicted that.

**Fix.** A release goes to every retired collar that has confirmed nothing since a restore. A restore with `--replace` records the collars
that it takes out of service, and `after-restore` lists them until they are registered again. No other restore can know them, so the command
no longer claims to.

**Test.** `test_collars_that_entered_service_after_the_backup_are_listed_and_released` in `tests/storage/test_after_restore.py`.
