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

## The second attempt: a cost for each explanation

Those patches had made further events more common, and two fresh runs were still unsafe. Each special case for one fault misplaced the reports of
another: a delayed report from before a reset "fitted nowhere", went to the end of the log, and divided the escape there.

`domain/report_placement.py` replaces them. For each gap in the log it adds up the faults that the report needs to be there, and takes the cheapest.
The costs are first guesses, and were not fitted. Safety does not rest on them, because an ambiguous escaped report still needs a proven successor.
Two kinds of evidence are new. Timestamps of equal age show a wrong clock and no delay. A collar reports at least every 6 minutes, so the
counters that it needed since a crash or a restore cannot be those of a forgotten return.

| Runs with all faults | Hidden | Wrong and certain | Merged, uncertain | Without an event of its own | One more event |
|---|---|---|---|---|---|
| Before, 5,000 from seed 100,000 | 1 | 1 | 7.5% | 7 of 300 others | 64% |
| First version, the same seeds; it also had one wrong final state | 1 | 1 | 9.5% | 0.7% | 44% |
| Second version, 4,000 from 200,000 | 0 | 0 | 7.3% | 1.2% | 43% |
| Third version, with the database's window, 4,000 from 0 | 1 | 0 | 6.9% | 1.2% | 46% |
| Final, 20,000 fresh ones from 300,000 | 0 | 2 | 7.1% | 0.7% | 46% |
| Final, 5,000 fresh ones from 400,000 | 1 | 0 | 7.3% | 0.9% | 45% |

With counter resets alone, a further event fell from 64 of 300 runs to 1 of 400. With restores alone, it only fell from 27% to 22%.

Wrong guesses:

- Letting counters alone place a report was far worse (41 merges in 300 runs, and 6 wrong final states). After two resets every counter fits
  somewhere, and each misplaced report attracted its successors. A time now needs a known clock offset, or near counters on both sides.
- Letting any report continue an escape whose last report was live raised merges from 4.6% to 9.5% of the runs.
- The property test gave the log all reports, while the database loads only the last hour. With that window it found
  [a further bug](bugs/repeated-report-ended-escape.md), and it now always uses it.

## What remains

`tests/storage/test_undecidable_order.py` has two histories for each kind, and checks that the answer is safe for both.

| Kind | The histories | The answer |
|---|---|---|
| A late return | An inside report after a rejoin, a reset or a restore is live, or a replay. | The alarm stays until the collar answers a challenge. |
| A late end | The animal returned at the first such report, or at the answer. | The later end, with `is_uncertain` |
| A further event | A counter between two escaped reports was lost on the radio, or was a return that a crash or a restore lost. | Two events |
| A further event | An escaped report with a low counter is from a reset, or is the replay of a report that a restore lost. | An event and the alarm |
| A merge | The same report, during an escape | One escape, with `is_uncertain`. The lost one had its event before the restore. |

Three more pairs of histories have tests beside those of their subject:

| Test file | The histories | The answer |
|---|---|---|
| `test_report_order.py` | An unfenced animal entered its fence and the counter was reset, or two old inside reports were replayed. | It stays unfenced until the third report, which takes 10 minutes. |
| `test_reports_and_wearers.py` | A reused collar in a herd without a fence was carried out of its former fence, or its new animal broke out. | The alarm, with `is_uncertain` |
| `test_wrong_session_key.py` | The first payload under a wrong key decodes, or a collar really has a low battery and a wrong fix. | The low battery counts, and the position stays. |

Two kinds have no answer that is safe for both and still exact without faults. If a replay or a reset continues the counters of an escape, the
webhooks are those of one ordinary escape, which has one event; the animal is shown as escaped. And if a reset and a clock step together fill a gap
in the log, the webhook is that of an ordinary delay; the event has `has_returned`, and the collar's next report raises the alarm.
The estimate can also simply be wrong where several faults meet. Two such merges remain as expected failures of the property test.

`python -m tests.reconciler.escape_search` repeats the search.

## The three unsafe runs among the 25,000

| Seeds | Cause | Fix | Cost |
|---|---|---|---|
| 403347 | A delayed uplink from before a reset had the highest counter. A crash lost its contact, and its replay then ended an escape. | An accepted uplink that skips counters while its timestamp steps back is committed before its webhook succeeds. | One batched commit for each such uplink |
| 307976, 309946 | A delayed return arrived after the backup, and the restore lost it. Only escapes in progress were marked. | A restore makes each escape of the backup's last hour uncertain if its log lacks a frame counter. Both parts of a divided escape keep the mark. | Some exact escapes of that hour are uncertain. |

Limiting the counter gap by the elapsed time was rejected for 403347: the same replay a minute later passes that check.
`tests/storage/test_report_order.py` has both cases on PostgreSQL.

## Replays of a lost escape

A search of 20,000 runs from seed 500,000 then hid nothing, but stated three wrong ends as certain. Each was the restamped replay of an escape that a restore had
lost. In most runs where a live escape had no event, such a replay had absorbed it.

- An escaped report starts a new escape if its counter continues an earlier inside report better than a burst of old or ambiguous reports in between.
- An escape is uncertain if it starts with an old report that contradicts its predecessor, or if a counter is missing after a report that can be a lost one.

In 2,000 runs from seed 600,000, escapes without any event fell from 14 to 6. Runs with a further event rose from about 45% to 48%. Accepting any near counter
as the continuation divided escapes in 8 of 500 runs with resets alone, instead of 1, so it must be the next counter, within one report interval.

The model-based test's seeds 31000155, 31000259 and 31000270 have two events for one escape. In each, an uplink was lost or the collar rejoined within minutes of a restore
without the uplink order. Those are the last two cases of `test_undecidable_order.py`. A challenge for such an escaped report did not help in 31000155, and was not kept.

Seed 802018, one of 5,000 further runs, hid an escape for one report. After a reset and a clock step, live reports filled a gap that a restore had left, and
looked like a backlog. An escaped report that follows an old one with an equal age now stays ambiguous, so the alarm lasts until a challenge is answered.

Of the next 5,000, seed 901189 hid an escape until the next report. A crash erased an ordinary uplink, the counter was reset, and
the replay came three counters after an escaped report. A real return after two lost uplinks has the same webhooks. Only a challenge before every return
that follows a gap would be safe for both, and that would show those ordinary returns one report late.

## Certain only on positive evidence

After these fixes, 4 of 20,000 runs from seed 700,000 were unsafe. Each fix had removed its own case, but the rate had not measurably fallen, because an escape
counted as certain unless some rule found a reason for doubt. That default is now reversed: each report of a certain escape needs `has_certain_order`, and each
step `is_certain_successor`. No wrong end was then certain in 200,000 runs from seed 1,000,000.

| Faults besides loss, delay and duplicates | Uncertain escapes in 200 runs, before | After |
|---|---|---|
| None | 20.9% | 20.9% |
| Takeovers and crashes | 18.6% | 20.3% |
| Restores | 48.9% | 62.8% |

With loss alone, 0.2% are uncertain, before and after. Requiring every counter of an escape was rejected, because one lost uplink would then make it uncertain.
After a restore without the uplink order, escapes are uncertain until the collar names a newer version, or its counter has passed the lost period's.

That search still hid 4 escapes, and searches at higher fault rates hid two more. In each, a new owner lacked an accepted uplink, the counter was reset, and the
uplink's replay ended an escape.

- If a new owner first hears a rejoin or a reset, a return needs a challenge for the next 32 counters. This includes a clean restart of the node. An escape that ends within
  those counters is uncertain. Its return shows one report late, or four reports late with 11-byte reports, which carry the answer and the containment in turn.
- If a collar with a fence has no stored order, its first report is committed before its webhook succeeds.

A challenge for every return after a gap was rejected: a webhook that fails in a takeover leaves a gap too, and the promise check requires that return at once.
One remaining case is a reset of which no uplink arrives until it has passed the stored counter. Its two histories are in
`test_an_invisible_counter_reset_hides_an_escape_only_until_its_next_report`. Only a challenge before every return would be safe for both.

Of 100,000 runs from seed 2,000,000, none then had a wrong certain end, and 2004374 and 2070971 hid an escape. In both, the counter was reset while the
network server's clock stepped back by 600 s. The escaped report thus had a lower counter and an earlier timestamp than the latest inside one, as a delayed
webhook has. The escape is not shown until a later report. Showing every such report as a present escape until a challenge is answered would be safe, but
was not tried: each delayed webhook of an ended escape would then show the animal as escaped. Both seeds are expected failures in `test_escape_order.py`.

## Further events after a restore

The model-based test raised two events for one escape in about 1 of 70 sequences with frequent restores.

| Seeds | Cause | Result |
|---|---|---|
| 41190075, 52000234 | An active or stored version from after the restore showed that the report was live. | Fixed: the owner knows the restore's version floor. |
| 55000232, 55000404 | Small reports without a containment had the missing counters. | Fixed: each report records how many counters before it were accepted. |
| 31000155, 31000259, 31000270, 55000139 | An uplink was lost, or the collar rejoined, after a report that can be a replay. | Undecidable. The model accepts one uncertain escape for each such gap. |
| 55000004 | The collar lost its storage, and the animal entered the reissued fence unreported. | Both events are right, and the model was corrected. |

The undecidable case is decided only from the reports. A downlink that the collar has provably received since could sometimes show that they were live, which is an expected failure in `test_report_order.py`.

Seed 58000270, in which replays during a backward clock step divided an escape, has [its own account](bugs/report-placed-before-its-predecessor.md).
