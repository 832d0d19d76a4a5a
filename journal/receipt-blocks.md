# Packing old receipts

## Problem

A collar's move added 480 bytes, and a prune that deleted nothing took 78 s for 15,625 collars. A scheduled move with a handover has three
rows: two receipts and a settled version. The targets were 200 bytes, and a minute for a day's prune of 100,000 collars.

## Options

Only the last was built. The other sizes are computed.

| Option | Bytes per scheduled move, with its share of the edit | Verdict |
|---|---|---|
| Narrower rows | About 350 | A row's header and index entry alone take 70 bytes. |
| One row per collar and version, with numbers for collars and gateways | About 190 | The second receipt becomes an update, on the hot path. |
| A block per version | About 150 | A proof follows one collar, and would unpack 365 blocks of its whole herd. |
| A block per collar and kind, of 32 entries | 150 | Chosen. No writer changes, and a collar's year is 33 adjacent index entries. |

The rule for what stays a row needs no clock: the 16 receipts that an owner can load, and the latest stored one. Delivery and status
therefore read `receipts` as before. History goes through three SQL functions, which read both forms.

## Results

`python -m benchmarks.history --ranches 25`: 11,000 collars, a year of daily scheduled moves, and one to three gateways for each receipt, on one
server of a busy machine. The rows and times grow with the number of ranches, so multiply by nine for 100,000 collars.

| Bytes per move | First layout | With integer tags, and each gateway id once per block |
|---|---|---|
| Blocks | 120 | 90 |
| Edits, changes, versions, events and keys | 52 | 52 |
| Rows that are not packed yet, as allocated, over one year | 90 | 72 |

The last line does not grow: it is 26 kB a collar. So a move adds 150 bytes, and the first year takes 228 a move with all tables, or 170 in
a compact copy just after packing.

| Prune of 11,000 collars | Time | Scaled to 100,000 |
|---|---|---|
| Nothing to delete | 1.0 s | 9 s |
| One day | 2.5 to 3.0 s | 27 s |

A prune skips each cohort whose oldest version is from after the cutoff. Otherwise it reads a collar's unpacked rows and one block of each kind.
Deleting a day rewrites those blocks, because waiting until a block has wholly expired would keep its receipts a month longer than asked.

| Median, ms | Without history | A recent day | A day half a year ago |
|---|---|---|---|
| Ten other reads and dry runs | 3 to 25 | At most 1.4 times that | At most 1.4 times that |
| An edit's proof | 52 | 69 | 83 |
| A herd's proof of a day | 39 | 72 | **84** |
| A collar's proof of a day | 14 | 25 | **29** |

The two bold figures just miss the target of twice the time. A proof then loaded every version of its cohorts twice. It now does so once. On commit
e1b43744, the three proofs of an old day took 1.5, 1.3 and 1.4 times as long as without history, and in a run with five ranches 1.6, 1.5 and 1.2. Their times without history
were 95, 79 and 20 ms on that busier machine. A day's prune took 2.7 to 3.3 s.

## Checks

`tests/storage/test_receipt_packing.py` compares proofs, progress, loads and prunes with and without packing. Once, 24 sequences of the
model-based test also ran with every receipt but the latest packed after each step, and with a load that read both forms. None failed.
