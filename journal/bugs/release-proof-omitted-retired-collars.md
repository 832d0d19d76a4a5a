# A release's proof omitted retired collars

An independent tester found it. A release is sent to retired collars too, but its proof had neither their receipts nor
their lack of one.

**Cause.** The proof found collars and versions through periods, and a retired collar is in none.

**Fix.** A release that is assigned during a retirement is stated under the period before it. It is due until it is
withdrawn or the collar is reused.

**Test.** `test_a_releases_proof_has_the_retired_collars` in `tests/plans/test_proof_periods.py`.
