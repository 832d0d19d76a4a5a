# Checks that had been loosened

A reviewer listed the checks of the model-based test and of the history checker that accept more than they once did. Each
was tightened again, or compared with the promises.

| Check | Result |
|---|---|
| Animal counts, readiness and `stored_until` are read again after 1.2 s | Tightened. The second read is allowed only within 1.2 s of an uplink, and waits only until then. Requiring them at once was wrong, because P3 says that contacts are written in batches. |
| An unannounced walk needs an `animal_unfenced` event | Tightened. Any earlier event of the collar had counted. It must now follow the last report of containment. |
| The model does not use the HTTP server or the API workers | One sequence of operations and proofs now does. It has no uplinks, whose timing would vary. |
| 503 `outcome_unknown` beside an urgent operation is repeated | Kept. P1 permits that answer, an urgent operation ends the blocking session even in its commit, and the repetition is checked in full. |
| A collar with a replayed lost version is exempt until it converges | Kept. No webhook tells the backend of that downlink before the collar's next report. |
| A replayed escape from before a prune can raise another event | Kept. Pruning keeps only the incidents of the retained period, and P8 permits a further event if the order is undecidable. |
| `may_still_switch` announces a removal | Kept. It applies to a collar that made the dropped first move of an unfenced herd, and the operation warned of exactly that move. |
| A walk after a missed move, or over 8 moves behind, needs no warning | Kept. Two histories are equal up to the operation, and only in one does the collar then lose coverage. A warning in both would break the promise that a move between adjoining paddocks has none. P8 requires the herd's count and the event instead, and the model checks both. `test_a_walk_that_no_operation_could_foresee_is_counted_and_announced` has the two histories. |
| A walk is blamed only on a move that could foresee it | Kept, for the same reason. |
| A forged report's containment may be believed | Kept. Containment has no tag, so the webhook equals a true one. |
| A correction may leave one open fence | Kept. The protocol requires that of a collar, and P2 concerns the active version. |

## A 409 that the model did not predict

Seeds 21000050 and 41000006 got 409 `plan_changed` right after a dry run. The node had written a batch of contacts in
between, which added a risk. The manual says that a review covers its risks, so the backend was right. The model now
repeats the dry run, fails unless that has a risk which the first one lacked, and saves with the new digest.

## Refusals that the model now predicts

| Answer | Was accepted | Is accepted |
|---|---|---|
| `plan_changed` or `stale_version` after a review | After any other step | If that step changed a herd that the operation changes. Otherwise a second dry run must have another result or a new risk, and must then be saved. |
| `plan_changed` directly after a dry run | With a new risk | Only while a report can be unwritten, and with that second dry run |
| `plan_changed` for an undo with `scheduled_moves=cancel` | After any change of another author | Only where the model requires it |
| `unknown_version` | In any ranch with a restored fence | If the operation changes the herd of a collar whose due move is from the backup and stays the same, and that collar is awaited or keeps reporting a lost version |
| A new `due_version` for a collar with a lost version | If the backend flagged it `silent` | If no report of the last 30 minutes must have been written, the restore is that old, and its herd has changed |

A search of 09eadc7 failed on seed 32000001, where a report added a risk during a review that a refused request had interrupted. In seeds
31000056 and 31000485, the model did not count an import's change of herd as a farmer's choice. The backend was right in all three.

The stricter model then failed on these seeds, each time because its own prediction was wrong:

| Seeds | What the model had missed |
|---|---|
| 72000013, 41190041, 41190120 | A move from after the restore had already replaced the lost version. |
| 72000024, 41190057 | A collar without a due version is awaited too. |
| 41000108 | The author of a due fence is whoever assigned it last, also if its move is older than the undone change. |
| 41220018 | The backup knows a retired collar's version. |
| 41190061 | An hour of the model's time can pass within one batch of contacts. |
| 41190074, 41190136 | A collar with a lost version [awaits a farmer again](bugs/registration-after-a-restore.md) if it is transferred before a chosen fence arrives. |
| 42000034 | A merge of a herd into the one that it was copied from keeps the due move. If it drops a pending move, it reissues that move, so the manual requires `unknown_version`. |
| 43000409 | A paddock that is redrawn during a review changes a pending move's fence. The model now requires `plan_changed`. |
| 7002 of `tests.restores` | A backup that follows a restore contains which collars still await a farmer. |
| 53000412 | The undo of a plan suspends a move again even if another undo has also made it pending. |
| 53000853 | A report that adds a risk after an import's preview causes `import_changed`. A second preview must show that risk. |
| 53000915 | A release replaces the lost version of a retired collar, and says so. |
| 56000683 | The backup also knows a retired collar's undelivered release. |
| 57000823 | A cancellation in a herd without a due move had made its author that of every such herd. |
| 32000205 | A reused collar that has left its former fence, and is inside its new animal's, raises no escape. The model accepts either result for such a report, because one without a position or a known order can still raise an uncertain escape. |

## New checks

The model compares `ranch_released`, `herd_ready`, `edit_complete` and the animals' events with what collars enforced and
reported. Proofs must have each period and open fence, and the escapes of animals and herds as well as collars. An edit's
proof must have the assignments that a period's proof states. `--frequent-regroupings` retags, retires, reuses, transfers
and regroups collars twice as often during a release or a handover, and also draws a herd's undo.

## What the extended test found

Of the first 340 fresh sequences on a large machine, 11 failed.

| Seeds | Cause | Change |
|---|---|---|
| 22000017, 22000041, 22000066, 22100072 | An event named an edit that got 404 | See [automatic-edit-not-found.md](bugs/automatic-edit-not-found.md) |
| 22100029, 22100098 | A rejoin got `superseded`, because an undone release still listed the same pen | The comparison of suspended pens includes their release |
| 9063032, an earlier sequence | A herd omitted a suspended pen, because the same edit applied to another of its collars | Pens are compared for each collar |
| 22000026, 22100118, 22200014, 22200018 | After a restore, a silent collar no longer blocks a cancellation, so its `due_version` rises | The model follows the manual, and instead requires that the collar never activates that version |
| 22000059 | The model expected `not_entered` after a delayed escape that no return followed | It expects `escaped`, as the manual says |

Of the next 225, seed 23000046 failed with a missing handover from A to B. A fragment that had waited in the queue held
two moves, C and then B, and the collar activated both at once. The walk to C had been announced, but the judge saw only A
and B. It now counts the warning of a fence that the collar has passed through, as it would if it had observed that fence.
