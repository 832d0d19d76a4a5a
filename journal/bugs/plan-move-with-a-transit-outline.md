# A plan omitted a move with the outline of a transit fence

## How it showed

An independent tester appended a return trip through the same corridor to a plan. Three of four moves were saved, and
nothing named the fourth.

## Cause

Every submitted move with that outline became a copy of the transit move, and was then removed as stale. It had never
been in the plan, so no change set listed it.

## Fix

A new move is a transit fence only between the two fences that the outline joins, in either direction. Otherwise it is
saved as an ordinary move.

## Test

`tests/plans/test_undo.py`, `test_plan_saves_a_further_move_with_the_outline_of_a_transit_fence`.
