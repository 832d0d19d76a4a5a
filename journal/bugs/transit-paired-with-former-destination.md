# A cancellation paired a transit fence with a former destination

## How it showed

An independent tester postponed a transit move, saved an earlier one to the same paddock, and cancelled the later move.
That also dropped the earlier transit fence, which left an unfenced walk.

## Cause

The fix for retimed transit moves marked a destination with a flag, which did not say whose destination it was and
outlived its transit fence.

## Fix

`Move.partner_key` names the other part. Only a new move gets one. Storing the transit fence's key on every destination
was rejected: a patch records only added and removed moves, so an undo would not revert the key of a destination that a
plan kept. There is no cost, because no release stored the flag.

## Test

`tests/plans/test_undo.py`, `test_transit_fence_is_not_paired_with_a_former_destination`.
`test_transit_move_stays_paired_after_the_undo_of_a_retiming` guards against the rejected design.
