# A saved plan appeared twice

## Symptom

An independent tester found that after a lost response each saved move was also listed as not saved. An import with a
lost response reported a failure, and a map edit blamed someone else.

## Cause

The draft took its own saved moves for those of a colleague. Imports did not use the outbox.

## Fix

An unsaved move gives way to a new saved one with its time and name, and whether the draft is modified is computed.
Imports are repeated with one key like every other write. The text of a map conflict names nobody.

## Tests

`tests/console/test_statements.py` and `tests/console/test_imports.py`.
