# An archive restore marked all history as lost

Found by an independent tester, who stopped the nodes before moving to new machines. Every proof then had `unrecorded` and
`unknown_fence` from the installation's first day.

**Cause.** The lost period began at the latest registration of a node, or else at the installation's creation. A node removes its
registration when it stops.

**Fix.** It begins at the last commit that PostgreSQL has replayed. If there is none, because the base backup was taken after the stop,
it begins at the latest contact or change. Migration `0044_lost_periods` corrects a period that 0.3.0 has recorded.

**Test.** `test_archive_restore_after_a_clean_stop_loses_only_the_time_since_the_last_write` in `tests/storage/test_backup.py`.
