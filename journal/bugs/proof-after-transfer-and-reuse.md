# A herd's proof failed after a collar's transfer and reuse

An independent tester found it. The proof got 500 if a reused collar had received a release while it was retired in its
former ranch.

**Cause.** The id of a retired collar's cohort depends only on its DevEUI, and versions were read by cohort alone. The
other ranch's version then had no fence in this ranch.

**Fix.** Versions are read by ranch too. Receipts had the opposite mistake: those for another ranch were ignored, so
they did not end the old fences of a collar that came back. Their times now count.

**Test.** `test_a_proof_omits_the_release_that_a_collar_received_in_its_former_ranch` in
`tests/plans/test_proof_periods.py`.
