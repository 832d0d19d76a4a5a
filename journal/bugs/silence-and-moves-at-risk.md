# No `move_at_risk` followed a collar's silence

**Found by** an independent tester, as a lead: a collar was flagged `silent`, lacked a move that was soon due, and no event came.

**Cause.** The event reused the estimator's test, which waits an hour from the later of the last contact and the assignment. A collar is silent after
30 minutes, and a move that was due within that hour was never announced.

**Fix.** The event also uses the limit of the flag. Estimates are unchanged, and it costs nothing.

**Test.** `test_a_move_is_at_risk_if_time_is_short_or_a_collar_is_silent`.
