# Cancelling a retimed transit fence kept its destination

## How it showed

An independent tester opened a transit fence an hour earlier with `PUT` of the plan, and then cancelled it. The
destination stayed, with an unfenced walk.

## Cause

The destination was recognized by having the key after the transit fence's. A plan gives a retimed part a new key.
Retiming only the destination had the same effect.

## Fix

A plan marks the destination with `is_destination`. A key of the destination in the transit move was rejected: a patch
does not record changed fields of a kept move, so the undo of the plan would have left a dangling key. A retimed transit
fence now also takes its destination's time, and is matched by its destination where the way back has the same outline.

## Test

`tests/plans/test_undo.py`, `test_cancelling_a_retimed_transit_fence_drops_its_destination`.
