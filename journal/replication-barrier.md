# Never exposing a row that a failover can lose

## Problem

Synchronous replication protects a commit only once it is acknowledged. PostgreSQL shows the row earlier if the
wait for the standby is cancelled, and a resumed former primary shows stale rows. A status read could then regress,
and a version could be delivered, lost, and reused for another fence.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Verdict |
|---|---|
| Read from the synchronous standby | Needs `remote_apply`, and a standby does not know that it has been replaced. |
| Compare the WAL position with `pg_stat_replication` | Writes nothing, but a resumed former primary still lists its old standby as up to date. |
| Write WAL in every read transaction | Correct, but each read holds a pooled connection through two disk flushes. |
| After the read, wait for a shared WAL-writing commit on a control connection | Chosen: at most one such commit is in flight for each pool. |

Three details were not obvious. A refusal reveals data too: a 409 names the latest version, so it waits for a
barrier. The barrier must run on the same server run as the read, so the control connection is opened first and its
failure closes the whole pool. A cancelled wait reports success with only a warning, which is recognised by its
source function because the text is localised.

## Evidence

Each fix was removed in turn, and `tests/storage/test_failover.py` run on three Patroni nodes:

| Removed | Result |
|---|---|
| Detection of the cancelled wait | The unreplicated edit was acknowledged. |
| The WAL record in write transactions | A transaction without changes succeeded with no standby. |
| The barrier | A 409 exposed the unreplicated version. On a resumed former primary, `synced` went back to `pending`. |
| One connection attempt per host | No connection within 120 s of pausing the primary. |

## Wrong guesses

- The first test killed both standbys, then the primary, and expected a failover. None came in 120 s: Patroni had
  recorded that no standby was synchronous, so none could be promoted. The test now pauses Patroni first.
- Transactions first waited for a ranch's row lock while holding a pooled connection, so one busy ranch could take
  the whole pool. They now queue in the node before they take a connection.
- Closing the pool was assumed to fail each statement with a connection error. Between Parse and Bind, asyncpg raises
  `AttributeError` instead, which a fault run found in a node's log. A closed pool now translates it.

## What barriers cost

With three million collars, 36 of the primary's 50 active sessions were barriers. That count misleads: each process has at most one in flight, and 29 of them were waiting for a flush or for
the standby. They took 0.75 cores. When commits are slow, every process shows one, and fewer run each second.

Each barrier also timed itself for the [admission](store-admission.md), with three more statements. A process now times at most ten a second. In three alternating passes of 30 sessions on a replicated store,
a timed barrier took 300 to 305 µs of its session's CPU time, and a plain one 194 to 205. The rate stayed at 2,100 to 2,400 a second.

A prepared statement would save the parsing too, but a connection that is closed between Parse and Bind raises another kind of error, and the barrier is what reports a closed pool.
