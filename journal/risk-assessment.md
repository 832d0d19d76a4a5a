# One assessment of risk

## The problem

In 0.2.0, warnings belonged to one operation, the edit, and were computed from its fence alone before the transaction. An undo
could restore a fence across a road, a plan could unfence a herd at 06:00, and a merge could send animals to a paddock a
kilometre away, all with no warning. Meanwhile every ordinary move into the adjoining paddock warned `animals_outside`, although
its handover held the animals.

## The design

`cuesta.risk` breaks plans into *exposures*: the land of each move, the walk into each pending move, and the arrival at the due
move from whatever a collar holds. An operation's risks are those of the exposures that it gives to collars that lacked them.
The standing marks of a herd are the risks of all its exposures. A change of the map is assessed against a map of only the
features that it writes.

| Question | Options | Choice |
|---|---|---|
| What is new? | Evaluate both plans and subtract the risks, or subtract the exposures first | Exposures. Moves that an operation leaves alone then need no geometry, which matters on a worker with cold caches |
| Where do marks come from? | Store them with each operation, or compute them on each read | On each read. They depend on reports too, so stored ones would need an invalidation for each receipt. The cost is in `docs/performance.md` |
| One warning per move? | 365 moves for 1,000 collars would list 365,000 DevEUIs | Pending moves with the same risk share a warning, which names no collars if it concerns the whole herd |
| How does a warning name a move? | By edit id, or by herd and time | By time. A dry run's ids differ from the saved ones, and clients compare the two lists |
| Should the digest cover the warnings? | Positions change every few seconds, so programs would get spurious 409s | No. The console and the commands show any warning that the dry run lacked |
| Are a hazard's risks new when it is saved again? | A comparison with the stored feature returns nothing for a repeated request | They are always returned |
| `may_still_switch` for every dropped move that a collar stores | Each postponement would need a confirmation | It is a `danger` only within an hour of the move, and otherwise a `note` |

## Wrong guesses

The first version passed its own tests and the three reproductions. The model-based test, which judges warnings by the animals'
true positions, then found four omissions:

- A fence that covers the previous one was taken to need no handover. An animal can still be in the fence before that.
- A collar that was never heard was taken to speak protocol 2, also on a ranch with protocol 1 collars.
- Hazards were sought in due, pending and open fences, but not in the fence that a collar enforces until its next one arrives.
- A transfer forgot what the collar held before the assessment ran.

## Speed

CPU time of the API and its client for one request of `benchmarks.long_plan`, in one process on a busy machine. Each figure is
one sample, so only large differences count.

| Step | Edit, ms | List herds with `move_limit=1`, ms |
|---|---|---|
| First version | 111 | 158 |
| One finding per fence instead of one per hazard; a cheap hash of holdings; overlapping fences join without polygon operations | 88 | 74 |
| Collars grouped in SQL; positions tested as an array | 50 | 69 |

The whole edit through the load balancer, on an idle machine of 8 virtual cores:

| Step | p50, ms | p99, ms |
|---|---|---|
| 0.2.0, without hazards or acknowledgements | 71 | 92 |
| The three steps above | 147 | 184 |
| Reissues share a set of predecessors instead of copying 4 KiB each; the distance check samples 101 animals | 118 | 147 |
| The unchanged end of the plan has no exposures listed; a null no longer triggers a lookup per collar (three runs) | 102 to 107 | 127 to 134 |

The 100 edits before the measured ones include each worker's first, and had a p99 of 123 to 168 ms.

Reads pay for the standing marks. Listing that herd took 77 ms in 0.2.0 and 187 ms with them, or 28 and 89 ms with
`move_limit=1`. A herd of 5,000 collars in the middle of a redraw took 257 to 290 ms, against 30 ms (the best of 15, on a busy
machine). Grouping the collars in SQL did not cure this. [The cost of reading a herd](herd-reads.md) has the next steps.
