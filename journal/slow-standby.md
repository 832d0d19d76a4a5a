# A slow link to one standby stopped all writes

An independent tester limited one standby's link to 4 Mbit/s in a rendered deployment. All 14 releases in 106 s got 503.

**Cause.** A commit waits for both standbys, and only a silent one is dropped. The archive pads a segment of 16 MiB every 30 s, and all
of it precedes the next commit.

**Fix.** While the two standbys are over 1 MiB apart, the primary sets Patroni's `maximum_lag_on_syncnode`, which drops the slower one
until it has caught up. A permanent limit was rejected after reading Patroni: it compares a sole standby with the primary, so an import
[would again](failover-lag-limit.md) leave none that may be promoted.

**Cost.** The primary runs one more query a second. A standby that catches up between segments delays commits again at each one, for
about 2 s. A slow link of the primary itself, or to a sole standby, still delays every commit.

**Test.** `test_commits_do_not_wait_for_a_standby_that_is_connected_but_far_behind` in `tests/cluster/test_replication.py`.
