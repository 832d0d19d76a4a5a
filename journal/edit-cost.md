# What an edit and a release cost

## Problem

An edit of 110 collars took 68 ms of CPU time, and 0.5 to 0.75 s with round trips of 2 ms. In a ranch of 55,000 collars, 20 edits a second
had a p50 of 7 s. The targets were 20 ms, and 1 s for the release of that ranch. **Both are missed.**

The figures are from `python -m benchmarks.edit_costs` and `benchmarks.write_routes`, on a shared machine with 32 cores and a load average
of 25 to 110. That load raises CPU times by up to a half from one run to the next, and makes latencies meaningless. Counts are exact.

## Where the time went

| Per edit | Before | After |
|---|---|---|
| Round trips of the API worker, with barriers | 40 | 17 |
| Round trips of the owner, and of the standby | 9 | 6 |
| Statements of all services, as `pg_stat_statements` counts them | 83 | 40 |
| API worker, ms | 22.7 | 18.2 |
| Owner, standby and relay, ms | 17.5 | 9.2 |
| The primary's sessions, ms | 30.6 | 9.1 |
| Replication, ms | 4.9 | 2.7 |
| All, ms, at load averages of 40 and 73 | 75.7 | 39.3 |

The second column includes the cheaper rollout checks and barriers of the same release, which account for about 10 ms. It is the best
of seven runs, which took 39 to 58 ms. In alternating runs with `--delay 2`, at a load average of about 90, the new code took 48.9 and 48.7 ms,
and release 0.4.2 took 80.5 and 101.7. Later work of the same release raised the count of statements to 53.

| At 50 edits a second, unless stated | Load average | p50, ms | p99, ms |
|---|---|---|---|
| No added delay | 47 | 137 | 258 |
| 2 ms added to each round trip to the store | 45 | 258; 599 | 522; 1,031 |
| One ranch of 55,000 collars, 10 a second, no delay; 46 ms of CPU time each | 58 to 140 | 76 | 140 |

The release of a ranch of 440 collars takes about 80 to 105 ms with its loads and checks, against 145. That of 55,000 took 1.3 to 1.6 s in
process, and 1.6 to 2.1 s through the API, where release 0.4.2 took 2.0 s at a load average of 35. In process, 0.6 s are Python, 0.35 the holdings,
and 0.37 the update of the collars. The owner's load of it fell from several seconds to 1.

## The other routes

One request each, in milliseconds, at a load average of 45.

| Ranch of | 440 | 55,000 |
|---|---|---|
| Registering all collars | 93 | 3,151 |
| Edit, undo, pen, rejoin, ear tag, replacement, retirement, transfer, split, rename, merge | 16 to 51 | 18 to 99 |
| Registering one collar; the cause of the difference is unknown | 26 | 601 |
| A plan of 365 moves | 417 | 445 |
| A paddock; a hazard | 27; 80 | 118; 1,229 |
| Importing 110 collars; 100 paddocks | 265; 671 | 836; 901 |
| A release; its undo, with that plan and map | 80; 314 | 2,041; 3,622 |

A registration still takes 57 µs a collar, against 67. Two thirds of that are the insertions into `collars` and `periods`.

## Changes

Each gain is read from the statements that only that change affects.

| Change | Gain by itself |
|---|---|
| The writes are two statements, built from WITH queries | 11 round trips |
| The inputs of a draft are one statement instead of a transaction | 6 round trips |
| Plan reuse starts with BEGIN; the request's key and the time come with its insertion; herds and cohorts are one query | 5 round trips |
| The update of collars takes their locks, in order, through a join that only a nested loop can run | 0.7 ms; for the release of 55,000, 160 ms together with the next |
| A release locks all collars first only if one is retired | |
| `ranches.queue_bound` spares the count of the queue while the edit certainly fits | 0.3 ms; 52 ms in the large ranch |
| Herds record their last revision, so a load reads only those herds, and no groups | 55 ms in the large ranch |
| A load builds one template for collars that are alike, and looks for superseded versions only if the cohort has one | 3.7 ms on the primary; for the release of 55,000, 2.6 s became 0.5 s |
| A release builds its warnings once, writes its announcements with its other rows, and finds whole groups without an index of all collars | Together about 0.08 s of the worker's 0.65 for 55,000 collars, in concurrent dry runs |
| A database that was never restored is not searched for lost versions | 46 ms under `cProfile`; not timed alone |
| Saving a paddock assesses only the herds that have a move into it | 1,461 ms to 54 in the large ranch |

The scope of a load is opt-in: only an edit that is its transaction's sole change extends `herd_edits_until`. Any other writer, including
a future one, gets the scan of the whole ranch. The queue's bound likewise only ever causes a count too many.

## Rejected

| Option | Why not |
|---|---|
| An index on `collars.revision`, or a partial one on `queued_at` | Every edit and receipt would stop being a heap-only update. |
| Drafting under the ranch's lock, without a read before it | It saves one barrier, but a large map would be loaded while a release waits. |
| Reading a draft's inputs without a barrier | A former primary could supply an outdated paddock to a write on the new one. |
| One scan of a released ranch instead of one for each herd | Through an index, listing the members took 79 to 91 ms against 93 to 109, and finding the unsettled ones 109 to 119 against 86 to 89. |
| More `work_mem` for the sort of a release's update; an equality join for it | 389 to 423 and 348 to 373 ms, against 415 to 498. The join would leave the order of the locks to the planner. |
| Updating the collars while a thread assesses the release | It would save about 0.12 s, and lock the active collars before the retired ones. |
| A standby that loads only now and then | A ranch has an edit every few minutes, so no two loads would merge. |

## Wrong guesses

- `ctid = ANY (ARRAY[...])` was meant to force a nested loop, as it does with an index. PostgreSQL has no such TID scan, so each edit read all
  versions, and a prune did not finish. `tests/storage/test_herd_edits.py` now counts the rows that an edit reads.
- That test also showed that PostgreSQL 18 skip-scans `(ranch_id, version)` for one cohort's versions if there are few ranches. The index
  is now partial, so only a query that names a ranch can use it.
- A new index on `edits (ranch_id, saved_at)` attracted the reused plans of lookups by id.

## What stands in the way

On an idle machine, commit 32a2c9e9 took 39.0 and 40.3 ms an edit: 18 in the worker, 9 in the nodes, 9 in the primary's sessions and 4 in replication. The release of 55,000 took 1.22 and 1.47 s, and 1.44 s at e69967e4.
So the load of the shared machine did not explain the misses, and the last changes to the release are within the noise.

The profile is flat. Of the worker's time, about 4.5 ms are geometry: 1.5 for validation and warnings, 1.3 for the opening between two
paddocks, and 0.5 each for positions and for the response. FastAPI takes 1, two threads 1, and the rest is round trips with cold caches.
The primary visits each collar five times: for the sample of positions, the holdings, the update and two loads.

The next step would be to run the load once, inside the edit's transaction, and to send its rows with the notification. That saves one
load, two transactions and two barriers, or about 6 ms. That would leave 33 ms.

The benchmark puts all herds on the same land, so each edit also finds 32 overlapping fences. That costs about 2.5 ms, which a real edit would mostly not pay.

A release of 55,000 collars that took 1.15 s spent 0.47 s in the worker's Python, with no part above 0.07 s. PostgreSQL visits each collar three times: 0.1 s for the members, 0.09 s for the unsettled
ones, and 0.31 to 0.45 s for the update. An update of the same rows by a sequential scan takes 0.19 s. So a release within 1 s needs a desired version that is stored only with the cohort.

These still cost the whole ranch: a scheduled move that becomes due, which locks all of its collars; the load after any change that is not
an edit; an edit while the queue is nearly full; saving a hazard; and an edit of a collar that was never heard, in a fleet that has
protocol 1.

## A failure of the model-based test

Of 30 fresh sequences, seed 93005 failed with a `key_mismatch` that has no cause, after a restore and repeated downlinks. A bisection blamed the
first change above, but that had only shifted the seeded latencies. With other latencies, the same steps failed in 6 of 8 runs just before that
change, and in 1 of 10 on the commit from which this work started. The cause was [a move list that kept a lost move](bugs/move-list-kept-a-lost-move.md).
