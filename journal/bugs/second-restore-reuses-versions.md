# A second restore reused versions

Found by an independent tester, on real processes.

**Symptom.** After a restore, a long plan, a backup and a restore of that backup into an empty database, an edit got a version
that another herd's move already had. Its collar was sent that move, and showed as `synced`. With other numbers, edits and the
release failed on the unique index of `edits`.

**Cause.** A restore set every counter to the ceiling, or to the highest counter of the database that it replaced. A ranch may run
ahead of the ceiling, so the backup itself can be above both. The allowance was added after the ceiling, and this case was missed.

**Fix.** The floor is the highest of the ceiling, the replaced counters and the restored counters, for files and the archive alike.
It is now set after the migrations, so that it includes a counter which a migration has repaired. The refusal of a replaced database
that is over 20,000 versions ahead is gone: urgent edits can cause that, and continuing above its versions is always safe.

Migration `0043_reused_versions` repairs a counter that 0.3.0 has lowered, and has each plan with an ambiguous version issued again.

**Cost.** The floor is common to all ranches, so one ranch's lead uses up as much of the others' allowance.

**Test.** `test_second_restore_continues_above_the_versions_of_its_backup` in `tests/storage/test_backup.py`, and
`test_version_that_a_second_restore_has_reused_is_replaced` in `tests/plans/test_upgrade_repairs.py`.
