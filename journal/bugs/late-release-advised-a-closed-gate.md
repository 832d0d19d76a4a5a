# A late release was notified as "keep the gate closed"

**Found by** an independent tester, who read the phrases. In a fire that advice is dangerous.

**Cause.** `collar_overdue` and `move_delayed` had one text each, written for a move to a new fence.

**Fix.** Both events record `is_removal`, which selects a text that says that collars may still hold their animals. It depends on the fence,
not on the edit's kind, so it also covers a removal and a collar that joins a released herd. Events that were already saved keep the
former text.

**Tests.** `test_a_late_removal_does_not_advise_a_closed_gate` and `test_only_a_release_that_is_not_undone_is_reported_as_a_removal`.
