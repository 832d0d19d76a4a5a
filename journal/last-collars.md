# The last collars of a herd

## Problem

A farmer opens the gate when the whole herd is ready. The last collar of `storm` took 42 to 172 minutes, where release 0.4.2 took 20. That of `field` took up to 35, against
a target of 25. With thieves, one herd in ten confirmed later than by unicast.

We printed every uplink of the slowest collars, with each frame that was sent to them, its gateway and why it was lost. That showed five defects which no total had shown.
Unless stated, figures are minutes, from runs in process with even seeds. *Late* counts the collars over 10 minutes. Each variant of the backend started from a
saved state after the warm-up, which made a run three times as cheap. A change without effect moves *late* by about a fifth, and the last collar by a factor of two or more.

| Defect | Effect |
|---|---|
| Only unicast recorded which gateways are neighbours. | The check for interference passed every group frame. In `storm`, windows lie on a grid of 840 ms, so two groups that collided in one window collided in both. |
| A repeated set-up changed no field that has the label. | If three small reports were lost, the backend repeated the set-up at each report, for up to 100 minutes. |
| Only three reports after a boot had the capabilities. | A rarely heard collar needed a request, and so three or four heard uplinks before its set-up. |
| A late webhook counted as a sign of life of its gateways. | Groups reserved their first frames on a dead gateway for three cycles, while unicast filled the live one. |
| A prompt's repetitions used up the three receipts of the idle reports. | The next idle report was heard, but had no receipt. |

## Full channels

Rows are for the largest cells of `storm`, each against the row that it names or the one before.

| Change | Collars | Late | p99 | Kept |
|---|---|---|---|---|
| As it was, seed 2 | 2,337 | 136 | 14.3 | |
| A prompt at the next idle burst, with one repetition | | 88 | 13.6 | |
| Two prompts with two repetitions; one with four | | 54; 61 | 12.8; 11.9 | Two with four |
| Prompts already in the receipt's own round, with one repetition; with two | | 127; 174 | 13.9; 15.7 | No |
| From two prompts: an unheard member keeps 90% of its weight, not 70% | | 62, but lost frames 25 to 10 | 10.8 | 95% |
| From two prompts: idle reports at low priority; only late, at full power | | 43; 58 | 12.3; 11.9 | No: a real SF11 link has no 10 dB to spare. |
| Window spacings that differ, seeds 2 and 4 | 7,214 | 281 | 11.6, 12.8 | Yes; not measured alone |
| Neighbours are known | | 238 | 11.2, 12.9 | Yes |
| With the collars' new rules, on other cells | 6,468 | 218 | 11.1, 12.0 | |
| From that: own-round prompts only for edits older than 300 s | | 312 | 12.1, 13.8 | No |
| From that: idle prompts reserve their slot, and count 300 s | | 130 | 10.9, 11.3 | Yes |
| A gateway's last two slots cost a repetition 200 s | 5,489 | 159 to 120 | 10.6, 11.2 | Yes |

**Wrong guess.** The earlier conclusion was that gateways have no slots for prompts. That holds only at the peak. One cycle later the backend was sending a frame to those members anyway,
with data that they did not need.

Of one cell's 1,158 collars, these were no known members after two hours:

| Rule | Left out |
|---|---|
| As it was | 31 |
| Each membership command repeats the label | 21 |
| And the request for the capabilities asks for 4 or 8 quick reports | 15 to 19; not kept |
| Instead, 10 reports after a boot have the capabilities | 8 |
| **24 reports, until a membership command** | **3** |
| And collars outside groups use the compact slots | 8; not kept |

## Lossy links

A member that misses its first fragment in every window loses 300 s. An earlier trial of four windows gained nothing, because the slowest collars had no group then.

| Windows | `field`, 3,218 collars: late; last | Seed 3030: late; p99 | Radio energy on a small `dawn`, relative to unicast |
|---|---|---|---|
| 2 | 19; 28 | 13; 9.9 | 1.24 |
| 3 | 1; 14 | 3; 7.1 | 1.33 |
| 4 | 0; 7 | 2; 6.8 | 1.40 |
| **2 to 4, by the ranch's loss** | 2; 20 | 4; 6.7 | 1.27 |

The target of 1.3 rules out a fixed count. Each set-up has its own count, so the format is unchanged. But the first set-ups precede the evidence: after 10 minutes the survey
showed 6% to 11% of loss on `dawn`, whose set-ups deafen its gateways, and 8% to 10% on `field`. Only the runs of losses separate them, after 15 to 20 minutes. So the owner repeats the early
set-ups on lossy links. A new owner does not know who had few windows, and repeats none. A count in the test frame would reach all members at once, but no report would confirm it.

Each miss had also halved the value of a frame, so an idle gateway stopped trying after three cycles. The factor is now 0.85, and an idle member gets unicast after one miss.
With four repetitions for each prompt, that factor took the p99 of seed 3012 from 34 to 28, and made no difference to two other seeds.

## Stolen collars

These are 20 attacked herds of three small `dawn`s with eight thieves each. Figures are means over the herds.

| Design | Mean | p90 | Last | Later than by unicast |
|---|---|---|---|---|
| As it was | 7.6 | 14.3 | 19.1 | 1 |
| Unicast at once for an attacked group, and no reservations | 7.2 | 13.9 | 17.5 | 2 |
| And no group frames | 7.3 | 14.0 | 19.1 | 3 |
| And members leave their bursts after a failed message | 7.4 | 14.3 | 21.3 | 3 |
| Unicast at once; members keep their slot, but in a round of their own | 6.6 | 11.9 | 17.1 | 1 |
| **The same, also once the credit is spent; frames count 15%** | **6.6** | **11.3** | 17.2 | 1 |

**Wrong guess.** We expected group frames to be a waste beside a thief. The few that pass serve many members, and dropping them costs two minutes.

## Set-ups during a rollout

One gateway has 900 or 1,250 collars, and about 650 of them have joined after two hours.

| Design | p99 with 900 | With 1,250 |
|---|---|---|
| Unicast for the rest | 99 | 230 |
| One group after another is set up, and served as it joins | 108 to 124 | 254 |
| **All groups are set up, and their new members wait for each other** | **70** | **149** |

One group has only about 30 members left, whose reports spread over the cycle. So ten joined in each cycle, and cost 13 group frames.

## Collars without groups

The further frames first made these workloads slower. The price on a gateway's last two slots restored them: on four seeds, 476 late collars became 372, and 235 once dead gateways
were recognized, against 329 before this work. Four other seeds are 2% slower than before. Three or four slots, and twice the weight of unicast's waiting, changed nothing.

## Seeds that were not used for tuning

These are the 27 generated workloads of [the earlier comparison](sharing-a-full-gateway.md#seeds-that-were-not-used-for-tuning), in process. The dead gateways may differ from those runs.

| Kind | 0.4.2 | Before | Now |
|---|---|---|---|
| Missing GPS | 6.2, 30.0 | 6.2, 6.4 | 6.9, 6.5 |
| Crowded gateways | 137, 93 | 10.0, 6.8 | 9.8, 6.9 |
| Regrouped herds | 8.6, 5.8 | 6.9, 6.5 | 6.6, 9.6 |
| Collars without groups | 14.8, 13.7 | **14.5, 13.4** | **17.8, 11.3** |
| Unreliable server | 8.7, 7.8 | **10.4**, 9.5 | 7.8, 8.1 |
| Busy consumer | 5.8, 7.9 | 6.2, 6.3 | 6.7, 6.7 |
| Weak links | 20.5, 29.8 | **15.5, 11.2** | 8.6, 8.6 |
| Uneven ranches | 8.5, 49.6 | 6.6, 7.2 | 6.2, 6.8 |
| Release with two dead gateways | 12.8, 12.2 | **11.3, 11.6** | **13.5, 13.1** |
| Nine mixtures | 6.8 to 58 | 6.6 to **45** | 6.4 to **24** |
| Geometric mean; that for whole herds | 16.3; 28.0 | 10.2; 17.3 | 9.5; 17.3 |

Weak links gained, the two releases lost, and whole herds gained nothing on average. [Performance](../docs/performance.md#signed-groups) has the runs on a cluster.

The first of those, `field` with seed 911, had a p99 of 8.5, because one ranch had left its groups after half an hour. A test frame that found no slot in the first two windows
used a third, which most members did not open, and so counted as missed. Tests now use only the first two. The run then took 6.8, but one run does not prove that this was that ranch's cause.

`cuesta forecast` runs the same scheduler. For five ranches of a small `dawn` with seed 921, in process, it predicted a p99 of 5.6 to 7.0 minutes, each within 21% of the result.
For one cell of `storm` it did not finish within 150 s on a busy machine, either before or after this work. The estimates of releases had seemed poor, at 59% to 65% within 25%. The report
had compared the estimate for a whole release with each of its herds. For whole releases, that share is 100% with 6,000 collars.

## What stands in the way

- **The p99 of `storm`.** 99% of the collars enforce their fence within 8.1 to 9.2 minutes, and the rest of the time is the receipt. A member whose first burst is late, and whose first two receipts
  collide, is prompted only after 10 minutes. Every earlier prompt made the result worse.
- **The last collar of `storm`.** In the traced runs it had no group. Outside the bursts, the weakest collars are heard in a tenth of their reports, and joining takes two of those. One such collar took
  from 42 to 239 minutes in variants of one run. With shared keys, short reports had the capabilities, and bursts used the same slots as other collars.
- **Attacked herds.** A thief jams its group, so a herd is as slow as unicast when the group is most of it, and two runs of one herd differ by many minutes. The two runs of seed 913 with thieves
  each had two or three later herds. One took 35 minutes in the first run, and under 13 in process. Members that a thief only jams see no failed message, and do not disperse.
- **Collars that cannot join a group** get one try in each cycle, through the gateway that the server chooses. Three misses are 15 minutes. The lower bound lets a scheduler choose the gateway.
- **Energy without GPS** behind The Things Stack stays at 1.6 times unicast's. [No narrower window](gateways-without-gps.md#options) kept the p99 under 10 minutes.
- **A warm-up of 30 minutes** leaves 6% to 17% of the collars to unicast. In process, three seeds went from 7.2 to 9.4 minutes before this work to 8.6 to 11.6 after it. The cause was not found.
