# Members that are not heard

## Problem

The last collar of `storm` took 36 to 77 minutes, and that of `field` up to 30, against a target of 25. [The earlier traces](last-collars.md) had blamed collars without a group.
This time each trace also had the owner's decision for every window: the probability that it gave the member's need, and whether it sent a frame.

| Defect | Effect |
|---|---|
| A member that was sent every fragment counted as finished. If its fragments had no room for an address, it got only prompts, which a member without the message ignores. | One that had missed its first fragment got no data until it was heard, in one trace for 30 minutes. |
| After a miss, a unicast answer still counted as 85% safe. | Loss comes in bursts, so the member's other windows were needed, and stayed empty. |
| A gateway that had heard only the member's peers counted as better than the one that had just failed. | The one group frame of a cycle came through a gateway at -135 dBm. |
| A collar got its slot in a pass after its first heard report. | A set-up needed two heard reports. Of eight slow collars without a group, four had only one in two hours. |

## Design

The count of sent frames is replaced by a probability distribution over the member's missing fragments and remaining receipts. Frames move it, and so does each burst in which the
member is not heard. A member can then need a fragment and a prompt at once, and the second window carries whichever the first lacked.

## Measurements

Figures are minutes, from runs in process with even seeds. *Late* counts the collars over 10 minutes. Variants were forked from one state after the warm-up.
Rows that differ only in their random numbers show the noise.

The four largest cells of `field`, seeds 2 and 4, with a frame loss of 25% so that the tail has enough samples (5,694 collars):

| Variant | Late | Over 15 | Last |
|---|---|---|---|
| As it was, twice | 37, 21 | 13, 9 | 30, 29 |
| The distribution alone, with a typical loss of 6% | 57 | 22 | 40 |
| That, and 60% of loss for unicast after a miss | 52 | 7 | 19 |
| That, and instead 70% for a link that is only inferred | 39 | 8 | 22 |
| Both | 35 | 6 | 36 |
| **Both, with the typical loss of 10% as before** | **27** | **2** | **17** |

The six largest cells of `storm`, seeds 2 and 4 (7,057 collars):

| Variant | Late | Last |
|---|---|---|
| As it was, three times | 117, 164, 136 | 39, 31, 30 |
| The distribution, with reports lost at their mean rates | 163 | 60 |
| With higher rates, because one member's losses are correlated | 139 | 18 |
| That, and two receipts for edits older than 200 s | 203 | 25 |
| That, and instead a prompt in the receipt's own round for edits older than 300 s | 243 | 39 |
| With slots for hidden collars | 164 | 75 |
| That, and 90 s as the value of a later fragment | 177 | 85 |
| That, and instead one prompt in each cycle | 195 | 65 |

So the p99 of `storm` did not change, and its last collar still depends on the few without a group. On all cells of seed 6, the slots for hidden collars left 2 of those instead of 5.
The collars over 15 minutes fell from 4 to 1, and the last from 89 to 36. That is too small a sample to prove more than the saved report.

On seven generated workloads, the geometric mean of the p99 went from 19.1 to 17.6, and that of the last collar from 39 to 38. Beside thieves nothing changed.

**Wrong guess: more receipts for the oldest edits.** They raise the lost receipts by 60% to 100%. Outside its idle round, a member's slot always has another group's idle report, so each extra receipt
is likely to be lost and to destroy one. Weak members lost eight and more prompted receipts in a row.

**Wrong guess: aging.** On full gateways, members poll for 20 rounds while unicast takes each slot, because a later fragment is worth only 30 s. Multiplying that by the rounds without a fragment
took the late collars of the seven workloads from 1,742 to 1,551. But their p99 went from 17.6 to 18.1, and the late collars of `storm` from 110 to 138. It was not kept.

**Wrong guess: 25 s of each cycle without bursts.** That should have let the collars outside groups be heard. On four seeds, 10 of them were late with the gap and 10 without, and the late collars rose from 386 to 546.

The final comparison used the four largest cells of four seeds (17,589 collars), twice each. Late collars were 345 and 345 before, and 337 and 355 after. Collars without a known group at time 0 fell from 21 to 13.

## Seeds that were not used for tuning

On a cluster, before (seeds 911 to 914) and after (931 to 933):

| Case | p99 before; after | Last collar before; after |
|---|---|---|
| `storm` | 11.4, 10.6, 10.6, 13.4; 10.6, 10.1, 10.9 | 77, 36, 72, 56; 173, 15, 62 |
| `field` | 6.8, 6.4, 6.3; 6.3, 6.3, 6.7 | 30, 10, 16; 12, 15, 13 |
| A warm-up of 30 minutes | 10.2, 12.6, 9.8; 9.6, 7.8, 12.8 | 16, 29, 16; 20, 14, 29 |
| Crowded farms | 12.0, 6.2, 7.2; 6.6, 6.6, 7.2 | 19, 14, 10; 14, 11, 12 |
| A release in mid-rollout | 9.5, 9.5, 9.5; 9.5, 61 (a ranch's only gateway), 9.3 | 19, 20, 19; 20, 75, 23 |

The p99 of the [27 generated workloads](last-collars.md#seeds-that-were-not-used-for-tuning), in process, with other dead gateways than before:

| Kind | Before | After |
|---|---|---|
| Missing GPS | 6.9, 6.5 | 6.9, 6.4 |
| Crowded gateways | 9.8, 6.9 | 8.8, 6.9 |
| Regrouped herds | 6.6, 9.6 | 6.6, 9.1 |
| Collars without groups | **17.8, 11.3** | **16.5, 12.1** |
| Unreliable server | 7.8, 8.1 | 8.0, 7.7 |
| Busy consumer | 6.7, 6.7 | 6.7, 6.8 |
| Weak links | 8.6, 8.6 | **13.6, 10.3** |
| Uneven ranches | 6.2, 6.8 | 6.2, 6.8 |
| Release with two dead gateways | **13.5, 13.1** | **13.5, 13.3** |
| Nine mixtures | 6.4 to **24** | 6.4 to **25** |
| Geometric mean; that for whole herds | 9.5; 17.3 | 9.7; 16.7 |

The weak links looked like a regression, so both ran three times with other random numbers. Seed 3003 took 8.7 to 9.6 before this work and 10.1 to 13.6 after it, and seed 3021 took 8.8 to 10.8 and 7.7 to 10.3.
Their p99 is the fifteenth slowest collar, and the cause for seed 3003 was not traced.

## What stands in the way

- **The last collar of `storm`.** Bursts fill the cycle, so a report outside them overlaps at least two others. The weakest collars without a group were heard in 0 to 2 of their first 24 reports, and
  in about a tenth of the later ones. About one collar in 4,000 is in that state, and waits an hour on average for a chance. No backend can answer a report that no gateway hears.
  Release 0.4.2 had short reports in common slots. Announcements in compact slots would need other firmware, and were not built.
- **Its p99.** Three quarters of the late collars have their fence, and have lost both their first receipt and the next idle one.
- **A warm-up of 30 minutes.** Of 74 late collars in three runs, 64 had no group at time 0. In the traces they were heard in each cycle and found the gateway full.
  143 set-ups need 24 minutes of a gateway, which starts after 5.5, and the busiest gateways have more collars than that.
- **Thieves, collars that cannot join a group, and energy without GPS** are [as before](last-collars.md#what-stands-in-the-way). This work did not address them.
