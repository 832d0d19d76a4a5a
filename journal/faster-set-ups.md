# Setting up groups sooner

## Problem

`dawn` after 30 minutes of warm-up had a p99 of 21.6 minutes, against a target of 12. A gateway with 600 collars had set up 46% of them after two hours, and its p99 was 133.
Figures are from runs in process: 3,000 collars on 21 gateways for `dawn`, and four farms with one gateway each, with seed 1.

## The limit

A set-up is one Class A downlink, and 5% are lost. At 6 a minute, 600 collars need 105 minutes, and 143 need 25. The crowded gateway sent 4.3 frames a minute, of which 1.6 were
test frames, and began after 10.5 minutes. So it set up 2.6 collars a minute.

## Changes

They were measured together, and the frame counts separate the first three.

| Change | Before | After |
|---|---|---|
| Set-ups may use every slot of a minute. Only the duty cycle keeps a third in reserve. | 4.3 frames a minute | 5.9 |
| After a group's first passed test, further tests wait until its set-ups have ended. | 37% of the frames | Under 2% |
| Groups form after 1.1 idle intervals, with room for two unheard collars per member. | 10.5 minutes | 5.5 |
| Up to 128 members, and six in a slot where the herd uses that many channels | 12 groups on the farm | 6 |
| **Crowded farm: set up after two hours; p99** | 46%; 133 | 99.7%; 8.0 |
| **`dawn` after 30 minutes: p99** | 21.6 | 9.9 |

Full-rate set-ups had [failed before](group-delivery.md), because test frames found no slot and untested members got no group frames. Both causes are gone.

Six members in a slot leave unicast two answers for them, so small groups keep their earlier, thinner slots.

**Wrong guess: 128 members everywhere.** It suited every workload without a thief. But unicast reaches only about six members of a burst, so an attacked herd in one group is slower.
Groups now exceed 64 members only from 250 collars for each gateway. The table has the last collar of each of the ten attacked herds of `dawn`, with seeds 1 and 2 and five thieves each.

| Groups | Minutes | Herds later than by unicast without a thief |
|---|---|---|
| Before this work | 8 to 19 | None |
| Up to 128 | 12 to 30 | Two, by 4 minutes each |
| Up to 64, as now | 11 to 21 | One, by 2 minutes |

On `field`, seeds 1 to 3 have a p99 of 6.7, 7.3 and 6.7 with this limit, and 7.0, 7.4 and 6.7 without. Seed 801 has 8.8 and 7.7.

## Herds that were regrouped

The table's runs still had up to 128 members everywhere. With the final limit, seeds 20 and 38 take 9.6 and 7.5.

| Seed of `benchmarks.hard_scenarios` | Before these changes | After |
|---|---|---|
| 2: split three hours before | | 6.4 |
| 20: split one minute before | 7.0 | 8.7 |
| 38 | 6.5 | 7.8 |

Seeds 11 and 29, which were not used for tuning, take 8.3 and 6.9. Seeds 20 and 38 are slower now, mostly for lack of airtime. The cause was not found. A limit of 64 members gave 9.8 and 7.7, and no regrouping during a rollout gave 8.7 and 8.1.

## Two commands were deleted

**Commands in group messages** could regroup many members with one signed message. Every holder of the old key would read the new one, so they could not replace a stolen key. They
cannot reach a collar without a group, and a regrouping of the evening before has hours for unicast. The backend never sent one.

**The settings command** changed the pulse limit and the motionless limit. No API or operator could set them, so both are constants of the protocol now.

## Three weaknesses that were noted on paper

None costs more than time, so the format is unchanged. `tests/protocol/v3/test_signed_groups.py` has a test for each.

| Weakness | Finding |
|---|---|
| No budget on the windows that a thief causes | Windows follow reports, so the credit also bounds them: at most twice as many in a day. The specification now ends a window after the airtime of 51 bytes. |
| Poisoning the finished id | It works: one frame makes a member ignore the real message for 30 minutes. Unicast is not affected, and jamming does the same without a key. A CRC check would not help, because 12 bits are searched at once. The simulator's thief now does it. |
| Replay of a superseded move | A member that missed the move accepts it until any later version arrives, and reports it. It was assigned to that member. A cancellation always issues a later version, and the herd is not ready before that is confirmed. An expiry would need a new tag beside the checksum. |

## Weak links

Prompts and a second acknowledgement now depend on the group being compact, and no longer on its data rate. That took seed 6 from 39 to 30 minutes. Eight acknowledgements on lossy gateways
showed no gain (38), because 12 of the 15 slowest collars had lost frames, and not receipts.
Seeds 33 and 51, which were not used for tuning, take 12 and 29 with the later changes to tests and set-ups.
