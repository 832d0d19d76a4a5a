# Groups and unicast on a full gateway

## Problem

The generated hard mornings took 7 to over 140 minutes. Tracing every uplink of the slowest collars beside each gateway's frames showed five causes.

1. A dead gateway kept getting frames. The members that only it had heard still named it in their last receptions.
2. Collars without a group found their gateway full of repeated frames and prompts, and lost 300 s each time.
3. A round that a full gateway left out counted as the member's miss. After four, the member lost its reservations to unicast, and polled for up to three hours.
4. Set-ups took all six slots in the minute before a small group's burst, in every cycle.
5. On weak links a fifth of the collars had no group. Three lost test frames suspended a member for a day. A collar with 11-byte reports never got a
   lost set-up again, because its reports omit an unchanged label.

## What each change gained

Figures are p99 in minutes, in process, with even seeds of `benchmarks.hard_scenarios`. Each row is against the state just before it. A mean is geometric, over eight
workloads in the first five rows and over four after them. One late group moves a single run by minutes, so differences under 5% are noise.

| Change | Before | After | Kept |
|---|---|---|---|
| Two receipts without a prompt | 14.1 | 13.6 | Yes |
| No frame through a gateway that has heard nothing since the group's last large burst. An edit after an unconfirmed release stays urgent. | Three releases: 26.6, 19.5, 12.2 | 17.7, 16.8, 9.8 | Yes |
| One slot instead of six kept free for an urgent collar | 12.1 | 12.1 | No |
| A group frame pays half the waiting that it is expected to cause to unicast | 12.1 | 11.8 | Yes: 13.4 to 11.1 and 15.0 to 13.3 where a fifth of the collars have no group |
| A polling collar pays that too | 11.8 | 12.3 | No |
| No set-ups before a burst that needs a frame | 7.8; whole herds 15.1 | 7.5; 13.4 | Yes |
| The second window is reserved for a group's second herd | 7.5 | 7.6 | No |
| Four windows instead of two, on weak links | 24.8 | 25.9, with 7% more energy | No |
| A member leaves after 16 missed tests, not 3 | 24.8 | 21.7 | Yes |
| A lost set-up is repeated without a report of the label | Three weak workloads: 35.9, 45.0, 16.5 | 18.8, 44.7, 15.8 | Yes |

Serving members that have not heard a test frame yet, and counting only reserved rounds as misses, were not measured alone. The largest gain on crowded gateways
came from groups of 128 and from set-ups at the full rate, which were built beside this work: 147 minutes to 7.1 for seed 3016, together with the rows above.

**Wrong guesses.** We expected one price for each slot to be the main gain, and it was 3%. At full weight, and before dead gateways were excluded, it was a loss of 10%. At three times
that weight one release took 53 minutes instead of 25. More windows do not help on weak links, because the slowest collars there had no group, or no slot.

## Seeds that were not used for tuning

Odd seeds from 3001 to 3035 and from 4001 to 4017, one run each in process, with gateways killed as on a cluster. Release 0.4.2 ran with its shared-key groups. Its simulator
lacks the busy consumer, the backhaul delay, derived GPS time and regrouping, so its workloads are easier. No run exceeded a duty cycle.

| Kind | 0.4.2 | Now |
|---|---|---|
| Missing GPS | 6.2, 30.0 | 6.2, 6.4 |
| Crowded gateways | 137, 93 | 10.0, 6.8 |
| Regrouped herds | 8.6, 5.8 | 6.9, 6.5 |
| Collars without groups | 14.8, 13.7 | **14.5, 13.4** |
| Unreliable server | 8.7, 7.8 | **10.4**, 9.5 |
| Busy consumer | 5.8, 7.9 | 6.2, 6.3 |
| Weak links | 20.5, 29.8 | **15.5, 11.2** |
| Uneven ranches | 8.5, 49.6 | 6.6, 7.2 |
| Release with two dead gateways | 12.8, 12.2 | **11.3, 11.6** |
| Nine mixtures | 6.8 to 58 | 6.6 to **45** |
| Geometric mean of all 27 | 16.3 | 10.2, or 0.63 times that |
| The same for whole herds | 28.0 | 17.3, or 0.62 times that |

The mixture of 45 minutes (seed 4013) had taken 19 with 0.4.2, so it was traced afterwards, and is no longer an unseen seed. The server's API was down for three minutes.
Each refused frame counted as a miss, so whole groups lost their reservations and queued for unicast. Refusals now end the reservations only once they span a cycle,
which gave 18 minutes. Pausing a refusing gateway for 25 s instead of 120 changed only that one of six runs, to 15, and was not kept. The table is from before this change.

## Where the time goes

A release in mid-rollout on a cluster: 6,000 collars, a tenth of them without groups, one dead gateway, seed 903. Times are seconds from the farmer's attempt.

| Phase ends | 50% | 90% | 99% | Last |
|---|---|---|---|---|
| Edit saved | 0.3 | 0.5 | 0.7 | 0.7 |
| First report | 140 | 250 | 294 | 320 |
| First fragment | 153 | 270 | 456 | 1,735 |
| Fence complete | 188 | 320 | 466 | 1,746 |
| Confirmed | 208 | 339 | 488 | 1,750 |

The lower bound is 265 s. Up to 90%, three quarters of the time is the wait for a report. The tail is the first fragment: of the slowest 89, 47 lost frames and 34 found no slot.
Before this work, the same kind of run had a p99 of 824 s in process, and 79 of its slowest 90 found no slot.

## What stands in the way

- **A fifth of the collars without groups.** A herd's 22 such collars need 44 downlinks, mostly from one gateway that sends 30 in a cycle. In the traced ranches 29% to 64% of their first
  fragments found it full. A p99 of 10 minutes allows 5% of them to miss two reports. The lower bound does not show this, because it lets the scheduler choose any gateway.
- **Loss in bursts.** With 24% of frames lost in runs of four, 1% of the links lose twelve in a row. A member gets two tries in 300 s, and another collar one. The bound grants
  members every fragment, so it stays at 3 minutes.
- **More than about 700 collars on a gateway** cannot be set up in two hours. With 1,253 (seed 3034), half had no group, and the p99 was 218 minutes. A set-up is one downlink and
  a fence two, so setting up one group after another during the rollout should take about 135. [A later design](last-collars.md#set-ups-during-a-rollout) takes 149.
