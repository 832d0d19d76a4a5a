# An empty cell replaced an ear tag

## Symptom

An independent tester imported a row with a DevEUI, an empty ear tag and an `eid`. The registered ear tag became the
electronic one, although an empty cell keeps a value.

## Cause

The reader fell back to the electronic tag before it knew the registered collar.

## Fix

An active collar keeps its visual tag if the cell is empty. The electronic tag still replaces a missing or another
electronic one, and applies to a new or reactivated collar and to a file without an ear tag column.

## Cost

None.

## Tests

`tests/api/test_collar_imports.py`.
