# A reissued move's proof omitted the enforced version

An independent tester found it. A collar stored a move, left coverage and activated it. The move had been reissued
meanwhile, and its proof said that the collar had no receipt.

**Cause.** The proof selected the version that counts for progress, and those that were due. A withdrawn version is
neither.

**Fix.** It also selects each version that has a receipt or can have been enforced.

**Test.** `test_a_reissued_moves_proof_has_the_version_that_a_collar_stored` in `tests/plans/test_proof_periods.py`.
