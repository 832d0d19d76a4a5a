# A self-crossing hazard blocked moves and proofs

## How it showed

An independent tester saved a GPS track whose receiver had stood still for 1,999 fixes. Moves across it and the herd's
proof got 503.

## Cause

An intersection splits a line at each self-crossing. The location of a hazard, a proof's surroundings and its map's
labels each used one.

## Fix

The location of such a line is a nearest point, and the maps clip lines by their rectangle, which splits nothing.
Refusing the track was rejected: it is a real road, and can already be stored.

## Test

`tests/geometry/test_hazards.py`, `test_self_crossing_line_is_not_split_at_its_crossings`.
