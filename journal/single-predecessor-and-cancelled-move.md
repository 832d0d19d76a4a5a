# Released firmware got a handover from a fence that it had never activated

## How it showed

The promise check saw two collars without a handover, although an open fence joined the new one.

## Cause

That firmware accepts one predecessor. Without a position, the backend named the latest joining fence with a receipt. A
stored move has a receipt too, even if it was replaced before its time.

## Fix

A fence that the collar had only as a stored move, and whose time was still to come at the confirmation of a later
version, is named last.

One case remains, as an expected failure: the replacement arrives before the stored move's time, and its receipt after
it. That first looked undecidable, but a collar that had activated the move would usually have confirmed it. The collar's
record does not say which kind of receipt a fence has. The operation warns of an unfenced walk.

## Test

`tests/plans/test_collar_handovers.py`, `test_released_firmware_hands_over_from_the_open_fence_instead_of_a_cancelled_move`.
