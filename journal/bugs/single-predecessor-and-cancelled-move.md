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

That in turn missed the same history one move later, where the confirmed version's predecessor does not join the new fence.
The rule now holds along the whole route: each fence with a confirmed receipt is followed by its own predecessor. A stored
move counts too if the next move names it, because no fence would be open had it not been active.

Loading a collar that has pending versions reads its receipts since it last reported no open fence: usually one, at most 16.

## What cannot be fixed

A collar can activate a stored move just before its replacement arrives, or not, and send the same reports. Each history
leaves another fence open, and the firmware accepts only one predecessor. The operation warns of an unfenced walk in both.
`test_released_firmware_gets_a_handover_whether_or_not_a_replaced_move_activated` has the two histories.

## Test

`tests/plans/test_collar_handovers.py`, `test_released_firmware_hands_over_from_the_open_fence_instead_of_a_cancelled_move`, and the two tests after it.
