# A restore chose a base backup from which it could not reach its target

An independent tester found three cases. After the primary's clock had stepped back, a restore to a time started from a
later backup, and failed or kept later edits. `--allow-gap` failed if the gap lay within the latest backup. `--time`
beyond a gap claimed that the archive had no later commit.

**Cause.** The choice used only the time that the primary had written into each description.

**Fix.** With `--time`, the description's upload must precede the target too, unless none does, as in a copied bucket. A
gap is named unless a commit before it follows the target. `--allow-gap` takes the latest backup that has its own WAL.
`cuesta deploy restore` checks all this before it moves any data. The cost is a few more requests to the bucket.

**Tests.** `test_restore_skips_a_later_base_backup_of_a_slow_clock` and
`test_gap_within_the_latest_base_backup_is_named_or_accepted` in `tests/cluster/test_archive_restore.py`.
