# A saved move at a skipped local time appeared twice

## Symptom

An independent tester reported the lead, and Chromium confirmed it. After a lost response, a move at 02:00 on the first
day of summer time was listed as saved at 03:00, and as not saved at 02:00.

## Cause

The draft compared its own local time with that of the saved instant.

## Fix

`isLocalTimeOf` also accepts the skipped time that the server reads as that instant. Both comparisons of the draft use
it.

## Tests

`tests/console/test_statements.py`.
