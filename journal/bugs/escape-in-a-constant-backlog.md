# An escape in a constant backlog was ignored after a retirement

**Found by** a reviewer of [the fix for false escapes](false-escape-of-a-retired-collar.md).

**Cause.** Two timestamps of equal age counted as a slow clock, and so the escape as the retired collar being carried away. A backlog with a
constant delay has equal ages too. The same rule dropped a former animal's escape after a reuse.

**Fix.** A slow clock now needs proof: a report that names a version which was assigned after its timestamp. No backlog can produce that, and each
delivery does if it begins sooner than the clock's error. The uplink order keeps that timestamp's age. Without proof, the escape counts as uncertain.

The case was first taken for undecidable, because the comparison looked only at the webhooks, and not at the times of the edits.

**Cost.** Behind a slow clock that no delivery has proven yet, carrying a replaced collar away raises an uncertain alert. The proof gives the error's
sign and not its size, so a constant backlog that began before that delivery still adds to a slow clock unnoticed.

**Tests.** `tests/storage/test_retired_reports.py` and `tests/storage/test_reports_and_wearers.py`.
The first has both histories of a clock without proof, and the backlog behind a slow clock as an expected failure.
