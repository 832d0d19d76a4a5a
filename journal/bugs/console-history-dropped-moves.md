# A herd's history called a move dropped when one animal left

## Symptom

An independent tester saw "Dropped: Hill" after one animal had changed herds, although the herd still moved to Hill. A
pen or a retirement has the same entries.

## Cause

A change set lists each move that any collar loses or gains, with the number of collars. The page omitted the number.

## Fix

The page says for how many animals a move is planned, or no longer planned. Choosing the words by the kind of change
would miss pens, which are edits.

## Tests

`tests/console/test_statements.py`.
