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

The first two rows decoded on the event loop, with a pause after each millisecond. The decoding now runs in a thread. No run had 30 days of 100,000 collars.

## A wrong clock

Retention by the clock would delete every track as soon as a server's clock was a month ahead. So a pass deletes at most three hours, and reads apply the limit at once.
