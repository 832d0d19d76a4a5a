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

Seeds from 10,000 showed three more. In 11857 it applied a release's default of keeping other moves to herds only, and not to
individual moves. In 10063 every backend clock was 600 s slow across the time of a suspended move. The backend then follows its
clock, as `docs/time.md` says, and the model the true time. The sequence passes without that step; the model still lacks the case.
In 20407 a collar was `stored` and `never_heard` after a restore, and lacked its due fence. The backend counted it as silent, and its
herd as `needs_attention`. The model reads silence from the flags and the status, which do not show it there; it lacks this case too.

Those seeds had 356,552 operations in 5,000 sequences, and 8 failures: four like 11857, the other two above, one database timeout
at the start of a run, and seed 11052. There an undo was saved after two concurrent plan replacements, and the model expected
`superseded`. It is unexplained: its replays pass, also with the two in either order.
