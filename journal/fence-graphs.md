# The fences that a lagging collar can have

## The problem

The [assessment](risk-assessment.md) judged a pending move from the plan's previous fence. Each case of a collar that holds something
else had got a function of its own: dropped moves, hazards in held fences, routes into dropped moves, stragglers, and the fences of a
transferred collar. Each had its own idea of what a collar holds, and the [long search](containment-check.md) kept finding gaps between them.

| Seed | Gap |
|---|---|
| 586126 | The walk from a cancelled move into the next pending one was not assessed |
| 614070 | A collar stored a move before another was inserted ahead of it, and so started from the earlier predecessor |
| 592079 | The versions of a former ranch counted only in the transfer's own answer, and its stored moves not even there |
| 388015 | The last report showed the animal outside its fence, so no fence was taken to stay open through a redraw |
| 3354017, found after the redesign | A cancelled move was ruled out as an open fence by the time at which its replacement was assigned, instead of acknowledged |
| 7464057, likewise | An open fence was taken to close at once for an animal inside the new one, but it stays open near the boundary |
| 7385051, likewise | A reissued pending move arrived after the collar had activated the stored move after it, and did not name that fence |

Seeds 399061, 594123 and 615081 passed on the unchanged code, so they depended on timing. Reading the code for the same kind found more:

- A dropped move after a pending one was assessed from the active fence, because herd reads omitted the planned versions.
- The limit of 32 future versions counted reissues, so two edits could hide a later dropped move. It now counts times.
- Of a collar that was silent for over 32 moves, the last stored one, which it really enforces, was forgotten.
- After a transfer, the active version was looked up among the new ranch's versions, which can have the same number.
- A collar that was registered again got no warning of a road that had been recorded in its fence meanwhile.
- Only the oldest 8 candidates for a straggler's open fences were kept, and only the most probable one without a position.
- A restore can lose every contact of a collar that holds fences, and a prune deleted the versions of a transferred one.

## The design

A holding lists every version that a collar can have, of any ranch, each with the fence before it in the plan for which it was issued.
That predecessor needs no column: it is the highest lower version with an earlier time. `build_fence_graph` turns a holding and a plan into
fences, dropped moves and transitions. An operation warns of the graph after it minus the graph before it, and a herd of the whole graph.

| Question | Options | Choice |
|---|---|---|
| Which moves can a lagging collar jump to? | All pending moves, which gives every herd 365 walks during each rollout, or only some | The next one and those of the next hour. Marks are computed on each read, so later ones follow as time passes |
| How severe is a risk that delivery removes? | Always a `danger`, so that each postponement needs a confirmation | A `note` until an hour before, as `may_still_switch` already was |
| Is a jump over adjoining paddocks a risk? | | No. Delivery sends the missed steps first, so the graph follows chains of handovers |
| Should a new ranch hand over from a former ranch's fence? | That would keep the animal fenced | No. A proof shows each predecessor, and would disclose that fence |
| Where is the event raised? | A whole assessment of each ranch takes up to seconds with cold caches | The owner builds graphs only for collars that have lagged for 30 minutes, and needs no map for that |

## The first contact

A collar without a saved contact is taken to hold nothing. Otherwise every ranch would be marked before its collars are fitted.

| Option | Result |
|---|---|
| Treat unheard collars as heard when a hazard is recorded | This was the earlier state. Marks, `may_still_switch` and `keeps_fence` were wrong for about a second |
| Leave the first uplink unanswered | Not built. Each new collar would get its fence one reporting interval later |
| Commit the contact before the first downlink is written | Chosen. It costs one batched commit in a collar's life |

The commit alone is not enough, because an operation can have read the holdings just before it. So the node then waits for the ranch's lock,
and loads any newer revision, before it writes the downlink. The cost is that a collar which was never heard gets nothing while the
database is unavailable. The test in which the owner and the database fail together used such a collar, and now hears it once before the edit.
