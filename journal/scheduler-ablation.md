# Which rules of the scheduler and the estimates to keep

## Problem

The scheduler's constants came from [surrogates](scheduling-by-cell.md) that no longer exist. A first ablation in the simulator had three seeds of `field`, and a check on real
clusters had five. Both were within the noise, so every term was kept.

## Method

Each rule was removed by itself from commit fa19fd0, in process. `python -m benchmarks.sweep` does that for constants, and the other rules had a temporary switch.
Each row has 52 runs: a tenth of `dawn` with seeds 1 to 10, `storm` 1 to 4, `field` 1 to 8, 24 generated scenarios of both servers, and seeds 1 and 2 of the first three behind ChirpStack.
A figure is the mean change of the logarithm of p99 on equal seeds, in percent. Its standard error is about 0.7 on `dawn` and `storm`, 1.5 on `field`, and up to 2.8 on the generated scenarios.

| Without | dawn | storm | storm, ChirpStack | field | Generated | Outcome |
|---|---|---|---|---|---|---|
| Selecting RX2 (two seeds) | | -0.1 | | +28.2 | | Kept |
| Protecting the slot of a delayed enqueue | +2.6 | +1.3 | +0.1 | +9.6 | +3.8 | Kept |
| Avoiding a neighbour's frame | -0.2 | +12.2 | +9.3 | +6.1 | +6.1 | Kept |
| Expecting uplinks at further gateways | +0.1 | -0.1 | +2.7 | +7.2 | +2.7 | Kept |
| Refusing late webhooks | +0.1 | +2.9 | +0.2 | +5.1 | +1.1 | Kept |
| The low-power hint | -0.4 | +5.6 | +2.4 | -0.3 | -0.3 | Kept |
| `SUCCESS_WEIGHT_S` | -0.3 | +3.6 | +3.7 | -1.0 | +0.4 | Kept |
| `MIN_FALLBACK_SUCCESS` | -0.4 | +2.1 | +4.0 | +1.2 | +1.1 | Kept |
| Progress as proof of an empty queue | -0.8 | -0.2 | +0.1 | +2.9 | -0.3 | Kept |
| A redraw's queue position | -0.4 | -0.2 | +0.1 | +0.4 | -0.4 | Kept, see below |
| Freeing the slots of unsent items | -0.4 | +0.1 | -0.7 | -1.6 | +0.4 | Kept for a slow server, see below |
| Omitting timed hints where airtime is short | -0.4 | -0.2 | +0.1 | -0.3 | -0.1 | Kept for [SF12](shared-airtime.md#what-went-wrong) |
| The bonus for an edit's last collars | +1.1 | +0.6 | +0.5 | -0.1 | +2.0 | Removed |
| The penalty for started collars at the end | +0.4 | +0.6 | +0.7 | -0.5 | +1.0 | Removed |
| The bonus for started collars under congestion | -0.1 | +0.9 | -0.4 | -0.3 | -0.3 | Removed |
| The bonus for rarely heard collars | -0.4 | -0.4 | +1.0 | -0.3 | -0.3 | Removed |
| Those four together | +0.4 | -0.9 | +0.7 | +0.3 | +2.4 | |
| The cost of an idle slot | -0.1 | +0.2 | +0.4 | -3.0 | +0.5 | Removed |
| Yielding any slot but the last | -0.6 | +0.2 | +1.8 | -2.5 | +0.3 | Removed |
| Naming a free slot | +0.1 | -0.6 | +0.9 | +1.2 | +1.9 | Removed |
| Slower polls for strong collars | -0.4 | -0.2 | +2.5 | -0.3 | -0.3 | Removed |
| Choosing the number of acknowledgements, which is then 2 | -0.7 | -0.6 | +1.5 | -4.0 | +0.1 | Removed |
| Each collar's own uplink loss | +1.0 | +0.0 | +0.8 | -1.0 | +3.4 | Removed, with its users |
| The neighbours' backlog in the low-power hint | -0.4 | -0.5 | +0.9 | -0.2 | -0.3 | Removed |
| A higher bar for a slow RX2 | -0.2 | -0.5 | +0.1 | -1.0 | -0.3 | Removed |

Without the four bonuses, a confirmation takes 8% fewer uplinks on `dawn` and 3% more on `storm`. Naming a slot had saved 3% on `dawn`, and slower polls 3% on `storm`.

## Together

Wrong guess: that a rule with no gain on these scenarios has none. We first removed two more, and ran eleven other scenarios as well. Without a redraw's queue position,
`redraws` was 7% slower. Without freeing slots, a queue API with 8 s of delay was 45% slower. Both rules came back. This is the result, against fa19fd0:

| Scenario | Seeds | Change of p99, with its standard error |
|---|---|---|
| A tenth of `dawn` | 11 to 26 | +0.8 ± 0.7 |
| `field` | 11 to 26 | -0.1 ± 1.5 |
| `storm` | 5 to 7 | -1.1 ± 0.3 |
| Generated | 30 of 201 to 232 | -0.5 ± 1.2 |
| `poor-links` | 1 to 10 | +0.6 ± 1.4 |
| `redraws` | 1 to 4 | +2.0 ± 1.8 |
| Generated, with groups | 1 to 16 | +1.7 ± 2.6 |

The bonus for the last collars and naming a slot were the closest decisions. On those seeds, keeping either or both changed the mean by at most 1.0 ± 0.9.

## Learning the downlink limit

With an unknown limit, no [learning](learned-downlink-limit.md) costs 6.5% on `dawn` and 25% on `field`. We tried a learner of 15 lines instead, which keeps a miss ratio for each
load of an uplink's gateways. Its best version cost 2% on `dawn`, 12% on `field` and 13% behind ChirpStack, so the hypotheses stay.

## Estimates

The inputs and outcomes of 3,635 edits were recorded, and each term was removed without a new fit. The figures are the percentages of 90% times that were within 25%.

| Without | dawn | field | field, no limit | storm | storm, no limit | Generated | Outcome |
|---|---|---|---|---|---|---|---|
| Nothing | 80 | 71 | 63 | 87 | 73 | 71 | |
| Later and extrapolated edits | 77 | 61 | 63 | 25 | 43 | 66 | Kept |
| A gateway's utilization | 54 | 50 | 63 | 68 | 71 | 60 | Kept |
| `CONGESTION_S` | 80 | 71 | 63 | 87 | 12 | 71 | Kept |
| The measured loss | 75 | 73 | 73 | 87 | 77 | 66 | Kept |
| The loss from sharing gateways, the weights of the 90% time and of the tail, the polling time, the burst factor, the offer interval and each collar's uplink loss, all together | 81 | 70 | 62 | 88 | 72 | 70 | Removed |

## `field` against release 0.2.0

Five seeds on real clusters had put its median 3.3% above the release's. That was sampling noise. In process, the release was 0.6 ± 1.5% slower than fa19fd0 over 16 seeds, and
0.6 ± 0.8% slower than the simplified scheduler over 30. Two runs of one seed differ by about 5% as soon as any one decision differs.

## Unicast behind ChirpStack

ChirpStack draws one gateway, does not try another if that is full, and cannot be made to use RX2. Giving each simulated server the other's behaviour explains the whole
difference, so it is not the scheduler's. These are changes of p99 on seeds 1 and 2, in percent of its logarithm:

| | field | storm |
|---|---|---|
| The Things Stack without selecting RX2 | +28 | 0 |
| ChirpStack, if it tried the gateways in turn | -15 | -21 |
| Both together, which is the difference that they explain | 43 | 21 |
| The measured difference, between the means of the first table's seeds | 44 | 17 |
| ChirpStack with the `greedy` scheduler | 0 | +16 |
| ChirpStack without yielding | -2 | +6 |
| ChirpStack with an RX1 delay of 5 s | +2 | -1 |
| ChirpStack with `rx_window = 2` | -7 | -5 |
