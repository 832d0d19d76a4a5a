# Random payloads set a collar's battery

**Found by** an independent tester: with a wrong application session key, one of a day's 288 payloads set the battery to 5% and raised `battery_low`.

**Cause.** A report has little redundancy. Of 60,000 random payloads of each size from 5 to 20 bytes, 0.2% to 1.3% decode. Such a report could set the
position, the containment and so an escape, the reported versions, the transfer's progress, the capabilities, the protocol, the clock's validity and
the group label, and it cleared `malformed_report`. Only receipts were safe.

**Fix.** `reconciler/collars/credibility.py` filters the whole report before anything reads it. Malformed payloads and a new session raise a score, which
is stored with the contact. While that is above 0, a report must name a version that the collar can hold, which clears the score.

| Option | Assessment |
|---|---|
| Check each field's range | A random battery level is in range. |
| Require two well-formed reports in a row | That happens by chance on up to 5% of the days. |
| Drop the first report of every session unless it has a version | An 11-byte report can lack one, so a release would wait 5 minutes. It keeps its transfer's progress and is answered. |

**Cost.** An 11-byte report without a version loses its position and battery if it is the first of its session, or follows a malformed payload. If a key
becomes wrong within a session, or the collar has no receipt yet, the very first random payload can still count, with a probability of about 1%.

**Tests.** `tests/reconciler/test_wrong_session_key.py` and `tests/reproductions/test_wrong_session_key_sets_battery.py`.
