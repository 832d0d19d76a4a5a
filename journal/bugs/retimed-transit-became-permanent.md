# A retimed transit fence became a permanent fence

## How it showed

An independent tester saved a plan that dropped a destination and postponed its transit fence. Both paddocks and the
corridor became an ordinary move with no end.

## Cause

The fix for a return trip through a corridor made every new move with that outline ordinary unless it lay between the
joined fences. A retimed move is a new move too.

## Fix

`mark_transits` counts the transit fences that the plan no longer has. That many further moves with their outline are
retimings, stay transit fences, and are removed like any that has lost its purpose. Deciding by the request's `id` was
rejected, because a client can retime a plan by geometry alone. The cost: turning a pending transit fence into an
ordinary move takes two requests.

## Test

`tests/plans/test_undo.py`, `test_plan_removes_a_retimed_transit_fence_without_its_destination`.
