# A plan that was copied from another herd skipped the check of its distance

An independent tester saved one herd's moves, with their ids, as the plan of a herd 25 km away. Nothing asked for
`confirm_far_fence`, because a move with the id and fence of any pending edit counted as kept, and so as checked.

Now only an edit of the same herd counts. A plan with ids takes two more queries.

`tests/plans/test_warnings.py`, `test_plan_that_is_copied_from_a_distant_herd_needs_confirmation`, shows it.
