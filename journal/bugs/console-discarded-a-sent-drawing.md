# The console called a sent fence unsaved

## Symptom

An independent tester sent a drawn fence on a failing connection and left the page. The console said that the drawing
had not been saved and offered to discard it, but the collars then enforced it.

## Cause

The question looked only at the editor, not at pending or unanswered writes.

## Fix

While a write is pending, or after one has ended with an unknown outcome, the question says that the change may be saved
and that leaving does not undo it. Aborting the write instead would not help, because it can have arrived.

## Cost

None.

## Tests

`tests/console/test_connection.py`.
