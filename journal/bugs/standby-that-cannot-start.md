# A standby that could not start kept the database down

An independent tester saw this once: after a failover, a power loss and an old disk on the new primary, no node was promoted.
The former primary logged that the timeline "does not contain minimum recovery point".

## Cause

A former primary fetches its successor's timeline history before Patroni rewinds it. With that file and WAL beyond the fork,
PostgreSQL refuses to start, and a rewind needs a primary. The election in turn waited for that node's WAL position, which
only a running server reported.

The test reproduces this by copying the history file. The cause is wider than the report: any standby that needs a primary to
become consistent, as after a rewind, blocked the election in the same way, with three current disks.

## Fix

The node that compares the positions writes a request to etcd. Beside a server that is not running, the maintenance task
answers with the last record on the disk. Such an answer can rule the node out, but never selects it. The task also deletes
the histories of timelines of which the node has no WAL. A diverged node then starts, and is promoted if it alone has the
latest commits.

The request's id includes the revision of the sync key, which each start changes, so no answer describes an earlier disk.

Skipping a node that does not start was rejected: with an old disk on the new primary, it can have the only copy of a commit.

## Limits

If a standby has the longest WAL and still cannot become consistent, the election waits and says so. That needs a lost disk on
the primary in the second after that standby's rewind.

The tests are `test_power_loss_before_a_former_primary_is_rewound` and `test_power_loss_before_a_standby_is_consistent` in
`tests/cluster/test_interrupted_recovery.py`.
