# A restore lowered the event counter, and alerts stopped

An independent tester restored with a clock that was two hours ahead, corrected it, and restored again. New events had
sequences below the recipients' cursors, so no alert was sent, and nothing said so.

**Cause.** A restore set the counter to the time, whatever its value was.

**Fix.** The counter is now at least the replaced database's, and at least the backup's plus the microseconds since that
backup. It has no cost. The [revisions](restore-lowered-the-revisions.md) had the same fault.

**Test.** `test_restore_lowers_no_event_counter` in `tests/storage/test_backup.py`.
