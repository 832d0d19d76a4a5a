# A returning collar could share a key

## Symptom

An independent tester found that a retired collar returned to service with a key that another collar had been given
meanwhile.

## Cause

Only keys that a request changed were checked.

## Fix

The stored key of a returning collar is checked like a new one.

## Tests

`tests/reproductions/test_reactivated_collar_shares_key.py`.
