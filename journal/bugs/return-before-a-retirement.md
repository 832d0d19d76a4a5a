# A replaced collar's delayed escape ignored the accepted return

## How it showed

An independent tester delayed the webhook of an escape until the animal had returned and its collar had been replaced.
The event lacked `has_returned`, and the proof's escape lasted until the replacement.

## Cause

Outside an escape, only the collar's contact holds the possible returns. The owner adds them to the log with a late
escape, but the path for retired collars did not. The owner also discarded a collar's unsaved contact at its retirement,
and with it any return that had arrived since the last write.

## Fix

A late report enters the log with the possible returns of the stored contact. The owner queues its unsaved contacts for
writing before it removes a collar. The cost is that a retirement or a transfer ends the deferral of that ranch's
routine contacts once.

## Test

`tests/reproductions/test_late_escape_of_retired_collar_omits_return.py` and `tests/storage/test_retired_reports.py`.
The discarded contact was found by reading, and has no test of its own.
