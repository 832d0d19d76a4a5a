# A herd's undo redid an undone move of a plan

## How it showed

An independent tester undid one move of a plan, and then the herd's latest change. The herd went back into the undone
paddock.

## Cause

An undo was recognized by its list of reverted changes, which is empty if it reverts only one move of a plan.

## Fix

It is recognized by its kind.

## Test

`tests/plans/test_undo.py`, `test_undo_of_a_herd_does_not_redo_an_undone_move_of_a_plan`.
