# Cancelling a destination kept its transit fence

## How it showed

An independent tester cancelled the destination of a transit move while a move to the same paddock was planned a week
later. The corridor stayed pending, and would have been open for that week.

## Cause

Only the transit fence's side looked for its pair. The other direction relied on the removal of stale transit fences,
which accepts any following move with the destination's fence. The checker's model had the same gap, against the manual.

## Fix

A cancellation drops each pending pair that contains the edit.

## Test

`tests/plans/test_undo.py`, `test_cancelling_a_destination_drops_its_transit_fence_despite_a_later_move_there`.
