# The cost of reading a herd

## The problem

Consoles poll herds, and each read [assesses their risks](risk-assessment.md). That made reads two to four times as slow as in
0.2.0. A profile of a herd of 5,000 collars showed four scans of its collars where 0.2.0 had one: 17 ms for readiness, 12 ms for
the animals, 6 ms for the members and 39 ms for the holdings. Python then hashed each collar's fences three times. For a long
plan, the largest cost was not the assessment, but merging its findings into the marks of 365 moves.

## The choice

A cache under the herd's version and the map's revision was not built. Findings also depend on reports, positions and the time, so
an incomplete key would show a stale warning. Each read still takes everything from its snapshot, and only pure functions are
cached, under their whole input.

These are single samples in ms, with the API and its client in one process. Changes in one row were not timed apart.

| Step | Herd of 5,000 | Long plan | Long plan, `move_limit=1` |
|---|---|---|---|
| Before | 149 | 167 | 91 |
| Two scans; groups of collars stay sets; cached openings and marks | 92 | 106 | 75 |
| Reused query plans; one load of the plans; cached marked edits and merged hazards; a cheap hash of risks | | 67 | 55 |

These are medians in ms of `benchmarks.herd_reads` and `benchmarks.long_plan`, all on one machine of 8 virtual cores. The long
plan of 0.2.0 has no hazards, because with them the request that saves it timed out.

| Request | 0.2.0 | Before | After |
|---|---|---|---|
| Read a herd of 5,000 | 50 | 186 | 115 |
| List four herds of 99 | 23 | 50 | 32 |
| Read the dawn of 60,000 collars | 742 | 805 | 552 |
| List the long plan | 84 | 213 | 158 |
| The same with `move_limit=1` | 30 | 100 | 79 |
| Edit that keeps the plan | 80 | 124 | 136 |
| A node's first edit | 103 | 255 | 277 |

On two other machines, the herd of 5,000 took 105 and 119 ms against 45 ms for 0.2.0, and the edit 97 and 118 ms. One run of an
intermediate version was twice as slow even for the dawn, whose code it had hardly changed, so small differences mean little.

## What failed, and what remains

- Caching `build_marks` alone halved its cost, no more. Hashing 30 hazards and copying the edit took the rest.
- Grouping by five columns instead of one row value gained nothing that could be measured.
- The lookup of each collar's periods is 15 of the 25 ms of CPU time of the holdings query, and a simpler expression saves at most 5.
  Avoiding it needs a second copy of the periods' bounds in `collars`, which was not built.
- A node's first edit did not improve. It loads and indexes 1,000 hazards, decodes 365 fences and tests the openings of earlier ones.
  The profile, with emptied caches, explains only about half of its excess.
- The slowest list of each run takes up to 2.2 s, probably because a worker compares 365 fences with the hazards for the first time.

## The second round

These figures come from a sampling profiler and per-statement timers, mostly on a busy machine, so only large differences count.

| Change | Measure | Before, ms | After, ms |
|---|---|---|---|
| Distance tests replace two buffers and an intersection per fence | Comparing 365 fences with 1,000 hazards | 1,370 | 310 |
| `collars.cohort_version` spares most lookups of periods | Holdings query, 5,000 collars | 29 | 18 |
| One scan of collars and contacts serves the status and the holdings | Both queries, 5,000 collars | 63 | 41 |
| A herd's edits are cached by id | Their query and parsing, 365 moves | 10 | 1 |
| An operation's collars are found by key. A reused query plan had split the list of DevEUIs again for each row | Holdings query, 1,000 lagging collars | 48 | 6 |

Three changes were dropped. Grouping by plain columns and vectorizing `group_by_containment` gained nothing. Sorting the sample of
positions before looking up contacts gained under 1 ms.

The edit's p99 was 105 to 153 ms in 14 runs during this round, and above 150 ms in one. The last three had 129, 132 and 146 ms. On one
machine, the median was 124 ms before and 81 to 115 ms after, so the machine varies by as much as the changes gain. The largest remaining costs
are the insertion of 365 versions and the replicated commit, with about 10 ms each.

A node's first edit hardly improved. Its second edit took about 180 ms too, because the benchmark's collars have missed 21 operations by
then, three of them postponements of the whole plan. The [fence graphs](fence-graphs.md) of such collars cost more than the former assessment did.
The full list cannot meet 100 ms in this form: of its 140 ms, about half is the encoding, transfer and parsing of 1.2 MB.
