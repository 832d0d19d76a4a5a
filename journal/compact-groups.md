# Compact groups, for full uplink channels

## Problem

`storm` had a p99 of 20 to 27 minutes, and a last collar of up to 940 ([earlier notes](long-reports-in-a-storm.md)). The targets were 18, and then 10.

Unless stated, figures are minutes from runs in process of all six cells, with `collar.group_fraction=1` and `warmup_s=7200`. The p99 moves in steps of one
idle interval, and a change without effect moved it from 14.1 to 16.7. So the tables also count the **late** collars, of 6,000, that took over 10 minutes.

## The limit

A cell has 660 to 1,310 collars at SF11 on three channels, and all its gateways hear all of them. A report of 11 to 14 bytes takes 823 ms, so 300 s have
1,070 slots. **Idle reports alone need 0.6 to 1.2 times that.** A transfer adds about three progress reports and a receipt. Seed 3 had, before this work:

| Cell | Offered load when idle | At the peak | Heard at the peak | Lost for lack of a demodulator |
|---|---|---|---|---|
| 820 collars | 0.76 | 3.5 | 22% | 35% |
| 1,308 collars | 1.25 | 6.1 | 10% | 59% |

Several gateways recover 80% to 92% of the uplinks with one interferer, 50% to 64% with two, and under a third with three. A gateway has eight demodulators, and
all gateways lock onto the same first eight. The downlink is nearly full too: 45 groups need about 5 frames each, from 8 gateways with 6 a minute, within about 7 minutes.

A collar waits up to 5 minutes for its first burst. So a p99 of 10 needs 99% of the receipts to be heard in their own round or in the next idle one.

## Options

These prototypes capped the airtime of reports, before any format existed. *Low priority* sends a report that only continues a group transfer 17 or 30 ms late,
so that the other reports of its slot get the demodulators, and with 10 dB less power, so that they win collisions.

| Largest report in a burst; slot; members | Low priority | Late, seeds 1, 2 and 5 | p99 | p50 |
|---|---|---|---|---|
| 23 bytes; 1,020 ms; 24 (as it was) | No | | 21.4, 17.5, 30.2 | About 8 |
| 23 bytes; 1,020 ms; 30 | Yes | 1,011, 993 | 19.8, 19.2 | 6.2 |
| 18 bytes; 930 ms; 27 | No | 1,404, 1,321, 1,486 | 16.3, 17.2, 20.5 | 7.3 |
| The same | Power only | 933 | 14.6 | 6.6 |
| The same | Yes | 560, 491, 675 | 15.1, 14.4, 18.8 | 5.7 |
| 18 bytes; 920 ms; 30 | Yes | 443, 536 | 14.1, 14.7 | 5.6 |
| 14 bytes; 880 ms; 27 | Yes | 557, 426, 696 | 14.2, 14.0, 16.1 | 5.7 |
| 14 bytes; 850 ms; 36 | Yes | 463, 360 | 14.4, 13.9 | 5.4 |
| **14 bytes; 840 ms; 30** | **Yes** | **280, 276, 341** | **13.0, 12.8, 13.9** | 5.3 |

Low priority is the largest single gain, and the plan did not have it. The group's frames are erasure coded, so nobody needs those reports. The brief only lets a collar listen after
it has transmitted. Thirty members also divide a herd of 110 into four groups instead of five.

**No new format was needed.** The plan was a tagged receipt of 13 bytes whose version follows from the digest. A standby and the ingress could not have read it without the
collar's state. With an explicit version, 57 bits leave no room for the escape count, so its tag would only have proved that the collar is alive. The reports for US915's 11 bytes already
fit, and the backend and the escape runs already handle them. They had taken 40 minutes in an earlier trial, probably because only the first report after a transfer had the receipt. Now three do.

The price is slower status and fewer positions after a move. So the mode is a flag of the group, which the backend sets only where idle reports take a quarter of the channels.

## What failed

| Guess, with seed 3 unless stated | Late before and after | Why |
|---|---|---|
| Full priority for a member that has missed a frame | 515, 835 | The gateways have no slot to repair it, so it adds ten loud reports. |
| Prompts for lost receipts, added to that | 835, 1,065 | Most get no slot, and the others displace fragments. |
| The same, with 60 downlinks a minute | 1,065, 1,144 | Not traced. A gateway that transmits hears nothing. |
| The same, with progress reports that no gateway hears | 1,065, 911 | Receipts then still collide with idle reports and with each other. |
| A reserved extra round, and no second window after the first round | 569, 673 | It too takes slots from first fragments. |
| Two acknowledgements, added to that | 673, 708 | They double the receipts' load. |
| Overlapping only the bursts of distant herds, by predicted capture (seed 1) | 287 without; 249 to 363 with six sets of weights | Pairs mostly survive anyway. The losses are from three or more uplinks. |
| Small groups wait an hour for a free slot (seeds 2 and 4) | 281 and 435; 281 and 449 | Room for two unheard collars per member had already removed most of them. |

A shared slot for all progress reports would have emptied the channel. It moves a member by up to 8 s, and reports must be at least 27 s apart.

A member that is not heard does not change its slot. Its third receipt is heard as often as its second, so persistent collisions do not decide the p99. They still decide some last collars.

## Collars that never join

The last collars had no group, because their capabilities were only in reports of 40 bytes. The plan was one detail per report at SF11. That needs the data rate in the collar's
logic, and takes 18 reports after a boot. Instead the backend can request the capabilities alone, and gets six answers of 22 bytes in place of three of 38. With seed 1, the collars
over 15 minutes fell from 57 to 32. A set-up now also precedes a request for the remaining details.

## Where the time goes

Times are seconds on the real cluster: seed 802 before, and seed 804 after.

| Phase ends | 50% before; after | 90% | 99% | Last |
|---|---|---|---|---|
| First report | 154; 142 | 269; 266 | 295; 289 | 307; 297 |
| First fragment | 169; 155 | 286; 284 | 900; 435 | 5,327; 2,967 |
| Fence complete | 274; 241 | 406; 359 | 1,082; 541 | 5,658; 3,030 |
| Confirmed | 509; 308 | 794; 547 | 1,463; 824 | 13,009; 5,708 |

## What stands in the way

99% of the collars *enforce* their fence within 9 minutes. Of the receipts, 72% are heard in their own round, and 84% of the rest in the next idle one (seed 2). So 4.5% need the second idle
round, which puts the p99 at 13 to 14. Getting below 1% needs two more attempts for just those collars. That takes prompts, for which the gateways have no slots at the peak. [They have one cycle later.](last-collars.md#full-channels)

The last collars are those that lose nearly every collision. Bursts fill the whole cycle, so a collar outside them is heard a quarter of the time, or less.
