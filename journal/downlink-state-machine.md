# One state machine for downlinks

## Problem

Six modules each kept part of a belief about one queue item, and a command named only its collar. So a late result acted on whichever item was
current. A fragment that waited for a lease was enqueued after its own removal, and an old failure released a newer fragment's airtime. Group
frames would have added a second kind of item to each of the six.

## Design

| Question | Options | Choice |
|---|---|---|
| What does a writer hold across a wait? | A command that is checked afterwards, or nothing | Nothing. It asks for the next request again. Listing or deleting is a request of its own, because an edit can arrive between that and the push. |
| Where does a sent event's id come from? | An item id per downlink, a correlation id, or the time | The Things Stack returns a correlation id. ChirpStack needs one item id per device, or a replaced item breaks its frame counter. Its events, and those of an older webhook filter, are matched on the server's own clock. |
| Which failed write frees airtime? | One that failed within a second, as before, or one that was answered | An answered one. A reset connection also fails quickly, and can follow the write. |
| When is a webhook late? | When it is older than the ranch's previous one, as before, or than the collar's | The collar's. Of a burst of 200 late webhooks, the first rule recognized one, and this one recognizes all. A wrong clock costs each collar one uplink. |
| How do group frames get precedence? | Evicting unicast reservations, or reserving earlier | Reserving earlier. It needed a count of the busiest minute around a time, because counting all future frames would block the gateway for two minutes. |

Four mechanisms were dropped: the repair of a replaced queue, the removal of an item that only lacks capacity, a new reservation for an item that waits
for the next uplink, and the predicted charge of a join accept where the network enforces the duty cycle. They were measured only together.

## What the simulation found

| Finding | Change |
|---|---|
| Behind a Things Stack that enforces no duty cycle, only the predicted gateway was charged. Four of the first 100 seeds showed it. | Every gateway and window of the uplink is charged. With 150 collars at SF9 on three gateways, the last confirmation moved from 15 to 18 minutes to 75. |
| After a lost acknowledgement, ChirpStack sends a long-lived item again. Six of 10,000 seeds had a frame without a charge of its own. | At first none: the check was loosened. Now no item lasts for two uplinks, as described below. |
| Four seeds had not converged after three hours. | None in the backend. We blamed SF12 and the first row's charges, and raised the limit to six hours. The review below found another cause. |

### Review of the two loosened checks

Seeds 0 to 10,001 were run again, recording the recovery time and the result of the original check of charges.

Seeds 3488, 7327, 8757 and 9130 need 3.5 to 3.6 hours, and all others at most 2.8. All four have a Things Stack without a duty cycle, the webhook filter of release 0.2.0,
and a server clock that is 0.6 s behind. Each sent event then lacks its id and seems to precede the write, so even on a healthy network every fragment keeps its SF12 reservation.
A webhook that is 0.6 s late, with an earlier item in the queue, gives the same timestamps. Releasing the reservation would therefore be unsafe, and the backend is right.
The limit is three hours again, and four for that configuration alone, until [a listing of the queue](bugs/unverified-sent-events.md) removed that exception.

The check of repeated frames is weaker than the original, and the six failures were real: seeds 959, 1376, 3001, 4867, 5353 and 8790 each send a frame that has no charge.
Of all seeds, 154 had a repetition, and none exceeded the leases or the allowance. The original check has since been restored.

### No item for two uplinks

The check cannot be met while an item outlives its uplink: the acknowledgement and the next webhook can both be lost, or the node can crash. But where enqueues always miss their windows,
as with ChirpStack's default RX1 delay and over 100 ms of latency, only an item that waits for the next uplink delivers anything.

| Option | Outcome |
|---|---|
| Charge each heard uplink that finds the item unreported | Not built. It misses lost webhooks. |
| Reserve every uplink of 700 s | Not built. That is up to 70 frames, and an allowance holds 13 at SF12. |
| Only items for the present uplink | Rejected. Such a network would get no fences. |
| Items of 700 s behind a setting | Rejected. P7 would still have the gap. |
| One short item, renewed after each read of the uplink counter | Not built. It sends three requests every few seconds, for 300 s, to a server that is already slow. |
| Up to eight items of 9 s while the next uplink is expected, each with its own reservation | Chosen. That uplink releases all but one, and one for each uplink that was missed. |

These are the minutes until the last collar, in process, for three ranches on three shared gateways with an RX1 delay of 1 s:

| Collars | Delay of the queue API | Items of 700 s | Advance items |
|---|---|---|---|
| 200 from SF7 | 0.3 s | 107 | 114 |
| 200 from SF7 | 2 s | 107 | 149 |
| 45 at SF12 | 0.3 s | 158 | 223 |
| 45 at SF12 | 2 s | 158 | 403 |

An uplink that comes during a write leaves a charge on every gateway, because nothing shows that no frame was sent. The last row is a case of `test_real_networks.py`, whose duration we raised from five hours to ten.
A long backlog suffers most: of 600 collars at SF9, 90 were confirmed after four hours instead of 277. Spacing the series in time, so that each gets all its items, gave 73 to 105 and was dropped.
Behind the real ChirpStack with 0.2 s of delay, 11 of 12 collars were confirmed in 40 minutes, and the last had just been sent a fragment.
Starting a series only with room for two or three frames cut those misses by up to half, but still did not finish in five hours, and was dropped.

- The first version counted a test for lateness when it was decided. Seed 208 withdrew two such tests for lack of a lease, and did not converge. Only a miss counts now.
- It also released every item but the last. In seed 4502 the deletion before the last was refused, so the one before it was sent.
- By reading, we found that one faulty collar could keep its ranch on advance items into the next rollout. Each new edit now tests again.

## The tests on release 0.2.0

The tests of five defects use interfaces that the release lacks, so their steps and assertions were repeated through the release's own, on commit 99cc076. All failed there.

| Test | On the release |
|---|---|
| `test_fragment_that_is_superseded_while_it_waits_for_a_lease_is_not_written` (K2) | The fragment was written. |
| `test_late_failure_of_a_write_leaves_the_next_downlink_charged` (K4) | 0.46 s of 0.91 s stayed charged. |
| `test_long_mac_frames_through_one_preferred_gateway_are_charged_in_full` (K8) | 9.8 s of 27.9 s were charged. |
| `test_missed_answers_are_charged_to_the_gateway_that_sent_them` (K9) | Another gateway was charged 7.4 s. |
| `test_gateway_statistics_free_the_airtime_that_a_restore_has_lost` (K9) | An idle gateway sent nothing 12 minutes after the restore. The release reads no statistics. |
| `test_adr_bit_makes_lossy_collars_repeat_uplinks_without_further_webhooks` (K10) | `collar.adr_bit` is an unknown key. Without it, 53% of the uplinks were heard instead of 88%. |

## Size

The goal was a smaller `reconciler/`, and it was missed. The commit that introduced the machine took it from 4,337 lines to 4,611. The [ablation](scheduler-ablation.md) later removed every
rule without a measurable gain. These are the lines of all files, and in parentheses the upper-case names that are assigned a number:

| Modules | Release 0.2.0 | Before the ablation | Commit 1f856981 |
|---|---|---|---|
| Collar state and transfers | 883 (25) | 1,537 (32) | 1,623 (35) |
| Links, airtime, scheduling, downlinks, estimates and the ranch | 3,064 (126) | 3,640 (130) | 3,389 (93) |
| Both | 3,947 (151) | 5,177 (162) | 5,012 (128) |
| The trace | | 126 (0) | 125 (0) |
| Groups | | 1,364 (45) | 1,422 (48) |

A line has 50.5 characters on average, against 49.5. About 20 lines and three constants moved from the estimates to the groups, and two constants left the package. The first row grew with escapes,
handovers and restores. Even without the estimates, the learned limit and the low-power hint, which have about 700 lines, the package would be larger than the release's. It compares no dialects.

Wrong guess: that one machine would be shorter than the beliefs that it replaced. They were short because they left cases undecided.

## The scheduler's constants in the simulator

The [surrogates](scheduling-by-cell.md) that set them no longer exist, so each was removed in the simulator:
`python -m benchmarks.sweep dawn-tenth:1-12 storm:1-6 field:1-3 generated:1-11 --variants ...`. The figures are geometric means of p99 in minutes.
Variants that should not matter differ by up to about 0.3, 0.5, 1.4 and 0.4.

| Without | A tenth of dawn | storm | field | Generated | Worth keeping |
|---|---|---|---|---|---|
| Nothing | 45.8 | 58.4 | 28.6 | 27.0 | |
| Selecting RX2 | 46.6 | 58.3 | 38.0 | 29.7 | Yes |
| Avoiding a neighbour's frame | 45.9 | 65.5 | 30.7 | 28.4 | Yes |
| Yielding a slot | 48.8 | 60.3 | 31.4 | 29.3 | Yes |
| `SUCCESS_WEIGHT_S` | 45.7 | 60.6 | 28.0 | 27.1 | Yes |
| Naming a free slot | 46.6 | 58.2 | 27.6 | 28.1 | Yes |
| `_REPEAT_BACKLOG_S` | 46.5 | 58.2 | 28.2 | 26.8 | Yes |
| `STRAGGLER_BONUS_S` | 46.4 | 58.6 | 28.2 | 27.9 | Yes |
| `ENDING_PENALTY_S` | 46.1 | 58.6 | 28.5 | 27.3 | Yes |
| `CONGESTED_STARTED_BONUS_S` | 45.8 | 58.9 | 28.6 | 27.0 | Yes: it saves 10% of storm's uplinks |
| The bonus for a rarely heard collar | 45.8 | 58.3 | 28.6 | 27.0 | No |
| The last four together | 46.1 | 58.3 | 28.7 | 27.4 | |
| The cost of an idle slot, and `MAX_LEAD_S` | 45.9 | 58.8 | 27.2 | 27.1 | Only the second, which bounds the lead of an edit that is days old |

The table's last column was our first reading. We then ran real clusters, and kept every term. These are the medians of p99 over seeds 101 to 105, in seconds:

| | dawn | storm | field |
|---|---|---|---|
| Release 0.2.0 | 2,899 | 3,632 | 1,698 |
| The state machine alone | 2,894 | 3,511 | 1,665 |
| A later commit, without the four bonuses and the cost of an idle slot | Not finished | 3,626 | Not finished |
| Without only the bonus for a rarely heard collar and that cost | 2,902 | 3,597 | 1,850 |
| With all terms (chosen) | 2,943 | 3,660 | 1,754 |

The chosen row misses the target of at most 3% above the release on `field`, by 0.3 points. Five seeds cannot resolve that: one of them gave 1,651 to 1,901 s in these rows.
Over 24 seeds in process, the geometric mean for `field` was 28.9 minutes for the release, 29.1 without the two terms, and 28.8 with the cost of an idle slot.
A [comparison with more seeds](scheduler-ablation.md) later removed both, and eight other rules.

## The final scheduler on real clusters

These are the p99 in seconds of seeds 101 to 105, for release 0.2.0 and commit c1e10f1c. No run had a violation or an unconfirmed collar.

| | Release 0.2.0 | Now | Change of the median |
|---|---|---|---|
| `dawn` | 2,972, 3,037, 2,765, 2,932, 2,816 | 2,963, 3,025, 2,770, 2,910, 2,851 | -0.8% |
| `storm` | 3,559, 3,696, 3,433, 3,480, 3,597 | 3,648, 3,612, 3,538, 3,663, 3,783 | +2.5% |
| `field` | 1,484, 2,035, 1,651, 1,794, 1,818 | 1,472, 1,906, 1,686, 1,651, 1,765 | -6.0% |
| `storm` with the ADR bit and a warm-up | | 5,739, 5,919, 5,212, 5,657, 5,877 | |

The release's own median for `field` moved by 5.7% between this measurement and the one above, on the same seeds. With groups, `field` went from 9.2 minutes to 9.4, and to 9.6 behind ChirpStack.
In process, 21 other runs of those two changed by -0.3 ± 1.0%.

## Real servers

Behind ChirpStack 4.20.2, `interop` confirmed all 400 assignments with each of seeds 1 to 3, before the ablation and again on commit c1e10f1c. Behind The Things Stack 3.36.2,
one run before the ablation confirmed all, with a p99 of 12.1 minutes.
