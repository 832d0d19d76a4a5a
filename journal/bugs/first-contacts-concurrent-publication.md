# A stopping node crashed while it published first contacts

## Symptom

In the rolling restart test on a loaded machine, a node ended with a `KeyError` after SIGTERM.

## Cause

The periodic write of contacts and the last write before leaving the cluster both listed the unpublished ranches. Each
then removed them one by one, with a transaction in between, so one found a ranch gone.

## Fix

A call skips a ranch that another call has taken. This costs nothing.

## Tests

`tests/storage/test_first_contacts.py` publishes two ranches from two concurrent calls.
