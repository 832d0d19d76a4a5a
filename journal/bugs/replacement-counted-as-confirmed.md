# A replacement collar counted as confirmed

An independent tester found it. The page said "1 of 1 collars confirmed" while the animal's new collar had no fence.

**Cause.** The counts were of ear tags, so the former collar's receipt counted for the new one.

**Fix.** They are now of collars, as their label says. Counting only each animal's latest collar was rejected: format 1
does not say which that is, and a collar without an ear tag has no link to its replacement. A replaced collar that never
confirmed now stays in the total.

**Test.** `test_a_replacement_counts_as_confirmed_only_with_its_own_receipt` in `tests/plans/test_proof_periods.py`.
