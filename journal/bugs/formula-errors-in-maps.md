# Failed formulas in map tables

## Symptom

An independent tester found that a paddock could be named `#N/A`, and that a row with nothing but a failed formula
refused the file.

## Cause

Error cells had become text, and only collar lists checked for them.

## Fix

A feature with a failed formula is unusable. In a table of corners it refuses the file, because the corner may be
missing from any paddock. A row whose only content is a failed formula in an ignored column counts as empty. Skipping
every row without values was rejected: it could drop a corner that has only its label.

## Tests

`tests/geometry/test_map_names.py`.
