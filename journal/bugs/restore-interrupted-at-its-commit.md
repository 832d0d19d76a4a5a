# Ctrl-C at the commit of a restore printed nothing

## Symptom

In a loaded run of the suite, an interrupted restore exited without output although it had replaced the data.

## Cause

The earlier fix covered only the wait after the result was printed, not the time from the commit to that message.

## Fix

An interruption says that the restore has replaced all of the data or none. The command cannot know which while the
commit is in flight.

## Tests

`test_interrupted_restore_says_that_its_outcome_is_unknown` in `tests/storage/test_backup.py`.
