# Strips of a paddock without width

## Symptom

An independent tester found that cutting a degenerate paddock at a pole got 500.

## Cause

Snapped to the sweep's grid, the paddock has no cell, and the sweep assumed one.

## Fix

An empty sweep has no land, which gives the existing 422 for a strip that is too narrow.

## Tests

`tests/geometry/test_strips.py`.
