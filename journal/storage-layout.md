# Storage layout, and the latency of an edit

## Problem

With 60,000 collars, saving an edit for 1,000 collars and reading its progress should each take at most 100 ms at
p99, also after a year of daily edits (1.8 million assignments and as many receipts in one ranch).

## Layout

History is append-only, and all that delivery needs is in the collar's row: its live versions, its held versions
and its queue time. No index covers those columns. Progress is counted on each read by index lookups, so there is no
counter to contend for or to get wrong. A year of history changed no median by more than the variation between runs.

## Measurements

`python -m benchmarks.edit_api`: nginx, three nodes and three database servers on one machine.

| Step | Machine | Save, p50 / p99 (ms) | First progress read, p50 / p99 (ms) |
|---|---|---|---|
| Before step 3 below; two runs, each before and after the year | 32 cores, idle | 90 to 102 / 127 to 161 | 16 to 19 / 24 to 27 |
| The same, beside a second benchmark | 32 cores | 102 to 111 / 194 to 262 | 18 to 22 / 30 to 31 |
| Before step 3; 5,100 collars, twice 60 samples | 8 cores, busy | 118 to 120 / 156 to 231 | 21 / 29 to 31 |
| After step 3, run at the same time | 8 cores, busy | 67 to 69 / 120 to 248 | 55 to 57 / 75 to 84 |

The guess was that the 1,000 inserts would dominate. They took 22 ms with the collar updates, on the busy machine.
Profiles showed more time after the commit, while the response waited for the ranch's owner:

1. The owner searched each collar's receipts for the fences that it holds: 47 ms, the slowest statement. The
   versions are now kept in the collar's row.
2. A completion estimate was computed and discarded: a quarter of the node's CPU samples. It was removed.
3. Loading the edit and planning 1,000 transfers took 40% of the remaining samples. The response no longer waits
   for that if the edit has more than 500 collars. **This moves the cost, and does not remove it**: a progress read
   that follows at once waits instead. Smaller edits still wait, because that is cheap and lets the very next uplink
   get a fragment. The same change made the locked collar rows cheaper to construct (4% of the samples).

Transfers are now planned at each collar's first uplink. With that and step 3, two runs on 32 idle cores saved in
49 to 59 / 79 to 92 ms.

## A wrong guess about undo

Each assignment first recorded the version that it replaced. That value went stale when a fence was saved or
cancelled before a scheduled move, and a replacement collar had none, so undo could assign a cancelled fence or
remove one. The predecessor is now part of the plan, and changes with it.
