# Escapes in any order, and proofs that state uncertainty

## Problem

In release 0.2.0 an escape was a flag of the collar's latest contact, so uplink order decided whether it counted. Under faults, 4 of 152
escapes were lost because their webhook came after the next uplink. Three replayed uplinks hid a live escape for 9 minutes, and a longer
replay ended one. A proof had only receipts, and 54 of 1,432 omitted the fence that the collar really enforced.

## Escapes

Only the last option was built.

| Option | Assessment |
|---|---|
| Exempt escapes from the 9 minutes after a counter reset | A replayed escape then raises a false event, and a late one is still lost. |
| Store every report, and derive the escapes | It is exact, but an idle report would cost a row: 17 million a day for 60,000 collars. |
| Store a digest of every escaped report, and the inside reports next to them | An idle report costs no row. The digest makes a replay harmless for as long as history is kept. |

Two escaped reports belong to one escape if the same inside report ends both. The first wrong guess was that the collar's latest inside
report is enough to separate them. A test over all orders of three late reports merged two escapes that were both late, because the report
between them had not been stored. The owner now keeps one bit for each of the last 60 frame counters.

The replay of an old session hid the live one because the order forgot the live session's highest counter. It now keeps that counter for
16 sessions, and a counter above it cannot be a replay.

The rules cost an idle uplink 5.5 to 7.2 µs of the reconciler's CPU time, measured with and without them at a load average of about 25, where
release 0.2.0 needed 17 to 23 µs in all. Its contact costs PostgreSQL 17.7 µs, up from 13.9 µs. A first version hashed each uplink with BLAKE2
and looked up the fence for each fix; a CRC-32 with the frame counter, and a comparison with the previous position first, replaced that.

Three limits remained. The [promise check](promise-check.md#release-030) later fixed them, and lists what is left:

- A counter reset without a rejoin looks exactly like a restamped replay. If the return coincides with the reset, the escape stays open,
  which is the safe error.
- If the only inside report between two escapes is lost or late, they count as one. The farmer has been told, and the animal is shown as outside.
- After a restore into an empty database, a duplicate with a new timestamp cannot be told from a live report. Only a challenge to every
  collar could, at one downlink each.

## Returns before a late escape

A late escape ended at the collar's latest report, and after a takeover at none, so it merged with the next escape. A late report
leaves a gap in the frame counters, so only an inside report after a gap can be its return. The uplink order, which is saved with
each contact, now keeps up to 8 of those for an hour, and they are stored when a late escape arrives. That adds no row and no query
to an idle report. The cost of the larger contact was not measured, and the promise check was not repeated.

A return that lasts only for the first reports after a counter reset stays undecidable. Two restamped replays of old inside reports,
followed by a reset during one escape, give the same uplinks, so a split could state a return that never happened. The proof's page
now says of all escapes that the animal may have returned earlier or in between, if reports were lost or their order is unknown.

## One log

By then a bitmap, the latest inside report, the possible returns and a case for stepped clocks each ordered some late reports, and the
stored escapes were split and ended in place. Seed 601101 of the model-based test still merged two escapes. Now the owner classifies each report
once, and a pure function derives all escapes from the stored reports. [The manual](../docs/reference/time.md#escapes) has the rules.

| Option | Assessment |
|---|---|
| Commit every inside report after a gap before its webhook succeeds | It is exact. But each lost or shed uplink then costs a row, so an overload would feed itself. |
| Hold that webhook until the next batch of contacts | It costs no row, but a tenth of the idle webhooks would wait for the database. |
| Number the sequences of frame counters, and order by sequence and counter | Two owners, or a restore, give one sequence different numbers. |
| Order by time, let counters correct late reports, and mark what a crash can have lost | Built. An idle report builds no record, except after a gap and once an hour. |

`tests/reconciler/test_escape_order.py` sends 40 reports through a reconciler and a log in memory, in about 15 ms. The animal crosses its fence
before 30% of the reports. Loss, delay, duplication and restamping each affect 15% of the reports, and every other fault has a probability of
4% at each, which is far above any real rate. These are the runs, of 1,000, in which the result differed from the truth. Every row
includes loss, delay and duplicates. The earlier design was not measured in this way.

| Further faults | One more event | Two escapes as one | An escape was not shown for a time | Another end, and no `is_uncertain` |
|---|---|---|---|---|
| Restamped replays | 1 | 0 | 0 | 0 |
| Rejoins | 4 | 0 | 0 | 1 |
| Takeovers | 18 | 0 | 0 | 0 |
| Crashes | 12 | 0 | 0 | 0 |
| Restores | 79 | 0 | 0 | 16 |
| Clock steps | 23 | 1 | 0 | 1 |
| Counter resets | 21 | At most 25 | 2 | 13 |
| All but resets and clock steps | At most 157 | 0 | 26 | 30 |
| All | At most 407 | At most 34 | 89 | 57 |

In every run, each escaped report was in an escape with an event, and the status was right once the faults had ended. Five of the six traced merges
after resets had two resets within a few reports. Those give the same uplinks as a replay during one escape, which must raise no event. The sixth
had a delayed report from before the reset. In 25 of the 26 runs in the eighth row, a restamped inside report ended the escape. One that a restore or
a crash has erased from the uplink order looks live. A challenge before every return would decide that, but a deaf collar's escape would then never end.

| Wrong guess | In fact |
|---|---|
| An uplink with the latest session and counter is a copy | After a reset it can be an escape, which was dropped. The payload is now compared too. |
| A misdated report belongs at the nearest time that fits | After a clock step of a day, that was next to another escape. The nearest counter is used. |
| An escape that is in progress in a backup continues after the restore | The restore can have lost a return, and the next escape then had no event. |
| The log in memory tests all of the logic | The query returned each new report a second time, which looked like a reset. Only a test with PostgreSQL showed it. |

## Proven successors

The unsafe errors above had three causes. An unknown session counted as live, an earlier timestamp alone made a report late, and
`is_uncertain` depended on only three reports of an escape. Now each escaped report needs a proven successor, wherever the log has put it.
That added about 130 lines, mostly to `domain/escapes.py`.

These are the runs, of 5,000, with each result. The first two columns are unsafe errors. The test now also checks a report that a restore lost and
a replay delivered again, and it gives each node the time of its takeover, so the counts are not comparable with those above.

| Further faults | An escape was not shown for a time | A merge or another end, and no `is_uncertain` | One more event | An uncertain merge | An old report as an uncertain end | Any `is_uncertain` |
|---|---|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 | 0 | 724 |
| Restamped replays | 0 | 0 | 4 | 0 | 0 | 2,221 |
| Rejoins | 0 | 0 | 1 | 0 | 0 | 3,132 |
| Takeovers | 0 | 0 | 39 | 0 | 0 | 796 |
| Crashes | 0 | 0 | 31 | 0 | 0 | 779 |
| Restores | 0 | 0 | 1,081 | 0 | 0 | 3,142 |
| Clock steps | 0 | 0 | 104 | 1 | 0 | 2,245 |
| Counter resets | 0 | 0 | 524 | 38 | 1 | 4,127 |
| All but resets and clock steps | 0 | 0 | 1,623 | 629 | 45 | 4,564 |
| All | 7 | 3 | 2,796 | 592 | 144 | 4,890 |

In the last four rows, 1, 5, 131 and 64 runs stored fewer escapes than their reports showed.

The unsafe runs of the last row were not traced. Two hidden escapes of an earlier search, whose causes remain, each have a second history with
the same webhooks up to that time:

- An escaped report with counter 11 precedes an inside report with counter 13. Either the animal has returned, or the counter was reset and
  the second report is a restamped replay that a restore has erased.
- An escaped report with counter 5 arrives after counter 8, and its timestamp fills a gap. Either it is late, or the counter was reset while
  the clock stepped back.

Only a challenge before every return avoids these. It would delay every return by a report, and was not built.

Seed 6375053 of the model-based test had two events for one escape, because pruning had deleted a report of an escape in progress, which was then
replayed. An escape now keeps its reports until it is pruned itself.

## Fences that a restore has lost

A proof for a time after a restore had no sign of that restore, although a collar can keep a lost fence for weeks. It now has
`unknown_fence` until the collar confirms a newer version. A report of a known version could end that period sooner, but it has no tag.

Four failures of the model-based test were attributed to restores. In seeds 406122 and 611106, the test delivered a lost downlink and read the status
before any further uplink. The other two had no restore, because the step is skipped without a backup. In seed 394109, one body took a collar through a
planned removal. In seed 613001, a proof lacked the release that a reused collar had received while it was retired, and now has it.

A later search found that a pending move lost its handover if the collar stored a lost one (seed 4376035), because only a fence body is certain to
replace that. Reissuing the due version would also return collars with a lost active fence to that of the backup. The collar now first gets a placeholder
that is never due, at the cost of one downlink. If its active fence was lost too, the handover is still omitted.

## Possible fences

A report of an old version could narrow the uncertain period, and so could a silent period, in which nothing can be delivered. Both were
rejected, because contacts have no tag and their latest batch can be lost. Only receipts rule a version out. A dead collar would then list
every version of a plan that is often reissued, so a move that was reissued unchanged is listed once.

## Long proofs

`python -m benchmarks.long_proofs` requests 20 year-long pages of 110 collars at once. These runs shared 8 cores with a load average of about 27.

| Change | Peak memory of a worker, MiB | Slowest proof of another ranch, s |
|---|---|---|
| Release 0.2.0 | 1,074 | 30, with 503 |
| One proof for each ranch, and two for each node | 679 | 2.0 |
| Also assignments and receipts as dataclasses with slots, and signing one edit at a time | 269 | 0.9 |

In three alternating runs on an idle 32-core machine, the peak memory was 1,163 to 1,282 MiB for the release and 270 to 314 MiB afterwards.
The other ranch's slowest page took 30 s and ended with 503, against 0.20 to 0.26 s. One long page took 3.9 to 4.3 s, and now takes 4.2 to 5.3 s.

The CPU time of one such page was 0.5 s for reading, 1.0 s for the statement, 1.2 s for signing and 2.4 s for the template. It was left as it
is, because the limit of 50,000 assignments bounds it.
