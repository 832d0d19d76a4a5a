# A restored release brought back an outdated plan

## How it showed

A reviewer undid a release, cancelled a move, ended a pen, undid the undo, and undid the release again. The move and the
pen were back, and the second release had raised no event. The model-based test had found a related case (seed 46000010).

## Cause

The undo of the undo restored the first release's move, and with it that release's patch.

## Fix

It now saves a new release of those herds, which suspends their present plans and raises `ranch_released`. Its change has
the kind `release` instead of `undo`. A first attempt filtered the old patch, and missed what happened between the two undos.

The reviewer then found that the undo of a split herd's copy of that edit released the other herds. A copy now concerns
only its own herd, as in any other undo.

## Test

`tests/plans/test_suspended_moves.py`, `test_restored_release_suspends_the_present_plan_and_raises_an_event`.
