# A restored pen ended at a move from before its collar joined the herd

## How it showed

The model-based test found it with seed 9063032: after two releases, a merge and their undo, a collar had its herd's
fence instead of its pen.

## Cause

A change of herd raises a pen's `ends_after`, so that the new herd's past moves do not end it. It did that only for the
collar's present moves. A suspended pen is in the release's patch, and kept its old value. The second release was
incidental: one is enough.

## Fix

A change of herd applies the same function to the moves in the ranch's patches. The manual now states the rule, so the
model no longer skips such sequences as unspecified.

## Test

`tests/plans/test_changes_during_release.py`, `test_suspended_pen_ends_only_at_a_move_after_the_change_of_herd`.
