# Released firmware got a handover from a fence that it had never activated

## How it showed

The promise check saw two collars without a handover, although an open fence joined the new one.

## Cause

That firmware accepts one predecessor. Without a position, the backend named the latest joining fence with a receipt. A
stored move has a receipt too, even if it was replaced before its time.

## Fix

A fence that the collar had only as a stored move, and whose time was still to come at the confirmation of a later
version, is named last.

That missed a replacement which arrives before the stored move's time, and whose receipt arrives after it. But a receipt's
tag covers the predecessor with which the collar accepted the version. That fence is open if any is, so it is now named
first. Preferring fences with a confirmed receipt was rejected, because such a receipt can be lost.

Loading a collar that has pending versions reads one more receipt.

## What remains

If the confirmed version's predecessor does not join the new fence, an earlier stored move is still judged by its time
alone. The operation warns of an unfenced walk.

## Test

`tests/plans/test_collar_handovers.py`, `test_released_firmware_hands_over_from_the_open_fence_instead_of_a_cancelled_move`, and the test after it.
