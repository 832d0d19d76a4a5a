# The console denied a saved change

## Symptom

An independent tester went offline after a request had arrived, and pressed the button again. The page said that nothing
had changed.

## Cause

Each press forgot that an earlier one may have arrived.

## Fix

The form keeps that fact with the key.

## Cost

None.

## Tests

`tests/reproductions/test_console_denies_saved_change.py`.
