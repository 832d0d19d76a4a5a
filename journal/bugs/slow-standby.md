# A slow link to one standby stopped all writes

An independent tester limited one standby's link to 4 Mbit/s in a rendered deployment. All 14 releases in 106 s got 503.

**Cause.** A commit waits for both standbys, and only a silent one is dropped. The archive pads a segment of 16 MiB every 30 s, and all
of it precedes the next commit.

**Fix.** While one synchronous standby is current and the other is over 1 MiB behind it, the primary lowers `synchronous_node_count` to 1.
Patroni then keeps the one with more WAL. The count returns to 2 once the other has caught up or leads.

The first fix set `maximum_lag_on_syncnode` instead. A reviewer slowed the primary's own link, so that the lead alternated. Patroni then
dropped the only promotable standby for the other one, and a power loss in those seconds stopped all writes.

**Cost.** The primary runs one more query a second. A standby that catches up between segments delays commits again at each one, for
about 2 s. A slow link of the primary itself, or to a sole standby, still delays every commit.

**Test.** `test_commits_do_not_wait_for_a_standby_that_is_connected_but_far_behind` in `tests/cluster/test_replication.py`.

## The count flapped without a fault

At a million collars, the count went from 2 to 1 and back. The primary writes 1 MiB within milliseconds there, so one sample between the two
standbys' replies was enough. A lag must now also last 2 s: the trailing standby is compared with what the leading one had two checks earlier.
An excluded standby returns after it has kept up for 5 s. That time doubles with each exclusion, up to 10 minutes, so a link that falls behind at each
archived segment stays excluded after the fourth time.

With three clients that wrote 50 MB of WAL a second for a minute, the old rule changed the count twice and the new one never; one run each.
No commit took over 0.17 s in either. `tests/cluster/test_slow_standby.py` has the sequences.

No commit was at risk. With a count of 1, a commit is still on two disks, and only the standby that etcd names can be promoted. Patroni
removes a standby from etcd before it stops waiting for it, and adds it only after it has caught up with the change. The test above now
asserts that throughout both changes: after each of its commits, every standby that etcd names has flushed it.
