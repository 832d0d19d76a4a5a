# Keeping the prediction of gateways in step

## Problem

The [surrogate](scheduling-by-cell.md) gave 28 min on `field` where the simulator gave 32, with the same policy. A trace of every downlink
showed why. On The Things Stack, 16% to 28% of them left through another gateway than the backend had predicted, and up to 8% of admitted
items were not sent at all. The surrogate's backend saw the true schedules.

The server's sent event names no gateway. After one wrong prediction, the backend has one slot wrongly free and one wrongly used. Each
causes a further wrong prediction within a minute, so the error persists while the gateways are full. Slots are then held for nothing, and RX2 is
chosen for the wrong link.

## Changes

In process, as geometric means of p99 in minutes, and of the share of mispredicted gateways. The columns are 16 seeds of four crowded `dawn`
ranches, 32 seeds of one `field` cell, and 8 seeds of two `storm` ranches. Differences below about 0.3, 0.8 and 0.4 min are noise.

| | dawn | field | storm |
|---|---|---|---|
| None of the changes | 53.4, 17% | 27.7, 16% | 62.9, 28% |
| All six | 52.6, 2% | 24.9, 6% | 62.5, 9% |
| Without keeping the slot of an item whose sent event is missing | 53.0, 14% | 26.0, 15% | 62.5, 25% |
| Without ignoring a delayed webhook, whose item leaves with the next uplink | 52.6, 5% | 25.7, 8% | 62.1, 7% |
| Without taking the collar's progress as proof that its queue is empty | 52.5, 4% | 25.3, 5% | 62.5, 9% |
| Without a redraw keeping its queue position | | 25.9, 6% | |
| Without a reservation for a refused item that is still queued (then dropped) | 52.6, 2% | 25.6, 5% | 62.3, 9% |
| Without exact payload sizes (then dropped) | 52.5, 2% | 26.0, 7% | 62.3, 8% |

We then listed each cell's first wrong prediction. Several were immediate enqueues that took the slot of a [delayed one](selecting-rx2.md),
because they had no route in RX2. Those are now refused. The check also counts the delayed frame's earlier minute, and a late sent event is
no longer charged twice. These three were measured only together:

| | Whole dawn, 8 seeds | A field cell, 64 seeds | 48 generated |
|---|---|---|---|
| Before | 47.2, 11% | 26.8, 7% | 31.6 |
| After | 46.8, 5% | 25.6, 2% | 30.5 |
| Also predicting with a timed hint's two bytes (dropped) | 46.9, 3% | 25.9, 1% | not run |

## Wrong guess

Keeping the slot of an unsent item had been tried and dropped, because a tenth of `dawn` did not show it. That p99 is set by ranches with
one to three gateways, where little can be mispredicted. The share of wrong predictions is a far more sensitive measure than p99.

A real server has more sources of error, such as other applications' downlinks. This has not been measured against one.
