# An old warning suppressed the event of a later walk

## How it showed

An independent tester completed a warned walk, released the ranch and undid that without a warning. The animal left
before its fence arrived, and no `animal_unfenced` followed.

## Cause

A warning was stored under its move's key and never expired. An undo, or the end of a pen, makes the same move due
again.

## Fix

A warning expires for a collar once its receipts show the move's fence and then another one. This is derived when an
unfenced period is checked, so it also holds for stored warnings. Deleting warnings in the undo would have missed the
end of a pen.

## Test

`tests/plans/test_unfenced_warnings.py`, `test_warning_of_a_completed_walk_does_not_suppress_the_event_of_a_later_one`.

## A collar that missed the warned move

Seed 54000459 of the model-based test found the same mistake once more. A collar missed a move of which an edit had warned, and was
then penned. Its unfenced walk out of the pen raised no event, because it had never confirmed that move, so the warning still
counted. A warning now also expires if the walk starts from a fence that a farmer saved after it, and that has displaced the
move: it was saved after the move's time, or is a pen that ends after that time.

The first fix lacked the second condition. A reviewer showed that any edit or pen then made every later warned move of the plan
raise events, because a risk that is not new is not announced again.

The tests are `tests/model/sequences/warning-of-a-missed-move-54000459.jsonl` and
`test_warning_of_a_pending_walk_outlasts_a_later_edit`.
