# An edit's proof ended when an ear tag was entered

An independent tester found it. The proof omitted a later escape, and gave the time of the ear tag as `due_until`.

**Cause.** An edit's proof had selection code of its own, which kept one period for each collar and version.

**Fix.** It now has an entry for each period, as the manual says, built by the same functions as a period's proof. The
cost is a longer proof after a herd is renamed. An existing test required the single entry, and now requires both with
their times.

**Test.** `test_an_escape_stays_one_through_a_first_ear_tag_and_a_change_of_herd` in
`tests/plans/test_proof_periods.py`.
