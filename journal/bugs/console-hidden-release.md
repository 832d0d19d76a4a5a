# The console hid the emergency release

## Symptom

An independent tester restored a backup from during a release, after the herd had been fenced again. The page offered
only to undo the release, while the collars enforced their fences.

## Cause

The page hid its button when every herd's plan said released. Plans know nothing of lost fences or retired collars.

## Fix

The button is always there. A repeated release is harmless.

## Tests

`tests/console/test_moves.py`.
