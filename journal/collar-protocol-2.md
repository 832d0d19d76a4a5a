# What each capability of protocol 2 gains

Scheduling was within 1.2x of its limit on dawn. A 20-paddock rotation gained nothing from four remembered fences, storm lost
43% of its uplinks, and every move left its animals unfenced for about 25 minutes. Only the collar could change that.

## Each capability by itself

In process, seed 201, one run each. `season` and `week` are reduced to 140 collars, one gateway and 10 paddocks; storm to a
third and dawn to a tenth. A row's collars announce only that capability. Blank cells were not run.

| Collars | season p99, min | season downlinks | week downlinks | Unfenced per move, min | storm p99, min | dawn p99, min |
|---|---|---|---|---|---|---|
| Protocol 1 | 56.9 | 2.11 | 2.27 | 26 | 81.5 | 45.4 |
| Protocol 2, no capability | | | | | 78.1 | |
| Library of 80 | 30.6 | 1.04 | 1.05 | 23 | | |
| Plan of 24 | | | 2.13 | | | |
| Handover | 56.1 | 2.12 | | 0 | | |
| Slots | | | | | 62.7 | |
| Short reports | | | | | 74.7 | |
| Timed hints | | | | | 74.5 | 45.2 |
| 242-byte downlinks | | | | | | 21.8 |
| All, with 51 bytes | 31.1 | 1.04 | 0.15 | 0 | 60.8 | 44.1 |
| Baseline, protocol 1 | 128.0 | 5.28 | | 25 | 193.0 | 125.0 |
| Baseline, all with 51 bytes | 129.0 | 5.29 | | 0 | 157.1 | 124.3 |
| Baseline, all with 242 bytes | | | | | | 53.3 |

Downlinks are per confirmation. A stored plan saves them only with the library: a known paddock is then 23 bits of a move
list, and a new one two fragments. With no capability, the difference in storm is near the noise of one run.
The baseline gains from slots, handovers and larger frames. It uses no library, by definition.

## At full size

`season` ran twice on a real cluster with seeds 401 to 403, before and after some unrelated fixes of the reconciler. The gains over protocol 1
were 1.92x, 1.92x and 2.34x, and then 1.94x, 1.84x and 2.12x. A p99 moves by up to 5% between such runs, so the median meets its target of 1.9x by less than the noise.

## Flash and battery

These are computed from sizes and counted in the simulator. No hardware was measured.

| Capability | Flash | Energy |
|---|---|---|
| Library | 80 × 266 B = 20.8 KiB, from 2.1 | A known paddock takes half the received frames |
| Stored plan | 24 × 279 B = 6.5 KiB, from 0.3 | With 7 moves stored, 7% more transmit time than with none |
| Handover | 8 × 268 B = 2.1 KiB | 23 more GPS fixes per move than the simulator's one per report |
| Short reports | None | 17.2 s of transmission a day at SF7 and 224 s at SF11; protocol 1 has 19.2 and 261. Without them, 20.7 and 261. |
| Slots | None | A timer that GPS keeps within 20 ms |
| Timed hints, larger downlinks | None | 2 more bytes per fragment; a 242-byte receive buffer |

## Choices

**Slot length.** Full storm, seeds 201 and 202, with the release's scheduler. Poor clocks are 100 ms of error and 10% without time.

| Slot at SF11, ms | Uplinks heard | p99, min | With poor clocks |
|---|---|---|---|
| None | 62% | 73.3, 73.9 | |
| 800 | 72% | 64.0, 63.9 | 69.6, 71.0 |
| 840 | 76% | 65.1, 64.5 | 67.6, 68.3 |
| 880 | 77% | 63.8, 63.3 | 66.5, 65.0 |
| 930 | 77% | 64.0, 64.8 | |

880 ms holds a 14-byte report with 57 ms to spare. The reports of a rollout were packed to fit those 14 bytes, which is why
versions below 8,192 have a shorter form. Above that, a tagged report with an absolute position has 15 bytes and overruns its slot by 25 ms,
as a full report does. The other spreading factors' lengths were chosen by airtime, not by runs.

**Twelve tagged reports after a change.** A short report confirms nothing, so a lost acknowledgement would otherwise cost 30 minutes
or a downlink. A tagged report takes the same slot.

**What a move list replaces.** The first design named the last stored version to keep. The plan model already guarantees that a version replaces
exactly those at its time or later, so the field was dropped. A restore breaks that guarantee, because it can lose a move that a collar
holds. Such a collar first gets a fence body, which replaces everything.

**One checksum per list, one receipt per move.** A checksum and a full fingerprint per move would fit 4 moves in 51 bytes instead of 11. One aggregate
receipt would be shorter too, but a proof would then show tags that no collar had sent.

**The margin is measured from the land that closes.** Measured from every edge of the new fence, it could never be reached in a narrow strip.

## What went wrong

- The backend took "below the confirmed version, with a later move stored" as proof of a storage loss. With a stored plan, every delayed
  report looks like that. In `week`, 6% of collars were flagged and had their plans reissued. The checker saw no violation; a ratio of punctual
  moves of 0.97 gave it away. The proof now needs a move that the collar cannot have held before. A run with 110 collars
  then had a ratio of 1; the full-size runs were not repeated.
- A handover that names its fence adds 6 bytes, and gave a redrawn 32-corner fence a third fragment. It is now omitted for a collar
  that missed that fence. Otherwise it adds 12 bits, which still costs the few fences within 2 bytes of a fragment boundary one more.
- The checker first required a handover to keep all earlier fences open. A history does not record their closing, so every second move failed.
- Storm stayed about a minute above its target of 62. Over seeds 201 to 203, acknowledgements at doubling intervals gave 61.4, 61.3 and 62.7 min against
  62.1, 61.8 and 61.8, and the p99 until a collar *enforced* the fence was already 60.9. Their bit now carries the [low-power hint](low-power-hint.md).
- One failed checksum and one lost downlink flagged a healthy collar as `key_mismatch`, because its unchanged report counted as a second failure. The first
  failure came from a new owner that encoded a half-received handover differently. That can still happen, and costs one repeated transfer.
- With 5 m of GPS error, 0.3% of walks got a stimulus. [handover-stimuli.md](handover-stimuli.md) has the causes and the rule that removed them.
