# Two writes escaped the rules for repetitions and unknown input

## Symptom

The test of every writing operation found that accepting an invitation ignored a body and unknown parameters. Writing it
showed that a forecast accepted one key with two bodies.

## Cause

The first route had no guard because it needs no token, and the second kept its own record of requests.

## Fix

Both use the shared guard and record. The test fails for an operation of the OpenAPI document that has no case.

## Tests

`tests/api/test_repeated_writes.py`.
