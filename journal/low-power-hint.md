# The low-power hint

## Problem

`storm` stayed near 62 min under every order of collars. Its gateways are full for about 50 minutes. The remaining ten go to collars whose uplinks
rarely reach a gateway with a free slot. By then nine tenths of the frames that they collide with come from collars that have finished.

## Options

p99 in minutes over 8 seeds, in the [surrogate](scheduling-by-cell.md), each against 60.5 to 61.0 without it:

| Option | p99 | Outcome |
|---|---|---|
| The best of a search over about 40 constants, for `storm` alone | 59.9 | Worse on the other scenarios |
| All first fragments early, and the second ones by appointment up to 15 minutes later | 62.7 | Not built |
| Slots of 850 ms, so that an RX2 frame blocks one uplink slot and not two | 59.6 | Not built. It suits one RX1 delay, and a full report would overrun into the next slot, which the surrogate ignores. |
| For comparison: finished collars are silent | 53.8 | A position must go out every 300 s. |
| Finished collars use 6, 10 or 14 dB less power for 12 reports | 58.0, 56.8, 56.5 | 10 dB was chosen. |
| 14 dB, for as long as the backlog is expected to last | 56.7 | It needs two more bits and gains nothing. |

The stronger of two frames survives if it leads by 6 dB. At SF11 these links have about 35 dB to spare. LoRaWAN's TXPower is a maximum, so
a collar may use less. The bit replaces acknowledgements at doubling intervals, which the scheduler never used.

## Gain and cost

In process, two `storm` ranches, 8 seeds, with the hint given to every collar that had 24 dB of margin:

| | Full power | Lowered |
|---|---|---|
| p99; maximum, min | 62.4; 78.3 | 58.1; 66.4 |
| Uplinks heard: all; those under the hint; the others | 73%; 78%; 71% | 70%; 61%; 74% |
| p99 with half of the herds edited | 41.3 | 39.4 |
| p99 with 30% of the herds redrawn after 25 min | 65.6 | 60.7 |
| p99 of an urgent edit after 40 min: one herd; all herds | 34.3; 51.1 | 36.1; 48.1 |
| The same for one herd, with half of the herds edited | 22.0 | 27.1 |

So the hint takes receptions from animals that have their fence and gives them to those that lack it. In a smaller rush that gains 2 minutes
and can cost an urgent edit 5. Requiring a backlog of 10 or 20 minutes changed `storm` from 58.3 to 58.2 and 58.9 over 16 seeds, and the last row
to 27.9 and 25.0, against 23.1 without the hint. The threshold is 15 minutes. Requiring 34 dB of margin cost 0.2 min. It is 30, so that an animal
can walk to five times its distance from the gateway.

The hint costs no battery: up to 11 reports use a tenth of the radiated power, and a confirmation takes 10.9 uplinks instead of 11.3.
