# Continuous archiving

## Problem

With nightly backup files, the loss of all disks lost up to a day of edits. The target is 60 s.

## Tool

Only the last was built. Release 0.3.0 replaced it, in order to [encrypt the archive](backup-encryption.md).

| Option | Verdict |
|---|---|
| pgBackRest | No conda-forge package was found, and Debian 12's version 2.45 is older than PostgreSQL 18. |
| WAL-G | No conda-forge package was found. |
| `pg_receivewal` on a fourth machine | It would lose less, but needs another machine and our own retention. |
| Barman Cloud | Chosen. It installs from PyPI, and needs only a bucket. |

## Decisions

| Risk | Decision |
|---|---|
| With `archive_mode = on`, nobody uploads a segment that a failed primary had not. | `always`: all three hosts upload the same objects, at three times the traffic. |
| Barman exits with 2 after a network error. PostgreSQL takes that for the end of the WAL, and promotes. | The restore command maps every status but "not found" to 255. |
| A new installation would overwrite the archive's segments. | The first start restores the archive if it has a backup, and creates a database only if it is empty. |
| With Patroni's own recovery, a crash before `post_bootstrap` leaves a primary whose versions were not advanced. | The recovery runs in a staging directory without a TCP port, and is renamed after the counters have advanced. |
| Patroni's bootstrap lock has no lease. The independent check restarted a host during a restore, and all three then waited for ever. | The lock is removed once all three nodes have reported for 4 s that they are idle and empty. A timeout was rejected, because a partitioned node may still be restoring. |
| A target before the first backup emptied all three hosts, and then failed in a loop. | `cuesta deploy restore` first looks for the backup and the timeline. |
| While uploads fail, padded segments take 46 GB a day. | `archive_timeout` is suspended above 16 pending segments. Dropping segments would leave a gap. |

## Secrets in the archive

The database holds imported collar keys and notification URLs, so a public bucket would leak them, with every position.
Only the last option was built.

| Option | Verdict |
|---|---|
| Barman's `--sse-customer-key` | Barman Cloud has only server-side encryption. As a default, it would exclude every object store without SSE-C. |
| Encrypt those columns with the fleet key | Positions and fences would stay readable, and so would the rows of 0.1.0 until they are vacuumed. |
| `cuesta deploy check` reads one object without credentials, and fails if that succeeds | Chosen. It covers all the data, but not a theft of the bucket's credentials. |

## What systemd found

`python -m benchmarks.production_hosts` was the first run of the units under systemd.

- The maintenance unit crashed, because `ProtectSystem=strict` made the database's directory read-only for it.
- nginx's graceful stop waited for idle connections with its port closed. A restart now uses the fast stop.
- A failover of 29.3 s, and idle pools that had missed it: see [failover](database-failover.md#reserve-for-the-30-s).

The bucket was Moto on the same machine, so upload times across the Internet are not included. Replay was timed only for
some minutes of WAL, not for a whole day.

## Keeping up with three million collars

Their primary wrote 13 to 54 MB of WAL a second. One process for each segment took 1.0 to 1.2 s, of which 0.7 s were Python's start and imports, so the archive took about 15 MB a second.

| Option | Verdict |
|---|---|
| pgBackRest or WAL-G | conda-forge still has neither, and the earlier archives would keep our reader alive beside them. |
| Upload the waiting segments concurrently. | The archive would have gaps in a backlog, which a restore refuses and which trigger a base backup. |
| The process goes on with the waiting segments, in order, and marks each as done. | Chosen: 0.20 to 0.24 s for each segment, or about 75 MB a second. |

Marking the last one too left `pg_stat_archiver` behind, which three restore tests noticed. PostgreSQL now uploads that one itself.

These are two alternating runs with real segments, which compressed to 6 MB, against Moto on the same machine. Each segment needs two requests, so 30 ms of round trip to the bucket would leave about 55 MB a second.
