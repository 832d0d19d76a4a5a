# Suspended moves resumed although a warning said that they would not

## How it showed

An independent tester saved a plan for the next day during a release, was warned that the suspended moves would not
resume, and undid the release. They resumed.

## Cause

The warning took a pending move for the end of the release. The herd stays released until that move is due, and the undo
works until then.

## Fix

`drops_suspended_moves` is given only if the release ends now. Any other edit or plan of a released herd gets
`keeps_suspended_moves`, which states both outcomes.

Dropping the moves instead was rejected. The manual promises that the undo restores them, and they are stored in the
release's change, so the undo of the plan could not have brought them back.

## Test

`tests/plans/test_warnings.py`, `test_fencing_a_released_herd_names_its_suspended_moves`. It had expected the false
warning.
