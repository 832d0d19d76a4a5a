# A restore lowered the revisions, and a node delivered a lost fence

A developer found this while checking the advice to restore again after a restore with a clock that was ahead, and confirmed it on a
running cluster. The node did not reload, and delivered a fence that the second restore had discarded. The backup's changes also
counted as later than every new one, which decides what a herd's undo reverts.

**Cause.** A restore sets each ranch's revision to the time. A node recognised a restore only by a revision of its own below that time.

**Fix.** A revision above the database's also causes a complete load. The restore lowers the revisions of changes, collars, departures
and groups to its time, in their order, so it retires those groups too. This costs four table scans.

## Herds still wait after the first restore

A report counts only if its time follows the restore's. If the clock is now before that time, either it was ahead then, or it is
behind now. In the second history the same row is a late report from before the restore, and the collar can hold a lost fence. Lowering
the restore's time would make that herd `ready`. Telling the two apart needs a stored time of arrival for each report, which was not
built. The herd therefore stays `waiting` until that time, a confirmed edit, or another restore.

**Tests.** `tests/storage/test_restore_clocks.py`, with the wait as an expected failure, and
`tests/reproductions/test_restore_after_clock_correction.py`.
