# A destination's form lacked its owner

## Symptom

A console test failed under load: **Add destination** opened a form without **Belongs to**. Such a destination is saved
unassigned, so its alerts lose their details once anyone leaves.

## Cause

The form was built from a list of people that had not loaded yet.

## Fix

The page waits for that list, if the user may assign destinations.

## Cost

None.

## Tests

`tests/console/test_cooperative.py`.
