# Storing every position

## Problem

Three million collars report 26 billion positions in 30 days. The targets are 12 bytes for each on disk, 200 ms for a day's track, and at most 30 s of loss in a crash.

## Options

Only the last was built. The others' figures are calculated from PostgreSQL's row and index overheads.

| Option | Bytes for each position | Why not |
|---|---|---|
| A row for each position | Over 100 | |
| A block for each ranch and 20 s, kept as it is | 11 for 430 collars, 44 for 50 | A day's track in a ranch of 55,000 reads 127 MB. |
| The contact's row collects its last 48 positions, and then moves them to a table. | 9 | Every writer of a position would maintain that tail, and every reader of a contact would carry it. |
| A log of 10 s for each ranch, which its owner packs hourly by collar | 6.1 to 9.9, measured | |

The table is not partitioned, although the plan said so. Each ranch is to choose its retention, which partitions by time cannot drop, and nodes would need DDL. Deleting an hour costs only that hour's rows:
about 10,000 for three million collars.

A block's four fields become differences, whose bytes are grouped by significance and compressed with Zstandard. That needs no special case for a new collar, a jump or the antimeridian.

## Results

`python -m benchmarks.tracks`, on a busy machine. The size includes indexes and TOAST. The track includes two unpacked hours, and excludes HTTP.

| Collars in the ranch; days | Bytes for each position | A day's track, p50; slowest of 20, ms | Packing an hour, ms |
|---|---|---|---|
| 20; 10 | 9.9 | 14; 44 | 9 |
| 430; 5 | 6.9 | 56; 219 | 9 |
| 55,000; 1 | 6.1 | 62; 88 | 550 |

The first two rows decoded on the event loop, with a pause after each millisecond. The decoding now runs in a thread.

## A wrong clock

Retention by the clock would delete every track as soon as a server's clock was a month ahead. So a pass deletes at most three hours, and reads apply the limit at once.

## Thirty days of 100,000 collars

The benchmark now builds all 864 million positions, and reads through nginx and a node. They take 4.5 bytes each, less than the
6.1 to 9.9 above. Its generator differs: each collar keeps its phase in the hour, and starts each hour at a random place. The size depends on
how far animals walk between reports, so both are estimates for simulated walks of about 40 m. [Performance](../docs/performance.md#tracks-and-grazing) has the times.

Two earlier runs, at a load average of about 75, had medians of 35 to 88 ms for a day's track, but single requests of up to 292 ms. In a small run the only slow request
coincided with a full garbage collection of the benchmark's own process, so it now freezes its heap. The next run had no request above 157 ms. Its
machine was also less busy, so it does not show which of the two removed them. The first run had the hard case of the grazing records at up to 2.5 s,
before [its matching was made faster](grazing-records.md#speed).

## Bursts lost their positions

Positions were taken from the drained contacts, twice a second, and a contact has only its collar's latest position. I assumed that this was
harmless, since a collar reports every five minutes. The new rule of the checker passed, because a lost position is no wrong one. A lower bound on
the number of returned positions, added to keep that test from being vacuous, failed: 202 of 3,212. Any burst did this, such as a network server that
flushes its backlog after an outage. A test with 20 reports in a row got one position.

Each contact now appends its fix to a list of the ranch, which the drain encodes. The same run returned 1,973 of 3,244. I did not
trace the rest. The count includes duplicate webhooks, and the killed node's last 10 s are hours of an accelerated clock. The whole simulated week returned 156,473 of 178,232.

## Erasure

| Option | Why not |
|---|---|
| Rewrite the blocks in the transfer's transaction | It takes 1.3 s for 430 collars and 3.9 s for 55,000, with both ranches locked. It also misses what the former owner has buffered. |
| A key for each collar, which a transfer destroys | A block compresses 340 collars together, so it would need a part for each. Not built. |
| Mark the departure, and let the owner rewrite the blocks | Chosen. All transfers of a minute share one pass. |

Packing drops the positions of every collar that has ever left, which covers late writes. It shares an advisory lock with the erasure,
because two nodes can own a ranch. A collar that returns keeps what it reported since.

## A shorter retention

With three hours for each pass, going from 30 days to one would have taken two weeks. A shortening therefore records its own limit, below which a pass
deletes everything. Only a person's request sets that limit, so a wrong clock alone still cannot.
