# An unanswered acceptance was reported as refused

## Symptom

The test of every writing command found that `cuesta devices accept` exited 2, as for a refusal, when a proxy replaced
its response.

## Cause

The command has no login, so it does not share the error handling of the others, and the test did not list it.

## Fix

It exits 1, and says that the invitation may have been used.

## Tests

`tests/api/test_lost_responses.py`.
