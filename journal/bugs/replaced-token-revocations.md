# A replaced token forgot its revocations

## Symptom

An independent tester revoked a lost phone from a new one, which then joined both ranches by one link. The lost phone
kept its second ranch.

## Cause

The pending revocation named the new phone's first token, which that link replaced.

## Fix

The new token inherits the requests of the one that it replaces. This has no cost.

## Tests

`tests/reproductions/test_replaced_token_forgets_revocation.py`.
