# A reused collar brought another animal's past into a proof

An independent tester found it. Animal Y got a collar that had been retired from X. Y's proof stated X's fence as
possible from 36 hours before the fitting, while a proof of one of those hours omitted it.

**Cause.** Due times were limited to the period, but possible times were those of the collar's whole life.

**Fix.** `CollarHistory.list_possible_spans` limits them to the period, for every kind of proof. The upper limit is the
start of the collar's next period, because a retired collar can stay on its animal. X's fence remains in Y's proof from
the fitting until the collar confirms another, since the collar did enforce it. Dropping its earlier receipt was
considered and rejected: the entry would then say that the collar never confirmed the fence.

**Test.** `test_a_reused_collars_fence_is_possible_for_each_animal_only_in_its_own_time` in
`tests/plans/test_proof_periods.py`.
