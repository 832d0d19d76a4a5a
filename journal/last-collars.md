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
