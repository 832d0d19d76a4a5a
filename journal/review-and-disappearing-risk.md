# A review was refused because a risk had disappeared

An independent tester suspected it. A digest had one part for each kind of warning, over all its herds and hazards. If
the risk ended for one of two herds, that part changed, and the save got 409 `plan_changed`.

There is now a part for each kind, herd and hazard. A digest travels in a URL, so above 400 parts it falls back to one for
each kind, and such a review can still be refused needlessly. `expected_changes` accepts 4,096 characters instead of 512.

`tests/plans/test_undo.py`, `test_a_review_covers_a_risk_that_has_disappeared_for_one_herd`, shows it.
