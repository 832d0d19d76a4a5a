# Escapes that were hidden, merged or ended late

**Found by** the property test `tests/reconciler/test_escape_order.py`, and by the independent promise check of release 0.3.0.

Traces of the ten unsafe runs among 5,000 showed three causes.

| Cause | Fix |
|---|---|
| A restore had lost a counter reset, so an old inside report had the highest counter, and ended a live escape. | The order records how far the counter can have risen in the lost period. Up to there, a return needs a challenge. |
| After a reset and a clock step, a live escape filled a gap in the log. | A report that continues an unordered one is never taken for old. |
| After a clock step, the real return was elsewhere in the log, and a later end was stated as certain. | An end after both a gap and a step is uncertain. The promise check's proof that covered a return has no record, and may have had this cause. |

An escape after a restore had no event, because the replay of a lost one looked live and absorbed it. For a collar's first 9 minutes after a restore, only consecutive counters now continue an escape.
A report with an estimated time, or one that follows a possible replay, must also continue its counters.

Two things delayed returns needlessly. A gap within an escape left an escaped report without a successor, and the first inside report after a long gap got no challenge.

Seed 20000121 of the model-based test had two events for one escape. The clock stepped back just before a delayed escaped report, which then fitted nowhere. It now stays in the gap
that its counter fills, if its timestamp agrees with the next report's. It remains ambiguous, so the return needs a challenge. The table below predates this change.

The rules and their limits are now in `domain/report_order.py`.

| Runs of 5,000 with all faults | Hidden | Wrong and certain | Merged, uncertain | One more event |
|---|---|---|---|---|
| Before | 7 | 3 | 592 | 2,796 |
| Any escaped report as a successor over 32 counters; no lost period without a stored contact | 3 | 0 | 281 | 3,251 |
| Final | 0 | 0 | 355 | 3,145 |
| Final, on the fresh seeds 100,000 to 104,999 | 1 | 1 | 377 | 3,190 |

Requiring continued counters after every ambiguous report, as in the second row, raised a further event in 38 of 1,000 runs with only rejoins, so it was narrowed.

**Cost.** After a restore without the former database, returns show one report later, for 30 times the lost period. More undecidable cases raise a further event.

**What remains** has expected failures in `tests/storage/test_report_order.py` and in the property test.

- The two unsafe runs among the fresh seeds, 100085 and 102235.
- A late return. An escaped report and then an inside report of an unknown session are a rejoin and a return, or a replay during the escape. The alarm stays until the collar answers.
- A further event. Escaped reports 1 and 3 around a crash leave the same database whether report 2 was a lost escape or an accepted return. The farmer is told again.
- A merge. Misplaced reports can still join another escape. The animal is shown as escaped, and the proof is uncertain. Not all of these are undecidable.
