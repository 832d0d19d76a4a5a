# A read's time was older than its data

The promise check found this in one of 5,499 pairs of reads (seed 9302). A collar lost `has_due_fence` while its four versions stayed the same.

## Cause

A partition held the read for 1.4 s, in which a move became due, and the collar activated and reported it. The read had taken its time before
it waited. So it paired the earlier `due_version` with a report of the later version. The first guess was a receipt that a change of owner had
lost, but the next read showed that receipt.

## Fix

`read_ranch` takes a clock, and reads it after the snapshot's first statement. This costs nothing. Background checks still use one time for
a whole job.

## Test

`tests/plans/test_delayed_reads.py` lets a move become due while a read waits for its transaction. The recorded run depends on timing, and
cannot be repeated exactly.
