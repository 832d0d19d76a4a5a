# Database failover settings

## Problem

No single fault may lose an acknowledged commit, and writes must resume within 30 s.

## Settings, each tested with and without

`tests/cluster/test_replication.py` writes through all three servers continuously, including an isolated one.

| Setting | Without it |
|---|---|
| `synchronous_mode: on` instead of `quorum`, both strict | A primary that restarted with both standbys down acknowledged 216 unreplicated rows. With `on`: none. |
| `primary_start_timeout: 0` | A primary that came back with an old copy of its disk, within its 20 s lease, resumed as primary and lost acknowledged rows. With 0 it yields to the synchronous standby. |
| Removing and adding an emptied etcd member | It came back under its old id, without its votes. |

The second was a wrong guess: strict synchronous replication was expected to cover an old disk. It governs
only who may take a free lease, and Patroni trusts a member that still holds one. The setting does not help while the
synchronous standby is unreachable; [a check before each start](old-disks.md) does.

## A standby that did not resume

After overlapping failovers, a rewound standby logged `has already been removed`. The wrong guess was that the
primary had recycled that WAL. The standby was still connected to the former primary, which had been wiped and
cloned: Patroni changes no `primary_conninfo` while it waits for a start, by default for 60 s.
`test_standby_that_needs_old_wal_resumes_across_a_failover` exercises both causes; one run each:

| Settings | Result |
|---|---|
| `wal_keep_size: 1GB` and `pg_ctl_timeout: 15` | Passed in 37 s |
| Without `pg_ctl_timeout` | Passed in 79 s |
| Without `wal_keep_size` | `has already been removed` until it was stopped after 120 s |

`member_slots_ttl` was raised from its default of 30 minutes after reading Patroni's source. No test waits that long.

## Write gaps

`python -m benchmarks.database_failover`, one run on a shared and overloaded 8-core machine, before
`primary_start_timeout` was set (it does not apply while the failed node stays down). None of 5,538
acknowledged rows was lost.

| Target | kill | pause | partition | wipe |
|---|---|---|---|---|
| Primary | 20.9 s | 22.6 s | 22.1 s | 20.8 s |
| Synchronous standby | 1.1 s | 6.0 s | 6.1 s | 1.0 s |
| The primary's machine | 20.3 s | 22.4 s | 25.1 s | 20.4 s |

An earlier partial run gave 24.8 s for a paused machine. The floor is the lease, and Patroni accepts no `ttl`
below 20 s.

## Reserve for the 30 s

| Cause | Change | Effect |
|---|---|---|
| The asynchronous standby was ahead of the promoted one, and commits waited for its rewind ([43 s](separate-machines.md)). | `synchronous_node_count: 2`, so that Patroni promotes the standby with more WAL. | A test that holds back one standby finds a rewind on 0.1.0, and none now. The silent failure of either standby now blocks commits for about 6 s, and each commit waits for the slower one. |
| The lease takes 20 s. Under systemd, a silent power loss still gave 29.3 s. | A standby that is not streaming revokes a lease that has not been renewed for 10 s. | Below. |
| A search for the primary waited 3 s for the silent host before it asked the others again. | They are asked every 0.5 s. | Not measured by itself. |
| An idle API worker failed its first request two minutes after a silent failure. | A heartbeat on each pool. | Found by `cuesta deploy check`; the request now succeeds. |

A `pre_promote` script that fetches the other standby's WAL was considered for the first row. It needs no second
synchronous standby, but adds code to the path of every failover. Deleting the leader key was considered for the second;
revoking the lease was preferred because Patroni cannot tell it from an expiry.

`python -m benchmarks.database_failover` with all four, one run on a shared 8-core machine at a load average of 18, with
no lost row:

| Target | kill | pause | partition | wipe |
|---|---|---|---|---|
| Primary | 10.0 s | 12.5 s | 12.1 s | 10.2 s |
| A standby | 0.6 s | 5.6 s | 6.3 s | 2.4 s |
| The primary's machine | 10.2 s | 12.0 s | 14.7 s | 10.5 s |

## The gap of 35 s was the client's

A [run on separate machines](placement.md#on-separate-machines) had a write gap of 35 s at its end, with one host down and
another overloaded. Its logs were not kept, so this is the explanation that fits, and not a trace of that run.

The wrong guess was Patroni. With a machine down, etcd needs both other members and the failsafe mode cannot help, so a short
stall demotes the primary. `python -m benchmarks.degraded_store` does show that demotion. But in 48 stalls of 2 to 8 s, with
eight clusters on 8 cores, the longest gap was 11.1 s.

Two other things explain the figure:

- The probe merged the save times of four clients. One client that stalled was invisible until the other three had reached their
  deadline, which is why the gap came at the end. It now reports each client's gaps.
- The client skipped a URL for 30 s after a timeout, which was 3 s for the probe. A dead host refuses at once, so it never times
  out. Once both live hosts had been slow, the client therefore tried only the dead one, for 30 s and a backoff of up to 3.2 s. A test
  reproduces that choice. The client now skips no URL when most of them have failed.
