# Scheduling by cell

## Problem

Ranches that shared gateways were scheduled apart, and the scheduler had been tuned on `dawn` and `storm` with unslotted uplinks.

## Method

One in-process run costs 15 to 60 CPU-seconds and varies by several percent. So policies were searched in a disposable C++ surrogate with
the same layouts, edits and radio rules, but no moving animals or delayed webhooks. With the release's policy it gave 49.5 and 67.4 min on
a tenth of `dawn` and on `storm`, where the simulator gave 49.4 and 67.9. It was too optimistic on `field`: 40.5 against 48.9. An evolution
strategy set the constants on seeds up to 160, which were then rounded and checked with `benchmarks/sweep.py`.

Figures are geometric means of p99 in minutes, over 4 seeds of `dawn`, 12 of `field`, 6 of `storm` and 48 generated scenarios. Differences
below about 0.2, 0.4, 0.6 and 0.8 are noise.

## Each change alone, from the release's policy with shared gateway state

Sharing that state, with protocol 2, took the simulator's `field` only from 50.3 to 48.9.

| Change | dawn | field | storm | Generated |
|---|---|---|---|---|
| None | 51.4 | 41.5 | 68.4 | 34.1 |
| [Selecting RX2](selecting-rx2.md) | 50.1 | 31.4 | 68.4 | 31.7 |
| No backoff during a loss burst (`field`'s maximum: 133 to 99) | 51.4 | 41.4 | 68.4 | 34.0 |
| Acknowledging after 10 s | 51.0 | 41.4 | 68.3 | 33.6 |
| A hint that names a free slot | 51.3 | 42.2 | 68.6 | 34.5 |
| No slot holds | 51.6 | 40.4 | 64.7 | 34.2 |
| Acknowledgements at doubling intervals | 51.4 | 41.2 | 68.7 | 34.4 |
| Slower polls from 1.2 frames per uplink, not 1.5 | 51.4 | 41.5 | 68.3 | 34.1 |
| For comparison: no frame loss | 48.0 | 29.5 | 64.3 | 21.7 |
| For comparison: no limit per minute | 12.5 | 28.7 | 42.1 | 22.4 |

Without RX2, the best constants for the release's structure, which extrapolates recent uplinks, gave 50.7, 40.3, 66.5 and 33.7. A forecast
of each waiting collar's next uplink gave 50.1, 39.1, 64.6 and 32.8, and replaces both that history and the slot holds.

## Each change removed from, or added to, the final policy

| | dawn | field | storm | Generated |
|---|---|---|---|---|
| The final policy | 48.3 | 28.2 | 62.1 | 28.8 |
| Without RX2 | 49.4 | 39.5 | 62.0 | 32.2 |
| Never yielding a slot | 51.0 | 29.8 | 63.6 | 30.5 |
| Avoiding only the frames of gateways that heard this uplink | 48.4 | 29.1 | 64.0 | 29.7 |
| Without the prompt acknowledgement | 48.5 | 28.7 | 62.7 | 29.5 |
| Without naming a slot (in the simulator, a tenth of `dawn`: 45.5 to 46.1) | 48.7 | 28.2 | 62.7 | 29.6 |
| Without `ENDING_PENALTY_S` | 48.7 | 28.3 | 62.0 | 29.0 |
| Without `STRAGGLER_BONUS_S` | 48.5 | 27.9 | 62.1 | 29.5 |
| Without `CONGESTED_STARTED_BONUS_S` | 48.5 | 28.1 | 62.9 | 28.8 |
| Without `RARELY_HEARD_BONUS_S` | 48.5 | 28.2 | 62.5 | 28.7 |
| Without `SUCCESS_WEIGHT_S` | 48.6 | 28.5 | 63.3 | 29.3 |
| Added, not kept: the worst downlinks first | 48.4 | 28.4 | 63.8 | 29.8 |
| Added, not kept: 300 s of priority for each lost downlink | 48.2 | 28.2 | 62.6 | 29.1 |
| Added, not kept: avoiding the gateway of a lost downlink | 48.4 | 28.3 | 62.7 | 29.2 |

Yielding costs the median: `dawn`'s p50 is 10.4 min with it and 9.2 without. Twelve further settings gave 48.2 to 48.6 on `dawn` and 62.0 to
63.8 on `storm`. Searches for one scenario alone reached 48.3 and 61.5, so the constants sit on a plateau.

## Wrong guesses

- **That the worst links should start first.** A collar with a lost downlink is already old, and so has priority. Its delay is the 300 s
  between attempts, not the wait for a slot.
- **That naming the next uplink's time would close `dawn`'s gap.** Half of the fragments are first ones, whose uplinks no hint can reach,
  and a few polling collars already leave a slot idle for only a second or two.
- **That slots called for earlier congestion hints.** They had instead switched on the slot holds, which were off above 1.5 frames per
  uplink, and cost `storm` 3.6 min.

## After the measurement

Of 30 unseen scenarios, three had a p99 over 1.1 times the release's. Three repeats of each with 0.01 to 0.03 dB more path loss were run for
the two worst. Seed 1030 gave 37 to 42 min against 37 to 44, which is noise. Seed 1028 gave 128 to 135 against 117 to 120. We suspected
yielding, but without it p99 was still 125. With protocol 1 collars it was 117: one redrawn fence takes three fragments in protocol 2. Seed 1012
was repeated only in the surrogate, where both policies gave 29.

## Where the remaining minutes go

A second surrogate, written anew, gave the same figures as the first. Here it runs 3 seeds of `dawn`, 12 of `field`, 8 of `storm` and 96
generated scenarios. The first rows remove a constraint that no backend can remove.

| | dawn | field | storm | Generated |
|---|---|---|---|---|
| The policy | 48.1 | 27.3 | 61.0 | 26.0 |
| Independent losses instead of bursts | 48.1 | 23.9 | 61.0 | 22.0 |
| No frame loss | 45.3 | 19.3 | 57.1 | 17.6 |
| No limit per minute | 10.8 | 25.4 | 40.2 | 18.8 |
| The backend chooses the gateway | 48.1 | 23.6 | 61.1 | 20.5 |
| The last two together | 11.7 | 14.3 | 40.0 | 13.8 |
| Not built: a hint for a data rate two steps slower, which more gateways hear | 48.3 | 26.8 | 61.0 | 25.9 |
| Not built: polls every 12 s | 48.3 | 27.2 | 61.0 | 26.2 |
| Not built: bodies 4 bytes shorter; 8 bytes | 48.1 | 27.0; 25.7 | 61.0 | 25.8; 25.7 |
| Not built: predicting from a link's mean signal | 48.3 | 26.9 | 61.1 | 25.6 |
| Not built: predicting which of two overlapping downlinks survives | 48.1 | 27.3 | 60.6 | 25.7 |
| Not built: first fragments earlier, the longer the bursts | 48.3 | 26.8 | 61.2 | 25.8 |
| Not built: weak links too, if their gateway is idle | 48.1 | 27.7 | 61.3 | 26.4 |
| Not built: serving collars last once they have waited 45 min | 49.0 | 27.3 | 63.1 | 26.2 |

The generated scenarios' p99 is a queue followed by a tail of retries at 300 s each. The [bound](lower-bound.md) takes about the larger of the two, and lets each retry
use another gateway. A collar that has lost its first fragment knows nothing of it, so no hint and no capability can shorten those retries.

Searches over about 40 constants, among them a price for each gateway and a collar's number of alternatives, reached 25.7 on the generated scenarios, and gained
nothing on `dawn`. We expected a jitter that the backend can compute to make slot holds cheap. It gained at most 0.8%, also when second fragments were booked into the gaps between first ones. In the simulator,
three sets of constants from these searches changed `dawn` from 47.2 to between 47.0 and 47.2, for 3% to 13% more uplinks, and were not kept.

What did help was found by comparing the surrogate with the simulator ([gateway prediction](gateway-prediction.md)), and by silencing
collars in it ([the low-power hint](low-power-hint.md)).
