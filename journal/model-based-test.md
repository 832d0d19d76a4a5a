# The model-based test and P6

## Problem

Release 0.1.0 passed every fault run, and still removed fences when a herd was split. Its checker saw only plain herd edits.

## Choices

- **One model.** `checker/model` was written from the manual, without reading `domain/` or `storage/plans/`. P6 and
  `tests/model` share it, with its generator of operations.
- **A whole node, not the API alone.** Uplinks, the reconciler and reference collars are in the loop. One sequence on a
  busy machine cost about 70 ms of CPU per operation: 29 in the API workers, 23 in PostgreSQL, 11 in the node and 9 in
  the test. Defects of uplink order and storage loss cannot appear without them.
- **Skip what the manual does not define**, such as a transit move into its own paddock. Only the fact of a refusal is
  compared, not its code, because the manual does not order refusals.
- **One sequential farmer per ranch in a scenario**, who draws only operations that the model accepts. An unanswered
  attempt of a refused request may succeed later, and the checker could not place it. Concurrent farmers are in
  `tests/model`, where the list of changes gives their order.

## On release 0.1.0

An adapter restricted the generator to that release's operations and to protocol 1. Of 38 sequences of 25 steps, 26 failed.
Some show rules that 0.2.0 changed on purpose. These are defects:

| Steps after minimization | Result |
|---|---|
| 3 | A collar that forms a new herd loses its plan |
| 4 | Undoing a transit move's destination leaves the corridor |
| 2 | A transit move starts from today's fence, not from the preceding move |
| 1 | A replacement takes another animal's collar |
| 3 | A restamped duplicate causes `storage_lost` |
| 4 | Delivery stops after the network server's clock steps back |

## On the new backend

| Finding | Found by |
|---|---|
| A transit move that raced with an undo kept the start time of the old plan | Concurrent farmers |
| Cancelling a transit fence also dropped a separate edit that had replaced its destination | P6 in `operations` |
| Edits got 429 for up to 4 s after a restore | Restore |
| The dry run of an edit that reaches no collar got 500 | A reviewed edit |
| A collar that lost its storage after enforcing a version that a restore lost stayed `synced`, and its herd `ready` | 1 of 2,900 sequences |

The manual gained three rules that the model had read differently: an ended pen is forgotten, an undo skips a herd in
which nothing would change, and `stored_until` ignores penned collars.

## Wrong guesses

Most failures were the model's. It kept a pen whose ending move was restored by an undo, required a receipt in the proof
of a period before that receipt, allowed fewer refusals after a prune than the manual does, and three times omitted
"no fence" from the fences that a collar may enforce. Its first comparison of transit fences failed across the antimeridian.

Seeds from 10,000 had 356,552 operations in 5,000 sequences, and 8 failures. One was a database timeout at the start of a run. In
four, like 11857, the model applied a release's default of keeping other moves to herds only, and not to individual moves. The others:

| Seed | First guess | Cause |
|---|---|---|
| 11052 | The test mapped two concurrent plans to the wrong order. Replays passed in both orders. | The backend read the response to `PUT plan` after its commit, and returned the colleague's moves, ids and version. The undo then named the colleague's edit. A loop of the concurrent step failed 36 of 150 times, each with equal ids in the two responses, and 0 of 150 after the read moved into the transaction. A dry run had returned the old plan. |
| 10063 | A gap in the model | It was. All clocks were 600 s slow across a suspended move, which therefore never became due. The model now takes the ranch's time from a dry run, and requires it to lie between the latest due move and the true time. |
| 20407 | A gap in the model | The backend's. A backup had a receipt but not yet its contact, so a `stored` collar was `never_heard`, and its herd needed attention with no collar to show for it. |

## Exemptions

An exemption is a result that the model accepts without comparing it. These hid, or could hide, a wrong one:

| It accepted | Now |
|---|---|
| Any plan in the response to `PUT plan` | Compared. It hid 11052. |
| Any collar flagged `not_receiving` or `unknown_version` after a restore | Only one that holds a lost version, which it must then keep. It hid an unfenced collar ([one-clock.md](one-clock.md#collars-that-ignore-the-probe)). |
| `no_transit_fence`; a conflict with no change since the review; `history_unavailable` for the latest change after a prune | Failures. None occurred. |
| A flag for ever, once a fault had justified it | `storage_lost`, `unknown_version` and `key_mismatch` must clear. |

The model still does not compare refusal codes, events, progress counts, queue limits or containment. Its later changes were made
without reading `domain/`, but after reading parts of `storage/plans/`.

## Combined faults

Another 114,454 operations with the same generator found nothing. A quarter of the sequences now have five times the faults, on two
collars, and a collar can be limited to 11-byte reports. Some runs below also changed the generator's weights: *faults* (5 or 12 times
in every sequence), *herds* (registrations, replacements and transfers 3 to 5 times) and *races* (concurrent pairs 14 times).

| Seed | Finding in the backend |
|---|---|
| Run aborted | A restore deadlocked with a writer, and was the one to abort. |
| 53384 | An ended pen returned when the move that hid it was undone after a change of herd. |
| 95145, 86352 | An undo gave a replacement collar the pen of the animal that had worn it before. |
| 65213 | One report without an active section flagged a healthy collar `wrong_clock`. One delayed webhook would too. Reports must now span 500 s. |
| 66172 | An uplink just after its collar's registration got 503. |
| 95271 | A transit move that raced with a plan was refused, although both orders save it: 29 of 30 times in a loop. |
| 65444, 72897 | The new refusal `unknown_version` also blocked an immediate edit. |
| 85418, 124248 | With 11-byte reports, part of a lost fence hid the active section, and so delayed the repair by over 12 hours. |
| 215175 | The backend kept sending a version that a collar had activated. Each acknowledgement filled its 11-byte report, which so lacked the receipt. Stalled downlinks now pause until an active section arrives. |

85418 and 124248 needed versions above 2^20, which only an earlier sequence's restore produces, so their first replay passes and a second on the
same database fails. Two findings were the model's. Its new rule that a collar keeps a lost version also applied after a farmer
had chosen a fence by an undo or a plan, after a move had become due, or after a release and its undo in one step. And in 102174 it kept a due fence's first author after an undo had
saved it again; the manual implied the backend's rule, and now states it.

## Runs

Each sequence has 100 steps, and herds that mix protocol 1 and 2.
On 8 cores, 12 processes perform about 60 operations a second.

| Commit | Weights | Sequences | Operations | Failed |
|---|---|---|---|---|
| 763eb01 | Former | 1,600 | 114,454 | 0 |
| 16f908d | Default | 760 | 49,040 | 0; the deadlock aborted a run of another 160 |
| d713ddb | Default | 1,800 | 117,351 | 53384, and 12 by the model's rule on lost versions |
| d713ddb | Faults | 1,200 | 44,100 | 65213, 65444, 66172, and 9 by that rule |
| 2713108 | Default | 3,600 | 233,356 | 72897, 95145, 95271 |
| 044992d | Faults; herds | 600; 600 | 21,477; 38,670 | 85418; 86352 |
| b17a264 | Faults; herds; races | 300; 1,200; 840 | 10,949; 76,893; 87,118 | 124248; 102174; 0 |
| cd08586 | Default; faults; herds | 1,800; 600; 600 | 117,906; 22,172; 38,473 | 0; 215175, and 1 by that rule; 0 |
| 0595711 | Faults | 864 | 32,093 | 0 |
| cb76dd5 | Default | 3,600 | 233,552 | 0 |
| 380869a | Default | 3,600 | 234,150 | 0 |

The last run had 600 seeds from each of 502,000, 503,000, 515,000, 516,000, 524,000 and 525,000, with 510,524 uplinks, 3,194 storage
losses and 1,604 restores. The one before it had those seeds less 100,000.

## Searches with protocol 3 and releases of an area

Each row has 400 sequences, of consecutive seeds. That is 115,787 operations in all, where the target is 200,000 without a failure.

| Commit | First seed | Weights | Operations | Failed |
|---|---|---|---|---|
| aa29083e | 71,000,000 | Area releases | 18,061 | Three by the model's rule for a reused herd id, and 71000050, a [defect of the selection](releases-across-ranches.md). All are fixed. |
| aa29083e | 71,100,000 | Default | 21,662 | 71100034: an undo after a restore is refused. Traced below. |
| With those fixes | 72,000,000 | Area releases | 18,154 | 0 |
| The same | 72,100,000 | Default | 21,831 | 72100188: a replayed escape under a mistyped key. Traced below. |
| The same | 72,200,000 | Herds | 17,950 | 0 |
| The same | 72,300,000 | Faults | 18,129 | 0 |

One sequence of the first row stood still for 20 minutes. It looked like a deadlock of the restore, but the harness caused it. It assumes that the server process of a terminated
connection is about to end. That process was waiting for the restore's lock, and so never read its socket, while a live statement waited for it in turn. The virtual clock stood still for that
statement, so the restore could not go on. The server now checks its clients' sockets while it waits.

## The sequences that were left open

| Seed | Cause | Fix |
|---|---|---|
| 93005 | [A move list kept a lost move](bugs/move-list-kept-a-lost-move.md). | Backend |
| 60600045 | A merge, and not the undo as first recorded, gave a penned collar the backup's lack of a fence in place of a lost move. `restores_fences` covered only moves with a key. | Backend: it now warns. |
| 71100034 | The collar enforced a version that the *first* of two restores had lost. The refusal was right, but the model compared only with the second backup. | Model |
| 72100188, 80100280 | The test sent a report before the node had loaded the mistyped key, since the radio's minutes take none of the node's time. The former key rightly accepted it. | Harness: it waits for the load. |
| 80000004 | The collar had sent only untagged receipts for a lost version, which the manual does not count as contacts. It was rightly silent. | Model |
| 58000270 | Fixed earlier. It passes. | |

93005 and 80000004 depend on the latencies, so they were replayed with other seeds of `SetTiming` until they failed.

## Searches for release 0.5.0

Each first seed stands for 400 sequences. After the fixes above, 231,645 operations passed in 4,800 sequences, and none failed. Of those operations,
115,289 ran on e1b43744, and the others on two earlier states of the source.

| Commit | First seeds | Weights | Operations | Failed |
|---|---|---|---|---|
| a51e839b, before the fixes | 80,000,000; 80,100,000 | Restores; default | 17,595; 22,068 | 80000004; 80100280 |
| With those fixes | 81,000,000 to 81,200,000 | Restores; default; area releases | 17,798; 22,148; 18,420 | 0 |
| 6522ce5a | 82,000,000 to 82,200,000 | Restores; default; area releases | 17,666; 22,032; 18,292 | 0 |
| e1b43744 | 84,000,000 to 84,300,000 | Restores; default; area releases; herds | 17,856; 21,917; 18,077; 18,064 | 0 |
| e1b43744 | 84,400,000; 84,500,000 | Restores; default | 17,742; 21,633 | 0 |

`tests.restores` passed 3,370 operations from seed 83,000,000, with the fixes.

80000004 passed when its printed steps were replayed on the same commit. So a replay is not always exact, and the cause of that is not traced.
