# Delivering signed group messages

## Problem

A signature makes a body of two fragments into a message of three or four, and a release into one of two. Each fragment costs a round of 30 s,
one or two frames of a gateway's six a minute, and an uplink of every member. The targets left about one minute for that on `dawn`, 20% on `storm`
and `field`, and 30% more energy than unicast.

Figures are p99 in minutes, from one run in process for each seed, with `collar.group_fraction=1` and `warmup_s=7200`. `dawn` and the release have 3,000 collars on
21 gateways, and `storm` has three of its six cells. Times are simulated, so the load of the machine does not matter. At this size one group is 4% of the
assignments, so a single late group moves the p99 by minutes.

| Workload and seeds | Shared keys (0.4.2) | First signed version | Final | Target |
|---|---|---|---|---|
| `dawn`, 1 and 2 | 9.4, 5.9 | 9.6, 6.8 | 6.8, 6.8; seed 4: 6.4 | 7.5 |
| `dawn` behind ChirpStack, 1 | 6.9 | | 6.8; seed 5: 6.3 | 7.5 |
| Release, 1 | 5.6 | 10.4 | 5.8; seeds 2, 4, 5 and 6: 5.9, 5.9, 6.0, 7.6 | 6.5 |
| `storm`, 1 and 2 | 11.9, 14.6 | 96 | 16.2, 17.3 | 18.0 |
| `field`, 1 and 2 | 8.8, 9.4 | | 7.1, 7.9 | 10.4 |
| Energy on `dawn` relative to unicast, 1 | 1.20 | 1.36 | 1.17; seed 4: 1.18 | 1.3 |
| Unicast `dawn`, 1 | 53.16 | 53.16 | 53.16 | No slower |

Some of the final figures precede the last two changes of the table below, which concern only full gateways.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| The database leases each of a window's four frame counters, by group, for 15 minutes of *window* time. | The node's rank; or a term of ownership modulo 4 | Only intervals that cannot overlap exclude a repeated counter at any number of nodes, and they depend on no node's clock. The cost is one write for each group and rollout, and unicast for a node that takes over while the database is down. Leases by ranch would have needed a table, and their own rule for restores. |
| A message is a function of the assignments and the keys. A new owner builds the two likely member sets, and takes the one whose id the members report. | Storing each message | No write precedes a frame. A message that it cannot rebuild costs a restart, with unicast beside it. |
| A message names only members whose body is equal, and is withdrawn once one of them awaits other content. | Naming every member that has the version | Another member's form of a move can lack the handover that this one needs. |
| The fragment index follows the round, and both windows of a round carry the same one. | A new index for each frame | A member takes one frame a round. Starting at 0 also gives it the body first, so that its own tag can finish it. |
| A restore retires all groups. | Keeping them | Indices and leases can have been given out since the backup. |
| A group's key is replaced when a member gets a new key, or when one has left and the others report forgeries. | A flag "stolen" on a retirement | It needs nobody to say so, and a thief who sends nothing costs no set-ups. That thief can still read the group's fences. |
| Each group's row lists the session periods that the network server has, and the next is created four hours ahead. | Creating it at the first frame | The Things Stack limits creations, and all groups would ask at dawn. |

## What each change gained

Each row is measured against the state just before it.

| Change | Before | After | Remark |
|---|---|---|---|
| Groups of up to 128 instead of 32 | `dawn` 9.6, 6.8; release 10.4 | 6.3, 6.5; 6.9 | Four groups of a herd, with twice the frames, exceeded six frames a minute. |
| A limit of 64 instead of 128 | `dawn` 6.7, 6.8; release 5.9, 5.7 | 6.7, 6.8; 5.8, 5.9 | Equal, so the smaller one stays. Unicast reaches only about six members of a burst, so leaving, regrouping and every fallback take longer in large groups. |
| Burst slots that hold a receipt | `storm` 96 | 27 | A whole report took 987 ms of an 880 ms slot. On three channels, every receipt hit the next one. |
| Free slots for collars that were not heard yet; a gateway is paused only after a minute of refusals | `storm` 27 | 20.1 | Not separated. A cell of 759 collars had 55 groups, half of them under 10 members. |
| Further prompts in place of a new message for an unheard member; one acknowledgement | `storm` 20.1 | 18.1 | |
| No prompts at SF11 and SF12 | `storm` 18.1, 18.6 | 15.6, 17.6 | Prompting only if under a fifth of the receipts were lost gave 16.3 and 18.2. |
| The fastest data rate with 12 dB of margin | 0.283 mAh a day | 0.263 | An empty window takes 44 ms at SF7, and 56 at SF9. The shorter idle report without a fence then gave 0.244. |
| A tolerance of 22 ms instead of 20 | `dawn`, seed 3: 6.7; last collar 10.1 | 6.2; 6.7 | It costs 0.5% of the energy. |
| Polling bursts of neighbouring groups kept apart | Release 8.2 | 5.8 | Two overlapping bursts step through the channels together, so they collide in every slot or in none. |
| No unicast through a slot that groups have reserved | Other herds beside four thieves 13.6; the thieves' herds 18.3; a fleet with some collars without groups 13.2 | 6.8; 11.4; 10.3 | The backend expected the server to skip that gateway. The server knew of no reservation, and then refused the group's frames. |
| A reserved slot is not counted again | Release, seed 4: 10.5 | 5.9 | The count has a margin of a second, so releasing a slot and asking for it again could fail. |

A request for a collar's state had a pause that doubled up to an hour. In `storm`, the long answers are mostly lost, and single collars had no fence after 100
minutes. Without the pause while a fence waits, the last one takes 55.

## What failed

- **Only 11-byte reports in slow bursts**, to keep the shorter slots: `storm` took 40. The cause was not traced.
- **Reserving ahead for single late members** gained nothing beside thieves (13.6 before and after), and cost a mixed fleet 1.6 minutes.
- **Keeping reservations after misses** gained nothing by itself either. Both were wrong guesses about the refusals that the reserved-slot rule explains. The second stays,
  because a full gateway has no capacity for unicast either.
- **A third window** looked necessary, because 0.7% of the members missed both. They missed both for one reason: a clock error of 20 ms plus drift. It would have cost 5% of the energy.
- **Test frames in every round** failed for collars that were not listening, and excluded a healthy gateway in the forecast. They are now sent only in idle rounds.
- **The first runs blamed the gateways.** The in-process server kept one device for all session periods, and refused the counter that starts again.

## What stands in the way

- **`storm`** is limited by the uplink channels. A cell's idle bursts take 370 to 455 s of a cycle of 300 s, and each transfer adds four more. Its slowest 1% are lost receipts, and
  collars that were heard too rarely to be set up.
- **A release on one gateway with over 200 collars** can lack a slot for a group's first frame, as in seed 6.
- **Regrouping is by unicast**, at about four members for each burst and gateway. The protocol allows one signed command for a whole group, which the backend does not send yet.
- **Gateways without GPS time** still serve only unicast: 42 minutes with seed 18 of `benchmarks.hard_scenarios`.
- **Crowded gateways** (seed 10) take 44 minutes, because an eighth of the collars have no group after two hours of set-ups.
- **Weak links** (seed 6) take 57, mostly through lost frames, and the last collar 153. By unicast the same workload takes 102, and its last collar 629.
