# A replaced collar raised an escape that never happened

## How it showed

An independent tester reviewed [the fix for late reports](late-reports-of-a-retired-collar.md), which caused this. A
repeated webhook of a discarded fix at 0,0 raised `animal_outside` and entered the proof if it arrived after the
replacement. So did carrying the replaced collar away while the network server's clock was 10 minutes slow.

## Cause

Late reports had rules of their own. Those did not check the fix, and compared the raw timestamp with the retirement.

## Fix

The node rebuilds the collar's state from its last contact and the reported fence, and applies the owner's rules. That
also resolves relative positions. A report without a receipt tag, which was dropped, now counts too.

The first guess was that adding the stored `clock_offset_s` corrects the timestamp. That offset is 0 for a clock that is
slow by less than an hour, because a backlog looks the same. Always adding the age of the last contact's timestamp was
rejected too: it drops a real escape after a backlog. As in delivery, two webhooks of equal age now mean a wrong clock.

## Cost

Each batch with a retired collar reads its fences. One case is undecidable: with a clock that is slow by less than an
hour, a delayed webhook of a collar that is being carried away equals that of an earlier escape in a growing backlog. It
raises an event, and the escape has `is_uncertain`. Equal ages alone also [hid an escape](escape-in-a-constant-backlog.md).

Reading the fix found two decidable cases. After a backlog of over an hour, an escape was ignored even if its delay differed;
it now counts, as uncertain. A timestamp before that of the last contact shows a step of the clock, and now makes the escape
uncertain. A step that is shorter than the time since the last contact cannot be told from a delay.

## Test

`tests/reproductions/test_retired_collar_raises_false_escape.py` and `tests/storage/test_retired_reports.py`.
