# A merge during a release dropped the suspended fence

## How it showed

An independent tester merged a released herd into a new one. The merge had no warning, the undo of the release got
`not_released`, and the collar never had a fence again.

## Cause

The guard `fence_removal` compared due fences, and during a release none is due. The warning `drops_suspended_moves` was
per herd and covered only pending moves and pens. So it also missed a single collar that left with a suspended pen, and
named pens that a merge of two released herds keeps.

## Fix

`domain/suspensions.py` computes the plans as they would be after the undo, before and after the operation. The guard
runs on that pair too, in one place for joins, merges, registrations and transfers, and the warning names what each
regrouped collar loses. Imports have a check of their own, which reads the warning.

Letting the collar carry its former herd's fence into the new herd was rejected: a collar follows its herd, and the
fence would have become a pen that nobody asked for. The cost is a 409 for programs that regroup released collars into
an unfenced herd without `confirm_fence_removal`.

## Test

`tests/plans/test_changes_during_release.py`, `test_loss_of_a_suspended_fence_needs_confirmation_and_is_named` and the
three tests after it.
