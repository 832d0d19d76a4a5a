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
