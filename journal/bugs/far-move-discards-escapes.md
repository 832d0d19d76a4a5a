# A far scheduled move made a restarted node discard every escape

**Found by** an independent tester, with a move to a pasture over 4.5° away. Escaped reports got 204 and raised no event.

**Cause.** A node that has just loaded a collar has no previous position, and compared each fix only with the next fence.

**Fix.** A fix near any fence that the collar can hold is plausible. If the collar enforces no known fence, as before a long transport or after a restore, two fixes that agree are too.

**Test.** `test_a_far_pending_fence_makes_no_fix_implausible`.
