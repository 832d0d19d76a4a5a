# A base backup of a fast clock hid the later ones

An independent tester suspected this from the code, and a developer confirmed it on a mock bucket. With a gap in the WAL after such a
backup, a restore was refused although a later backup was complete, and `--allow-gap` would have stopped at the gap.

**Cause.** The backups were ordered by the primary's clock.

**Fix.** A restore orders them by their first WAL segment. It has no cost. Retention still keeps such a backup, and the WAL since,
until 30 days after its wrong time.

**Test.** `test_base_backup_of_a_fast_clock_hides_no_later_one` in `tests/cluster/test_archive.py`.
