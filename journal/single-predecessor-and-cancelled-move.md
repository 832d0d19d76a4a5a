# Released firmware got a handover from a fence that it had never activated

## How it showed

The promise check saw two collars without a handover, although an open fence joined the new one.

## Cause

That firmware accepts one predecessor. Without a position, the backend named the latest joining fence with a receipt. A
stored move has a receipt too, even if it was replaced before its time.

## Fix

A fence that the collar had only as a stored move, and whose time was still to come at the confirmation of a later
version, is named last.

One case has no fix. A collar stores B, is unheard past B's time, and then confirms C with one open fence and no position.
Its animal has stayed in A in one history and walked into B in another, and the webhooks are the same. If the next fence
joins A and B but not C, either choice is wrong in one of them. The operation warns of an unfenced walk in both.

## Test

`tests/plans/test_collar_handovers.py`, `test_released_firmware_hands_over_from_the_open_fence_instead_of_a_cancelled_move`.
