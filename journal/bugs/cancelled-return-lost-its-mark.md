# A cancelled return to an earlier paddock lost `may_still_switch`

An independent tester cancelled the last move of a rotation A, B, A while the collar was out of coverage. The herd's
warning ended just when the collar made that move.

A version whose time had come counted as planned if any due move of the timeline had its fence, however long ago. Now that
move must still have applied when the version started.

`versions.withdrawn_at` looked like the direct answer, but it is not set for an edit that applied at once, or for a collar
that left its cohort.

`tests/plans/test_warnings.py`, `test_cancelled_return_to_an_earlier_paddock_stays_marked_after_its_time`, shows it.
