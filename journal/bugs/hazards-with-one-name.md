# Two hazards of one name suppressed `hazard_on_route`

## How it showed

An independent tester recorded two roads as "Road". One was beside the destination, and the one on the walk got no
warning.

## Cause

Hazards were excluded and merged by name. A warning therefore also marked only one of their locations.

## Fix

A hit carries its hazard's index.

## Test

`tests/geometry/test_hazards.py`, `test_hazard_on_a_route_is_found_although_its_namesake_overlaps_the_destination`.
