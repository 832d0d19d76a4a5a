# A herd lost the mark of a road in an open fence

## How it showed

The promise check saw it once. In a failover, a collar's confirmed receipts were refused while the 11-byte report of a
stored move was saved. A reviewer also noticed that an unknown handover state gave fewer open fences than a known one.

## Cause

Three rules removed a fence without evidence. A stored receipt ruled out every withdrawn version above the confirmed
one, although the collar can have activated it before that receipt. An unknown handover state omitted the version's
predecessors. A position counted as newer than the active version if it was newer than the last confirmed one. The
original run cannot be replayed, so it is not known which of them it met.

## Fix

The assessment keeps those fences in all three cases. A separate type for the fences that a collar certainly holds was
not needed: every warning of an unfenced walk already requires the active fence to join, so only `has_entered` had used
uncertain data as certain. A mark can now last until the collar's next full report.

## Test

`tests/plans/test_open_fence_marks.py`, the last two tests.
