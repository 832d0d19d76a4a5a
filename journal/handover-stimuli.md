# Stimuli and late closings during handovers

## Problem

Full-size runs on a real cluster showed three harms:

- With 5 m of GPS error, 130 of 36,280 walks of `season` got a stimulus.
- Without GPS error, one animal of `week` got a stimulus at an opening (seed 303).
- Without GPS error, one back fence of `season` closed after 623 s (seed 302).

## Without GPS error

Both scenarios ran in process on both seeds, and printed the last 24 fixes of each affected animal. The random streams differ
from a real cluster's, so these are other animals with the same symptoms.

| Symptom | Distinct cases | Trace |
|---|---|---|
| A stimulus at the opening | 2 | The animal had escaped into the next paddock before the move. Its back fence closed, correctly. At its departure time it walked back through that fence. |
| A closing after 594 s | 1 | The same, but it left before the third fix. The delay counts from its first fix beyond the margin. |
| A stimulus at the outer boundary | 4 | The first fix of the walk was outside. A straight route to the centre can run along an edge, within the rounding of the grid. |

The first two were a defect of the simulated animal: every route led through the centre of the old paddock, wherever the animal
stood. One that is already in the new paddock now stays there. A real animal that turns back does meet its back fence, as intended.

An earlier guess blamed thin notches of the perimeter, and split the report's count into passage and perimeter stimuli. The split explained
nothing, and is removed.

## With GPS error

One fix outside the boundary started a stimulus. An animal that grazes beside the boundary, or sets out along it, has such a
fix about every second time. Animals and fixes were replayed without the radio: 36,480 walks of seed 301, with 5 m on each axis.

| A stimulus during the handover needs | Stimuli |
|---|---|
| One fix outside | 126 |
| 2; 3 consecutive fixes outside | 30; 16 |
| One fix more than 2; 6; 9 units outside | 55; 6; 3 |
| One fix more than 12, 15, 17 or 20 units outside | 0 |
| More than 15 units, or else 5; 10 consecutive fixes | 2; 2 |

Counting fixes is weaker than it looks here, because real errors are correlated, and it lets a walking animal get 40 m further with
each fix. After the closing there were only 2 stimuli, both for animals that walked back, so the rule is needed only during a handover.

A fixed distance had been rejected before, because 13 m more could reach a road. The chosen distance is twice the error that the receiver
estimates for that fix. It is 2 m without error, which covers the rounding, and 18 m at 5 m on each axis. Above an
estimate of 10 m a collar already enforced nothing. Exclusion zones get no tolerance, because it would open a small one entirely. An animal that
has escaped gets none either, so it is still reported, and noise does not repeat its stimulus.

The cost is that an animal can stand that far outside, reported as contained, until its handover ends. The first version only documented
that. A fence now gets the warning `hazard_nearby` for a recorded hazard within the largest tolerance.

## Result

`season` at full size, in process:

| Seed | GPS error | Walks | Stimuli | Slowest closing, s |
|---|---|---|---|---|
| 301, 303 | None | 36,191, 36,319 | 0 | 180, 180 |
| 301, 302, 303 | 5 m | 36,355, 36,504, 36,382 | 0 | 253, 254, 485 |

Normal errors have no bound, so neither figure is a guarantee. An animal that rests just beyond the margin needs three
consecutive fixes beyond it, and keeps its back fence open until then. In `rotation`, whose animals drift and
do not walk, the slowest closings take hours. Their traces show animals that touch the margin for one or two fixes and then graze within it.
