# Where the time goes with signed groups

## Problem

Signed groups were [tuned in process, on reduced fleets](signed-group-delivery.md). Do their targets hold at full size on a real cluster, with new seeds?

Commit 332b43d4 ran `cuesta simulate --workers=4` with default settings, `collar.group_fraction=1` and `warmup_s=7200`, in turns with release 0.4.2
(e216e44c), on an otherwise idle machine of 32 AMD EPYC cores. A second measurement ran commit 52b0c3d7 in the same way; † marks its runs.
Times are simulated seconds from the farmer's first attempt.

## Dawn

Seed 802 on The Things Stack has 29,992 assignments, of which 29,914 received a group fragment. The p99 is 415 s, or 1.43 times the limit of 290 s.
The limit is the simulator's [lower bound](../docs/reference/scenarios.md#the-lower-bound): a member gets a fragment after every uplink at no cost to a
gateway, but waits for its next report and needs its acknowledgement to be heard.

| Phase ends | 50% | 90% | 99% | Last | What a collar waits for | Share at 90% |
|---|---|---|---|---|---|---|
| Edit saved | 0 | 0 | 1 | 1 | The API and the database | 0% |
| First report | 146 | 268 | 293 | 298 | Its own idle interval of 300 s | 72% |
| First fragment | 156 | 280 | 304 | 587 | The group's window after the burst | 3% |
| Fence complete | 228 | 353 | 393 | 680 | Further rounds of 30 s | 20% |
| Confirmed | 250 | 374 | 415 | 717 | Its next report, with the receipt | 6% |

The shares are differences between the phases' 90th percentiles, and no sums for single collars. The tail from 90% to the last is 343 s.

Collars mostly wait for their own timers. Gateways are mostly idle: in the busiest interval, the mean one sent 0.6 frames a minute, the 90th percentile
2.0, and the busiest its limit of 6. Gateways heard 99.5% of the uplinks.

The last collars got their first fragment a whole idle interval late. The slowest 1% had these [main causes](../docs/reference/scenarios.md#causes-of-delay):

| Run | Report interval only | Lost frame | No airtime | Lost receipt | Late webhook | No group |
|---|---|---|---|---|---|---|
| `dawn`, 802 | 133 | 113 | 32 | 9 | 10 | 3 |
| `dawn` behind ChirpStack, 802 | 177 | 92 | 4 | 15 | 6 | 6 |
| Release, 801† | 224 | 231 | 94 | 32 | 18 | 1 |
| Release, 802 | 197 | 224 | 81 | 52 | 8 | 38 |
| Release, 803 | 126 | 230 | 161 | 49 | 17 | 17 |
| `field`, 801† | 0 | 51 | 0 | 0 | 3 | 0 |
| `field`, 802 | 0 | 53 | 1 | 0 | 0 | 0 |
| `field`, 803 | 0 | 49 | 0 | 0 | 5 | 0 |
| `storm`, 801 and 803 each | 0 | 38 | 0 | 22 | 0 | 0 |
| `storm`, 802 | 0 | 42 | 0 | 18 | 0 | 0 |

`dawn` is within twice its limit. What stands in the way is the idle interval, which a backend cannot shorten for an edit that it does not know yet, and then the rounds of a signed message.

## Storm misses its target

| Code | Seed | p50 | p99 | Last | Limit | Uplinks per confirmation | Downlinks per confirmation | mAh a day |
|---|---|---|---|---|---|---|---|---|
| 0.4.2 | 801 | 360 | 875 | 1,206 | 260 | 4.1 | 0.31 | 2.09 |
| 0.4.2 | 803 | 369 | 900 | 1,315 | 260 | 4.4 | 0.34 | 2.11 |
| Signed | 801 | 527 | **1,640** | 7,922 | 260 | 6.9 | 0.48 | 2.22 |
| Signed | 802 | 509 | **1,463** | 13,009 | 265 | 6.7 | 0.48 | 2.15 |
| Signed | 803 | 492 | **1,217** | 5,476 | 260 | 6.7 | 0.45 | 2.23 |

On equal seeds the p99 is **1.87 and 1.35 times** that of 0.4.2, against a target of 1.2. The last collar takes 6.6 and 4.2 times as long.

| Phase ends, seed 802 | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| First report | 154 | 269 | 295 | 307 |
| First fragment | 169 | 286 | 900 | 5,327 |
| Fence complete | 274 | 406 | 1,082 | 5,658 |
| Confirmed | 509 | 794 | 1,463 | 13,009 |

The receipt is the largest cost: the median collar has its fence after 274 s, and is confirmed after 509. In the tail, a first fragment takes up to 89 minutes, and
some collar waited at least two hours with a complete fence until it was confirmed. No cause was traced further. The next step is the uplinks of those collars.

**Wrong guess.** The tuning runs gave 16.2 and 17.3 minutes, in process and on three of the six cells, and we expected that to hold. These runs do not separate
the cluster from the size and the seeds.

## Other comparisons

| Claim | Measured | Weakness |
|---|---|---|
| `field` is within 20% of 0.4.2 | A p99 of 471 s† against 512 s with seed 801, so 0.92; 474 and 454 s with seeds 802 and 803 | Only one equal seed |
| Radio energy is at most 1.3 times unicast's | 0.237 mAh a day against unicast's 0.198† with seed 802, so 1.2 | One seed, and two commits |
| Unicast `dawn` is no slower | A p99 of 2,877 s† (47.95 minutes) against 47.8 minutes of 0.4.2 with seed 701, so 0.3% higher | One run of each, so the noise is unknown. With seed 801, only 0.4.2 finished (3,403 s). |

## Fifty stolen collars

| `dawn`, seed 802 | p50 | p99 | Last | p99 of whole herds | Downlinks per confirmation | mAh a day |
|---|---|---|---|---|---|---|
| Signed groups with 50 stolen collars† | 252 | 866 | 3,740 | 2,065 | 0.39 | 0.247 |
| Unicast without stolen collars† | 576 | 2,798 | 4,709 | 4,153 | 2.14 | 0.198 |

`forged_fragment_count` was 77,977, and the checker found no violation. The attack doubles the fleet's p99 of 415 s. Forged frames were the main cause
for 281 of the 300 slowest collars, missing airtime for 11 and lost frames for 8. These totals do not show that each attacked herd confirms no later
than by unicast. Only [the runs in process](stolen-collars.md) compare single herds.

## What failed

The cases of a seed ran side by side, with a timeout. We expected five minutes of wall time for a full `dawn`. With five cases at once it took 449 to 477 s.

| Code and seed | Cases at once | Timeout, s | Did not finish |
|---|---|---|---|
| 0.4.2, 801 | 4 | About 340 | `dawn` |
| Signed, 801 | 7 | 560 | All but `storm`. The load average reached 71, and the host withheld 4 cores. `field` had one unconfirmed collar at minute 50. |
| 0.4.2, 802 | | | Skipped for lack of time |
| Signed, 802 | 5 | | None |
| 0.4.2, 803 | 3 | About 150 | `dawn` and `field` |
| Signed, 803 | 5 | About 490 | `dawn` in both dialects. On The Things Stack, the checker was already running. |
| Signed†, `dawn` in both dialects with 801 and 803 | 4 | 640 | All four, with 92% to 99% of the collars confirmed. The load average was near 30, and the host withheld 2 cores. |
| Signed†, stolen collars, release and unicast 701 | 3 | 640 | None; they took 385 to 436 s |
| Signed†, `field` and unicast 802 | 2 | 640 | None; they took 427 and 444 s |

A timeout can select the faster runs. So `dawn` still needs two more seeds in each dialect. Seeds 801 and 803 have now timed out twice,
and these runs do not show whether the machine's load or the seeds are the cause. We guessed that four cases at once would fit into 640 s, which was wrong.
Run at most three full-size cases on 32 cores, and allow them 15 minutes.

## The same seeds with compact groups

On a4affcf9, with at most three cases at once, every run finished, and `dawn` took 348 to 414 s of wall time. So the machine's load had
caused the timeouts, and not the seeds. [Performance](../docs/performance.md#signed-groups) has the results. The share of `dawn`'s estimates of the p90
that were within 25% was 93% to 96%, of `field`'s 87% to 98%, of the release's 63% to 65%, and of `storm`'s 55% to 67%.

On a cluster, `storm` is up to 2.8 minutes slower than in process with the same seed, and I do not know why. Its last collar took 42 to 172 minutes,
where the shared-key groups of release 0.4.2 took about 20. That tail is the next thing to trace.

These were the earlier figures, of 332b43d4, of 52b0c3d7 (†), and of the first compact groups (‡):

| Case | Seed | p50 | p99 | Target for p99 | Last collar | p99 of whole herds | Lower bound of p99 | Downlinks per confirmation |
|---|---|---|---|---|---|---|---|---|
| `dawn` | 802 | 4.2 | 6.9 | 7.5 | 12.0 | 10.7 | 4.8 | 0.18 |
| `dawn` behind ChirpStack | 802 | 4.1 | 6.8 | 7.5 | 14.6 | 11.8 | 4.8 | 0.18 |
| `dawn` with 50 stolen collars | 802† | 4.2 | 14.4 | | 62 | 34 | 4.8 | 0.39 |
| Emergency release of every ranch | 801† | 3.4 | 6.0 | 6.5 | 11.3 | 10.5 | 4.6 | 0.12 |
| | 802 | 3.4 | 6.0 | 6.5 | 12.7 | 10.2 | 4.6 | 0.12 |
| | 803 | 3.5 | 6.0 | 6.5 | 13.7 | 10.4 | 4.6 | 0.12 |
| `storm` | 804‡ | 5.1 | **13.7** | 10 | 95 | 95 | 4.3 | 0.30 |
| `field` | 801† | 3.7 | 7.9 | 10.2 | 22 | 22 | 4.1 | 0.23 |
| | 802 | 3.6 | 7.9 | About 10 | 78 | 78 | 4.1 | 0.26 |
| | 803 | 3.9 | 7.6 | About 10 | 26 | 26 | 4.2 | 0.25 |
