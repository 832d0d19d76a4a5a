# The Python client could not repeat most writes safely

## Symptom

An independent tester repeated a herd's undo after `UnavailableError`, as the manual says. It undid a second change.

## Cause

Only five operations took an idempotency key.

## Fix

Every operation on plans, herds, collars and the map takes one. `send_request` repeats any other write as it was sent.

## Cost

None.

## Tests

`tests/reproductions/test_client_cannot_repeat_undo.py`.
