# A database node that returns with an old disk

## Problem

Patroni promotes whichever node etcd's sync key names, and never asks whether that node's disk is current.
`primary_start_timeout: 0` helped only while the synchronous standby answered. Two tests in
`tests/cluster/test_rejoin.py` lost acknowledged rows:

- The primary returned with an old disk while its synchronous standby was down.
- The synchronous standby returned with an old disk while the primary was down. This case had been overlooked.

Also, a primary that lost its disk without a synchronous standby left nobody eligible. Only the local fault
injector resolved that, by assuming that a position unchanged for 5 s was final.

## Options

Only the last was built. The others were rejected after reading Patroni 4.1's source.

| Option | Verdict |
|---|---|
| Compare with the leader's LSN in etcd | It is written once a second, so it misses the latest commits. |
| A `pre_promote` script | Patroni overwrites the sync key first, so a refusal leaves only the refused node eligible. |
| Override Patroni's election methods | Depends on its private code. |
| A separate election daemon | One more service, which races with Patroni's start. |
| A check before each start of Patroni | Chosen. A restarted node gives up its eligibility, and a former leader selects its successor. |

## Why it is safe

Each acknowledged commit is on the leader and on a standby: the one that the sync key names, or either if it names
none. A synchronous standby that has not restarted has them all. Otherwise, with at most one old or empty disk, the
longest WAL among those nodes has them all. The decision is one etcd transaction, and every start of a standby
rewrites the sync key, so a position that was read before a restart is never used.

The leader's position is read with `pg_waldump` while it is stopped.
A standby's position counts once its startup process waits for more WAL.

## No single-user crash recovery

A former primary whose disk lacked three WAL segments never caught up, and logged `record with incorrect prev-link`
twice a second. Single-user recovery had written a shutdown checkpoint at the start of the next segment. That
position preceded the timeline switch, so Patroni saw no divergence. The first tests had missed this: their images
were less than a segment old, so the checkpoint followed the switch and was rewound.

| Option | Verdict |
|---|---|
| Copy the data again if `pg_rewind` finds nothing to do | Not built. Patroni does not run it for a node that has already started as a standby. |
| Empty the disk of every crashed primary | Not built. Each failover would need a full copy. |
| A wrapper for `postgres` that ignores `--single` | Chosen. The node recovers as a standby, which appends no WAL, and is rewound afterwards if it has diverged. |

## Cost and limits

- If the synchronous standby restarts while the primary is down, writes now wait for the primary, with any disk.
  Two tests had relied on promotions that are now refused. One now crashes only the postmaster, and the other brings
  the primary back with an empty disk.
- A standby that cannot become consistent reports no position, and blocks the comparison until it is emptied.
- The check trusts etcd, and runs only when Patroni starts. It covers neither an etcd member that votes with an old
  disk, nor a machine that is [rolled back together with its memory](memory-snapshots.md).

## Measurements

The `ExecStart` commands of a rendered deployment, with other paths and ports, on three loopback addresses and three
cores; one run. None of 3,768 acknowledged rows was lost.

| Fault | From the last start to 20 new commits |
|---|---|
| Old disk on the primary; the former synchronous standby returns 25 s later | 6.5 s, and no commit before |
| Empty disk on a primary without a synchronous standby | 7.9 s |
| The primary is killed and restarts at once | 1.5 s |
| All database nodes and etcd members are killed | 7.6 s |
| An inconsistent standby blocks the comparison, and is emptied | 5.3 s |

## etcd members

The check above trusts etcd. In release 0.1.0, a member with an old disk and a member that had missed a commit formed a
quorum, and the commit was gone. In production an empty disk needed six manual commands.

| Option | Verdict |
|---|---|
| Replace a member only after it panics | Not built. It panics only under a leader that remembers its log, and votes otherwise. |
| Compare `raftIndex` of a member that is started in isolation | Not built. That is the commit index, and elections compare the last entry. |
| Join as a learner, and promote it | Not built. It lengthens the time with two voters. A new id has no forgotten votes. |
| Replace it on every start through the others' quorum; without one, compare the three logs | Chosen. It reads the term and index from etcd's WAL. |

The cost: after a loss of quorum, two machines no longer suffice. Two current disks cannot be told from an old disk and a
member that stopped when that image was taken. [An operator who knows](#two-machines-after-a-loss-of-quorum) can say so. An etcd member whose
log is corrupt, but long enough to be selected at a cold start, would crash until its directory is removed; no test covers that.

## Two machines after a loss of quorum

A cold start with one dead machine waits for an operator. It was examined again, and these two histories show why:

1. All three machines lose power at time T, and C stays down.
2. B loses power at T, when an image of A's disk is taken. A and C save more edits. Then both lose power, and A boots from the image.

A and B have the same disks in both. Any rule that resumes in the first loses saved edits in the second.

| Option | Verdict |
|---|---|
| Resume after a timeout, or if the two logs end together | Both hold in the second history. |
| Ask the archive for later WAL | It is up to 30 s behind. |
| Ask a witness outside the three machines | It would have to record each absence before the next commit, which puts a fourth service into every failover. |
| Wait, and give the operator one command | Chosen. |

Before `cuesta deploy resume`, the operator created a file on each host, compared two LSNs, and ran `patronictl failover`.
Reading the code showed a case that those steps missed: a surviving leader whose only synchronous standby was the lost machine.

## A standby whose WAL is gone

`archive_timeout` pads a segment every 30 s, so the 1 GB of `wal_keep_size` covers 32 minutes and a slot's 4 GB two hours.
What used to need `patronictl reinit` after weeks would now follow most repairs. A `restore_command` on standbys was
rejected without a trial, because a standby runs it before it streams, which puts the object store into every failover.
`standby_repair.py` requests the copy instead. The first version of its test passed on the release too, since it only
waited for Patroni to report the roles; it now reads a commit from the standby.
