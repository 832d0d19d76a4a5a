# A restore to an undone time silently gave an earlier state

A reviewer suspected this from the code, and a developer confirmed it with PostgreSQL and the hosts' commands. An operator who had
restored too far back, and repeated the restore with a later `--time`, got the first restore's data again. Only the manual said that
this needs `--timeline`.

**Cause.** The recovery follows the current timeline, whose next commit after the fork is the first restore itself.

**Fix.** Without `--timeline`, the command and the bootstrap refuse a time that falls between the two commits around a fork, if another
timeline has commits from before that time. The message names both timelines. Following the other one unasked was rejected, because
it can be a rehearsal's.

**Cost.** The check downloads a few segments for each fork after the base backup. It trusts the commits' timestamps.

**Test.** `test_time_that_a_restore_has_undone_needs_a_timeline` in `tests/cluster/test_archive_restore.py`.
