# A hazard with a capitalized kind became a paddock

## Symptom

An independent tester imported a table with the kinds `Hazard` and `Exclusion zone`. Both were saved as paddocks, with
no note.

## Cause

Three places compared the kind exactly, and took any other text for no kind.

## Fix

One function ignores case, spacing and plurals. Another text makes the entry `unusable`, but only in a file that has
known kinds too, because other programs use `kind` for such things as the grass.

## Cost

None.

## Tests

`tests/reproductions/test_capitalized_kind_saves_hazard_as_paddock.py`.
