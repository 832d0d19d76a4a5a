# The console refused a move at the end of a pen

## Symptom

An independent tester planned a move for the time at which a pen ended, and got "Another move is planned at that time".

## Cause

The form took any dropped move at that time for one of the herd. The penned animal's return to the former fence is such
a move.

## Fix

The form then reads the herd's plan, and refuses only if that has a move at the time.

## Tests

`tests/console/test_statements.py`.
