# Removing a person misstated which alerts continue

## Symptom

An independent tester removed a person. The command said that an unassigned destination continues, but that removal
withheld its alerts. The console said the same.

## Cause

Both took a destination without a person for the ranch's own.

## Fix

Both name the unassigned destinations separately, and say that they need to be assigned. This has no cost.

## Tests

`tests/reproductions/test_removal_misstates_withheld_destination.py`.
