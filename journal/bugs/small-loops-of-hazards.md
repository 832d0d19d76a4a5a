# A repair dropped parts of hazards and exclusion zones

## Symptom

An independent tester imported a crossed exclusion zone, a road as a table of corners, and a paddock that a stream cuts
into pieces. A loop of the zone stayed open without approval, 1.1 km of the road was missing, and a loss of 9.1 ha was
stated as 0.38.

## Cause

Pieces under 2% were dropped before the kind was known. That is safe only for a paddock.

## Fix

The largest piece carries the others. A paddock counts them as lost. A hazard includes them and its whole outline. A
zone excludes every face of its outline, and its paddocks need approval.

## Cost

An island inside an invalid exclusion zone is excluded too.

## Tests

`tests/reproductions/test_repair_drops_small_loops.py`.
