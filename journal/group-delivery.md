# One frame for a group of collars

## Problem

Unicast was within 1.2x of its lower bound on `dawn`, at a p99 of 45 minutes: two downlinks per collar, at six a minute. Only a
frame that serves many collars could change that. Without loss, the limit is about 6 minutes: up to 300 s until a collar reports,
and 30 s for each fragment.

Unless stated, figures are p99 in minutes from one in-process run per seed, with `collar.group_fraction=1` and `warmup_s=7200`, on
a tenth of `dawn`, a third of `storm` (seeds 1 and 2) and three fifths of `field`. `python -m benchmarks.sweep` varies the constants.
[The figures of release 0.3.0](figures-of-release-0.3.md) are from the real cluster.

## The protocol

| Decision | Alternative | Reason |
|---|---|---|
| A group fragment divides the same body in the same way as unicast. The fragment with the last index selects the checksum's key. | A separate group body, repaired by sending group fragments by unicast | The collar has one transfer, and the backend one plan per collar. A repair is an ordinary fragment. |
| Every fragment has a bitmap of its members, of up to 4 bytes. | A flag for "all members", with a bitmap only when needed | By calculation, the bitmap adds a third fragment to about a fifth of dawn's fences, which costs 30 s each. The flag would make a body's division depend on the other members. |
| Idle bursts are 300 s apart, with a jitter of up to 12 s that a ranch's groups share. | Independent pseudo-random times | The backend can then keep bursts apart. See the table below. |
| A frame counter comes from the window's time and the node's rank. | Counters reserved in the database, as designed | Two owners and a restore need no state, and the collar knows which counters are replays. |
| The report carries a 7-bit label and a *heard* flag. | An acknowledgement of the set-up | Membership is level-triggered like everything else. The extra byte adds no symbol to a short report at SF7. |

## What each part gains

Each row changes one thing. The first rows are from the first working version, and the later ones from the version before the last changes.

| Variant | dawn | storm | field | Cost or remark |
|---|---|---|---|---|
| Unicast | 45.5 | 56.7 | 30.0 | 2.14 downlinks and 6.4 uplinks per confirmation, and 0.209 mAh a day, on dawn |
| Groups of up to 32, one window | 10.2 | 20.0 | 18.3 | 0.22 and 3.2; 0.235 mAh |
| **Two windows** | 6.1 | 20.8 | 9.6 | 0.20 and 3.1; 0.249 mAh |
| Groups of up to 16 | 6.6 | 20.9 | 10.9 | 0.32 downlinks on dawn |
| *Reference for the following rows* | | 18.6, 16.1 | 10.2 | |
| Three windows | | | 6.9 | 4% more energy on field, and bursts at SF11 are a slot shorter. Not kept, because every idle report pays for it. |
| One window, sent by two gateways at once | | | 25.4 | The frames collide unless one is 6 dB stronger. |
| Bursts at independent random times | 6.3 | 23.7, 33.1 | | |
| Two members per slot instead of three | | 19.4, 18.5 | | |
| Data rates mixed in each group instead of sorted | | | 9.1 | Within the noise. Sorting keeps most bursts short. |
| Receipts only in the collision-free idle burst | | 23.2, 19.3 | | 80% of uplinks are heard instead of 67%, but every receipt waits 4 minutes. |
| **Two acknowledgements** | | | 9.7 | Within the noise on field. They replace the repeated frame of the next row for groups at SF9 or faster. |
| **No repeated frame for a member that has been sent everything and was not heard** | | 17.8, 16.9 | 9.6 | 30% fewer frames, so the repeat was removed. Alone, that raised dawn to 8.2, because 1% of receipts are lost. |
| No check for a neighbouring gateway's frame | | 20.0, 15.8 | | Within the noise. The check is one call, and stays. |
| No reservation ahead | | | 10.1 | It can matter only beside a unicast backlog. |

The second window is what removes the 300 s wait after a lost first fragment. It costs no downlinks, because it replaces later repairs.

A membership takes 37 bytes of flash, and is written once per set-up. A set-up costs the gateway one downlink of 46 bytes per collar,
and about 0.45 test frames of one byte, because members join over several cycles. The energy figures include both, over a run of
under three hours, so they overstate a day's cost.

## What went wrong

- **Group frames used the RX2 data rate.** With RX2 at SF12 a frame took 2.8 s, longer than the distance between windows. Two generated
  scenarios took 44.9 and 30.6 minutes, the second slower than unicast, at twice the energy. With the fastest rate that reaches every collar
  that a gateway can hear, they take 10.4 and 7.9.
- **"Losing a group costs only time" understated the time.** Unicast to collars that report in bursts is much slower than to others, because a
  gateway has only its minute's slots for a whole burst. With clock errors of up to 0.1 s and 1 s, dawn took 71 and 102 minutes: collars were still joining,
  failing and leaving when the edits came. So a whole ranch now leaves when many of its collars fail.
- **Single tests were a bad measure of a ranch.** One dropped frame fails twelve members at once, and suspended a healthy ranch. One sample per
  frame never judged a ranch of two groups. The share of members that fail three tests has neither fault.
- **Two ways to wait for ever.** A member counted as missing only frames that were sent, so with a high threshold for sending, some never got
  unicast. And the count was lost whenever the network's refusals paused a group. The count now belongs to the delivery, and counts every
  report without progress.
- **Set-ups waited for a gateway without pending fragments**, so one silent collar would have blocked them for ever. They now wait only for a minute without
  an uplink that needs a fragment.
- **Set-ups at the gateway's full rate** made dawn take 21.9 minutes: test frames found no slot, or the server dropped them.
- **Set-ups backed off after four attempts.** With losses in bursts of four frames, the slowest collars were those that had never joined. It is now twelve.
- **A gateway that had not heard a collar's last uplink counted as out of reach.** In storm, collisions hide a third of the uplinks, so a cell of 1,000
  collars got up to 109 groups instead of about 45. Tiny groups seemed to share no gateway, got the same slots, and collided in every cycle: single collars took
  two hours. Steering overlapping bursts away from nearby herds was the wrong guess, and changed nothing. Reach is now inferred from the collar's peers. Over
  eight seeds, the median p99 fell from 17.3 to 14.1, and the slowest collar from 120 to 31.
- **One forged report could cause a reissue**, through the rule that overtakes a thief's version. That rule now needs four reports in a row, also for a collar without any receipt.

## Estimates

The unicast model was too slow by a factor of 3 for groups, and almost no estimate was within 25%. The backend knows each member's next burst, so
the estimate now starts from those times. A member slips to the next cycle with a probability of 0.3 times the link loss plus 0.7 times the collision
rate. Those two weights were first guesses. They gave 96% on dawn and field and 78% to 89% on storm, so they were not fitted further.
