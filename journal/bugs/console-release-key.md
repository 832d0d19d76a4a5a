# The console's second release replayed the first

## Symptom

An independent tester lost the response of a release, had it undone, and pressed the button again. Nothing was saved,
and no error was shown.

## Cause

A form kept the key of every unanswered request for its lifetime, and all releases have the same body.

## Fix

Each press of the release has a new key, because releasing twice is harmless. Other forms keep only the key of their
latest request. Resetting the form when it sees the release was rejected, because an offline phone never sees it.

## Cost

None.

## Tests

`tests/reproductions/test_console_release_reuses_key.py`.
