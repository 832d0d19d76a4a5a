# A restore to a time stopped where the primary's clock had been ahead

An independent tester set the primary's clock an hour ahead for 8 s, saved an edit after its correction, and restored to a time after
that edit. The edit was missing, because PostgreSQL stops at the first commit with a later timestamp.

| Option | Verdict |
|---|---|
| Fail if the time reached is far from the target | The operator still could not reach it. |
| Recover past the wrong commit, and then on to the time | The second recovery can start before that commit. |
| Stop after the last commit with an earlier timestamp | A clock that was behind would bring back what the operator wants to undo. |
| Ignore a timestamp that is later than the upload of its segment | Chosen. The bucket has an independent clock. |

The restore reads the commits of the few segments around the target with `pg_waldump`, and recovers to a position. If the clock was wrong
at the target itself, it stops up to one segment early. Errors below 30 s are not detected. If the upload times were lost, as by a copy of
the bucket, PostgreSQL's own rule applies.

The early stop has no fix. A commit 5 s before the target and one 5 s after it leave the same archive, if the clock's errors differ by 10 s.
`test_commit_of_a_wrong_clock_is_restored_only_if_it_preceded_the_target` has both histories.

`test_wrong_timestamps_do_not_move_the_target` has the rule, and `tests/cluster/test_archive_restore.py` restores to such positions.
