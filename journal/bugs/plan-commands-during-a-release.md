# `plan stop` reported success and left the suspended moves

## How it showed

An independent tester stopped or postponed a plan during a release. The command printed "Saved.", and after the undo the
collar made the move at its original time.

## Cause

The commands replace the pending moves, of which a released herd has none.

## Fix

`stop`, `postpone` and `update` exit with status 2 and name the two ways to change suspended moves. Other clients get
the warning `keeps_suspended_moves`. Suspended moves still cannot be edited.

## Test

`tests/api/test_command_warnings.py`, `test_plan_command_fails_if_a_release_has_suspended_the_moves`.
