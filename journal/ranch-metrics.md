# Metrics of animals, and the early report of a late move

## Problem

Every metric came from a node's memory, so none counted escaped, unfenced or overdue animals. A farmer learned that a move
was late only when its hour had passed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Query during the scrape | A slow database would fail the scrape, which is when the other metrics matter. |
| Count in the reconciler's memory | The rule for "unfenced" would exist twice, and could disagree with the console. |
| Add to the 60 s pass of the collar conditions | A node with one ranch would wait as long as one with fifty. |
| Each node checks one ranch a second with the API's own queries, and keeps the result | Chosen. The load does not grow with the fleet; the age of the results does. |

Measured at f00d056, on 8 cores with a load average above 30, so these are upper bounds. Each is the median of 11 checks.

| Ranch | No move, ms | Every herd moving, ms |
|---|---|---|
| 430 collars | 49 | 75 |
| 5,000 collars | 75 | 171 |

The 376 new series of a node with 47 ranches add 3.7 ms of CPU to a scrape.

## A dead gateway has a good estimate

The estimator waits an hour before it gives up on a collar, and until then predicts a few minutes for a herd behind a dead
gateway. The estimate alone would therefore have missed the commonest bad morning. A move also counts as delayed when one of
its collars was last heard by a gateway that has been announced as silent. That announcement already allows for an outage
of the backend and for a restore.

## Thresholds

Among 60,000 animals, one is nearly always outside, and its farmer is notified at once. So one escape alerts the cooperative
only after 30 minutes, and five on one ranch alert it at once. Neither number comes from field data.
