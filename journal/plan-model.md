# One plan model

## Problem

Release 0.1.0 kept a list of live versions in every herd and every collar, and nothing said why a collar's list
differed from its herd's. Undo, cancellation and herd changes each guessed. A split removed fences, and undoing a pen
returned to a vacated paddock. A move cost a row per collar: 30 moves and 10 edits that kept them wrote 37,775 rows for
about 110 collars. The same test now writes under 500.

## Decisions

The alternatives were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where versions live | A snapshot per operation that each collar points to: a plan saved move by move still writes moves x collars rows of history. | Cohorts. A cohort's versions are appended to, and a collar gets a row only when it changes cohort. |
| How a move is withdrawn | A version with a later time. Protocol 1 drops the stored move then, but a collar that stores several cannot tell which to drop. | Reissue the step before it. That costs a downlink, and the due version is always the highest whose time has come. |
| A split | New versions: a downlink per collar, and the herd is not ready meanwhile. Shared edits: cancelling a move would change both herds. | Copies of the edits, with the same versions. |
| Undo | The previous version of each collar, as before. It cannot restore dropped moves. | Each change stores the moves that it added and removed. Undo applies the inverse, and is a change itself. |
| The release | A switch on the ranch. Herds could not be fenced again one by one. | An ordinary change of every timeline. |
| What is due when a clock steps back | A periodic write of the time: a read could show a move as due before that write. | A read that finds a newly due move first records it. |
| Nodes of 0.1.0 | Relying on the dropped views: contacts, tokens and map features do not use them. | The tables move to another schema. |

## Wrong guesses

- Refusing a transfer whose ear tag exists in the new ranch. Ranches number their animals independently. Erasing the tag
  instead was a silent loss, so it now gets the former ranch's id.
- Finding an edit's move by its id. A cancellation assigns the due fence again as a new edit, so a move keeps both ids.
- Checking only a transit's origin in its transaction. The model-based test found a race in which the default start
  came from a plan that no longer existed. The herd's version is checked too, and the fence is built again.

## Migration

Besides the committed sample, 120 ranches were written by release 0.1.0 with 25 random operations each
(`tests/plans/release_0_1/generate.py`). After the migration every collar had the same versions, fences and times, and
saving every plan again reissued nothing.

## Latency with a long plan

`python -m benchmarks.long_plan`. Each row is one change or finding.

| Step | Machine | Result |
|---|---|---|
| A reissued move keeps its handover if it follows the same move | 8 cores, busy | Removed 365 updates that took 23 of 98 ms, and their geometry. Not timed by itself. |
| Workers build their routes and edit a temporary ranch before serving | 32 cores | A node's first edit: 188 to 205 ms before, 75 to 103 after (medians of three runs). |
| Higher collection thresholds in workers and a narrower query, together with a frozen heap in the client | 32 cores | Listing, p99: 147 to 194 ms before, 107 to 118 after. |
| A rollout check covers about 1,000 collars per transaction | 8 cores, busy | A check of up to 50 edits held the ranch's lock for 460 ms. Saves over 500 ms: 6 of 577 before, 0 of 230 after. |
| `wal_init_zero = off`, LZ4 for large values, and a shortcut for the handover of a redrawn fence. Not timed separately. | 8 of 32 cores | Saving, p99: 79 to 211 ms before, with two of six runs above 170; 70 to 86 after. Saving the whole plan: 2.0 to 2.6 s before, 1.3 after. |
| The JSON of an immutable edit is cached | 8 cores, busy | The worker's CPU time per listing: 45 ms before, 28 after. |
| Parsed edits are cached by their row | 8 cores, busy | 28 ms before, 20 after. |
| Both caches | 8 of 32 cores | A wrong guess: the listing's p50 fell only from 71-81 to 69-79 ms. After an edit it waits for the owner's estimate, and so for its load of 1,000 collars. |
| Later moves are encoded during that wait, the load reuses derived keys, and nginx buffers 1 MiB | 8 of 32 cores | Listing, p50: 103, 62, 67 ms before; 92, 69, 55 after. That is within the host's noise. |
| Typed coordinates in the response model | 8 cores, busy | Rejected: encoding gained 1 ms, and validation lost 16. |

The target is met in some runs and missed in others, because the machines' speed varies by a factor of 1.7. Of the twelve runs on 8 of
32 cores with `wal_init_zero = off`, saving met it in ten, the first edit in eleven, and the listing in five. Three runs of the final
code on the shared 8-core machine, at load averages of 4 to 15, had a p99 of 84, 137 and 110 ms for saving, 95, 162 and 157 for the
listing, and about 120 for the first edit.

A median listing there spends 24 ms reading, 15 waiting for the owner, 13 sending and compressing 690 kB, and 17 in the client's
parser. It returns 365 fences and their handovers, because programs for 0.1.0 expect every move; `move_limit` avoids that. Its p99
is 20 to 50 ms above its median. A trace on one node found no garbage collection or rollout check in the slowest samples, so that
excess is unexplained.

A save still writes 0.52 MB of WAL: 0.29 for 365 reissued versions, and 0.15 to lock and update 1,000 collars. Storing each
handover's fence once, instead of in every version, was not tried.
