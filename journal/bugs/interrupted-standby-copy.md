# A standby that was killed during its copy never rejoined

An independent tester killed a standby while `pg_basebackup` filled its empty disk. Patroni then logged "data dir for the
cluster is not empty, but system ID is invalid" forever.

## Cause

Patroni changes the data directory in place in three operations: a copy, a rewind, and the removal before a new copy. It
judges the result only by `pg_control`. The tester's case is the harmless one. A directory that has `pg_control` but lacks
other files, or has not been flushed, would be started.

## Fix

Both programs now run through scripts that work in `data.partial`, and rename it when it is complete and flushed. After an
interruption there is no data directory, so Patroni copies again. A directory without `pg_control`, as release 0.3.0 could
leave, is moved aside before Patroni starts.

Only that last check would have passed the tester's script, but it cannot recognize the other partial states.

## What was tried

- A `pg_rewind --dry-run` first was meant to keep the data if the source fails early. It was dropped, because a dry run
  refuses a target that crashed.
- The scripts first named the state directory by a placeholder that the local cluster replaced only in `patroni.yml`, and no
  standby started.
- An interrupted rewind was expected to corrupt a table on release 0.3.0. In the one trial it did not. PostgreSQL's manual
  still says that such a directory cannot be trusted, so the protection and its test stay.

## Cost and limits

An interrupted rewind costs a full copy. Until that copy ends, the node counts as the one empty disk that the cluster
tolerates.

The tests are in `tests/cluster/test_interrupted_recovery.py`.
