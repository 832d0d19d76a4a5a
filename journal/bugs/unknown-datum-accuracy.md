# A conversion of unknown accuracy was not stated

## Symptom

An independent tester imported an ED50 shapefile with its own `TOWGS84` parameters. It was 9 m off, without a note.

## Cause

PROJ gives an unknown accuracy as -1, which passed for better than 1 m.

## Fix

An unknown accuracy gets the note too.

## Cost

None.

## Tests

`tests/reproductions/test_towgs84_accuracy_not_stated.py`.
