# The promises under faults, end to end

Tests of one component cannot show that the promises survive faults that overlap under load. These runs do:
`python benchmarks/system_runs.py SUITE`, on one 32-core AMD EPYC virtual machine. Up to 20 runs shared it, with a
load average of up to 100, so the gaps include the wait for a core.

## `chaos`, 10 seeds

No violation and no unconfirmed collar. Seconds, as the range over the seeds; 0.25 is the probes' resolution.

| Fault | Delivery gap | Write gap |
|---|---|---|
| Kill the busiest node | 0.8 to 1.4 | 0.8 to 1.8 |
| Pause it | 2.8 to 3.1 | 2.8 to 3.0 |
| Partition it (one separate run) | 2.7 | 20.4 |
| Wipe the database primary | 0.3 to 0.5 | 20.2 to 21.3 |
| Partition the database primary | 0.3 to 0.8 | 22.3 to 25.4 |
| Kill all three nodes for 20 s | 22.8 to 23.7 | 23.3 to 24.2 |
| Kill the network server for 20 s | 20.1 to 20.4 | 0.3 to 0.4 |

The p99 latency was 52 to 69 min, and the maximum 119 to 413 min. The write gap of a partitioned node is within
the target of 30 s but far above that of a paused one; see below for its cause.

## 10 random schedules

In the first batch, six passed, three were stopped unfinished, and schedule 3 left the store without a primary for
good. The primary was killed, and its successor's machine was wiped before it had a synchronous standby. Patroni
then promotes nobody, although the other two nodes hold every acknowledged commit between them. Replacing a disk
now includes promoting the more advanced of the two, once both answer. At first only the local cluster did that
itself; [a check before each start](old-disks.md) has since automated it everywhere.

With that change, the same 10 schedules passed, and schedule 3 used the new step. Two findings remain:

- A paused or partitioned **machine** stopped delivery for 3.9 to 4.4 s, or for 9.2 to 9.5 s. The difference is one
  webhook timeout of 5 s, which is what a silent load balancer costs a network server that fails over by DNS name.
- The write gap exceeded 30 s in three double faults of the database (46, 50 and 64 s), and once for a single
  partitioned machine (31.1 s; 25.7 s in the first batch).

## Full-size dawn without the primary's machine

The machine is killed at 1,700 s and stays down. One run each, with no violation.

| | p50 / p99 / maximum, s | Delivery gap | Write gap |
|---|---|---|---|
| No fault | 787 / 3,113 / 4,824 | | |
| Machine killed | 786 / 3,094 / 4,834 | 1.7 s | 21.1 s |

## A fault in the fault injector

The first partition of a machine stopped delivery for 26 s, and the nodes' takeover was the first suspect. Their
logs showed that they had detected the partition within 2 s. The partition proxy was stalling every new connection,
also between healthy services, while it scanned `/proc`. With one socket lookup instead, the same scenario gave
9.0 s on the 32-core machine.

## Write gaps after a partition

A trace of every probe, in a 300-collar scenario on an overloaded 8-core machine, showed these causes. The runs of
20.4 and 31.1 s were not traced themselves.

| Cause | Change |
|---|---|
| Only a webhook's timeout marked a silent node as failed, because nginx waited 30 s for an API request. After its 10 s timeout the client moved to a load balancer that gets no webhooks, and waited 10 s again. | nginx repeats short reads, and edits with an idempotency key, on another node after 6 s. The gap for a partitioned node fell from 11.0 and 10.8 s to 2.8 s twice. |
| During a failover each 503 moved the client to the next load balancer, so it could return to the partitioned one. That gave another gap of 31.1 s, although the store had recovered after 24.4 s. | The client skips a URL for 30 s after a timeout. It still pays the first timeout. |
| In a run with a gap of 35.8 s, the promotion took 25 s. The asynchronous standby was 128 bytes ahead of the new primary, and needed a rewind, so the store accepted commits after 31 s. | None. A partition of the primary's machine can still miss the target of 30 s. Two other runs gave 25.5 and 28.2 s. |
| Just after a partition healed, etcd stalled, the new primary restarted, and writes stopped for 10.9 s more. A returning etcd 3.4 member forces an election by default. | `pre-vote: true`. |

With all changes, two partitions of the primary's machine gave 27.6 and 26.4 s.

The first guess, a lock that the partitioned node held, was wrong for these runs but exposed another defect.
PostgreSQL does not apply `idle_in_transaction_session_timeout` between Parse and Bind, so a node that was paused
there kept its locks. Each transaction now sets `transaction_timeout`.

## Repeated after the last fixes

With API failover from silent nodes, a transaction timeout and etcd pre-vote, `chaos` on 10 seeds and the 10 random
schedules passed again. The write gap of a partitioned node fell from 20.4 to 2.8 s, and that of a partitioned machine
was 29.1 s.

## The 40 s partition

In one run, writes stayed stopped for 15 s after a partition had healed, although the store was available.

| Guess | Experiment on 0.1.0 | Result |
|---|---|---|
| A late keepalive renews the former primary's lease | 12 partitions of 15 to 26 s, with only the store running | Wrong: 15.8 to 25.6 s |
| Any load shows it | 4 partitions with 2,400 collars, on a machine with idle cores | Wrong: 23.2 to 27.9 s |
| It needs a shortage of CPU | 8 runs of `chaos` with 8 partitions each, on 12 cores | 11 of 56 gaps were over 30 s, up to 67.2 s. The eighth run did not recover within 150 s. |
| The proxy stalls | Its event loop was timed in those runs | Wrong: under 1 s in the samples of three runs that were read |

The nodes logged hundreds of `the database is unavailable: timed out` while the store was up. Requests that a partition
has stalled arrive together, and queue for their ranch's lock. The 5 s timeout included that wait, so each edit reached
the lock with almost no time left, was cancelled, and cost a new connection. `tests/storage/test_overload.py` shows the
mechanism by itself: at four times the capacity, 0.1.0 commits none of 50 transactions. A transaction may now spend
60% of its timeout in queues. The original run was not traced, so this is the cause of its reproduction.

In the run that never recovered, nginx also timed out connecting to the proxy, which accepted one connection per loop
iteration. It now accepts eight.

| Code | Result |
|---|---|
| 0.1.0 | The first partition (34 s) had recovered after 45 to 100 s, and once never |
| Queue bound, proxy, and the [failover changes](database-failover.md#reserve-for-the-30-s) but the lease | 40 to 44 s in all eight runs. One later partition of 26 s took 58 s. |
| With the 10 s lease; the four worst seeds, on 6 cores that other jobs also used | 23 of 24 write gaps were 13.8 to 20.9 s. One was 30.1 s, with the store back after about 17 s; see [below](#the-301-s-partition). |

The last two rows include other changes to the nodes. Their runs were stopped after the faults, so the checker did not run.

## The 30.1 s partition

The question needed a machine that could be overloaded without disturbing other work. Each row ran the first seeds of
`python benchmarks/system_runs.py partitions` on 8-core virtual machines, four whole clusters with their simulators at once,
at a load average of 30 to 50, and traced every probe. Two clusters at once showed nothing: 16 gaps of 11.4 to 18.7 s. With
eight at once, no run on 8 cores had recovered from its first partition after three minutes.

| Code | Partitions | Gap over 30 s | Did not recover |
|---|---|---|---|
| Before | 49 | 6, up to 76.7 s | 5 |
| With changes 1 and 2 | 23 | 2, up to 62.1 s | 1 |
| With 1 to 4 | 52 | 0; up to 29.0 s | 3, in two of which the proxy ran out of descriptors |
| With 1 to 5 | 64 | 0; 63 up to 22.3 s, and one 29.3 s | 0 |

| | Cause | Change |
|---|---|---|
| 1 | Without a primary, each of a node's four processes connected to each host up to four times a second, at 14 ms of CPU each. | A standby is polled on one connection. Fewer SCRAM iterations saved only 3 of the 14 ms, and were not kept. |
| 2 | As in the original run, the store was back after 20 s, and edits timed out for 12 s more. A full queue leaves each 2 s. A timeout discards the connection, so the next edit needs even longer. | After a timeout, a ranch's queue refuses those that have waited. In `test_overload.py`, no transaction commits without that. |
| 3 | The partition healed during the election. The former primary sent its last WAL to the loser but not to the winner, so both other nodes needed a rewind: 30.8 s, of which the rewind took 13. | `pre_promote.sh` waits up to 5 s until a standby follows the winner from behind. Commits need that standby anyway; the traced waits took 0.03 to 0.4 s. |
| 4 | The proxy's scans of `/proc` took up to 90% of its time during a partition, and delayed each packet between healthy services by 50 to 300 ms. Patroni allows etcd 1 s, including a TLS handshake. | The scans have their own process. |
| 5 | When 2,500 stalled connections continued at once, the proxy delayed all traffic by 0.4 to 3 s. The timeouts opened new connections faster than it could relay them. Accepting 64 per iteration instead of 8 did not help. | It relays with socket callbacks instead of tasks and streams. Its worst mean delay over 3 s was then 0.19 s. |

So the earlier verdict on the proxy was wrong: no stall had reached 1 s, but a request crosses the proxy many times. Changes 4 and
5 correct the fault injector. The independent checker compared it with the previous one, and found it as strict.
The eight runs of the last row ended with no violation and no unconfirmed collar. Eight at once was not tried again.

In the run of 29.3 s, the store was back after 17 s. The probes were then waiting on the silent load balancer, and after healing
they queued behind their own abandoned requests. That showed one more cause, which the probes' timeout of 10 s had hidden: the
Python client would wait 30 s there. It now moves to the next URL after 12 s, once per request.
