# False statements about plans

## Symptom

An independent tester found that "Keep them" replaced a move at the same time, that stopping a plan showed "0 of 12
confirmed" for the present fence, and that "No warnings" stood under a warning.

## Cause

The API replaces a move at the same time. A stored move is cancelled by sending the due fence again. The all-clear
ignored notes.

## Fix

The form refuses the equal time, the count says why the fence is sent again, and the all-clear appears only if no
warning is shown.

## Tests

`tests/console/test_statements.py`.
