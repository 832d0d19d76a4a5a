# An edit's proof named a collar's first herd

An independent tester found it. An animal that had moved from "calves" to "cows" before an edit was stated in "calves".

**Cause.** To get one entry for each collar, the proof merged periods across changes of herd, and kept the first one's
name.

**Fix.** Periods are no longer merged. A copied timeline shares versions with its original, so a copy's proof starts at
the first period that has the copy, while the original's continues into the new herd.

**Test.** `test_an_edits_proof_names_the_herd_of_each_time` in `tests/plans/test_proof_periods.py`.
