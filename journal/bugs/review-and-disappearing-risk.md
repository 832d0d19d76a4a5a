# A review was refused because a risk had disappeared

An independent tester suspected it. A digest had one part for each kind of warning, over all its herds and hazards. If
the risk ended for one of two herds, that part changed, and the save got 409 `plan_changed`.

There is now a part for each kind, herd and hazard. `expected_changes` accepts 4,096 characters instead of 512.

A digest travels in a URL, so above 400 parts it has a sketch of constant size instead: 400 values of the set's
characteristic polynomial, as in Minsky and Trachtenberg's set reconciliation. The present risks were all reviewed exactly
if the quotient of the two sketches is a polynomial. A new risk passes with a probability of 2^-32.

One part for each kind, the first fallback, refused any such review of which a risk had ended. Storing the reviewed risks
was rejected, because a dry run saves nothing. A review must still be repeated if over 398 of its risks end at once. No
digest of bounded size can recognize every subset of an unbounded set.

`tests/plans/test_undo.py`, `test_a_review_covers_a_risk_that_has_disappeared_for_one_herd` and the test after it, show it.
