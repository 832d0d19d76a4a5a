# A hung disk on the primary stopped all writes

An independent tester blocked every flush on the primary's machine with `strace`. An emergency release got 503 for as long
as the disk hung, although two machines were healthy.

## Cause

Patroni's health check reads from memory, so it renewed the lease. The WAL senders kept sending keepalives, so the standbys
were still streaming, and `lease_expiry.py` did not apply either.

## Options

Only the last was built. The others were rejected after reading Patroni 4.1's source.

| Option | Verdict |
|---|---|
| A probe on the primary's machine that stops Patroni | Any process there can block on the disk, and a blocked process cannot be killed. |
| Patroni's watchdog | It fires only if Patroni's loop stops, and the loop runs. |
| A switchover through the failover key | The primary first writes a checkpoint. |
| Revoke the lease | The primary takes it again at once, and a standby never competes while a primary answers. |
| The standbys probe, and write the successor's name into the leader key | Chosen. Patroni promotes a node that finds its name there. |

## Fix

A standby whose WAL has not grown for a second commits a record on the primary, without waiting for replication. If no
such commit succeeds and neither standby receives WAL for 10 s, it gives the lease to the synchronous standby with the most
WAL, in one etcd transaction. Progress decides, and latency does not, so a disk that takes 4 s for each flush is kept. A
wrong decision loses nothing, because the former primary cannot commit without its successor.

Patroni's watch on etcd has no timeout, and an etcd member with a hung disk still forwards lease renewals. A Patroni that
uses that member would never see the new leader. The transfer therefore revokes all earlier leases: the request for a new
one is a write, which times out and moves Patroni to another member.

The failover then took 12 s, but the tester's release still took 35 s. Its session on the former primary was blocked in the
flush, so the connection stayed open until the request timed out. A transaction that lasts over 5 s now tests its server with a
barrier, whose failure closes the pool.

A hung disk on a standby needed no change. Its WAL receiver stops replying, and the primary drops it after 5 s.

## Cost and limits

Each node asks its Patroni for the status once a second, and an idle database gets about one small commit a second. A
single flush of over 10 s now causes a failover. No successor is chosen while the sync key names no standby, which is so
for about 3 s after another failover.

`tests/cluster/test_hung_disks.py` hangs each machine's disk under writes, and also fails and slows the primary's.
`tests/server/test_database_faults.py` requires a confirmed release within the manual's 20 s. In one run on a shared machine, that took
11.9 s with the primary's disk hung, 6.8 s with a standby's, and under 1 s after a killed recovery.
