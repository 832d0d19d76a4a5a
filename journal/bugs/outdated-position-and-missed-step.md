# An outdated position made a collar skip a missed step

## How it showed

An independent tester let a collar miss two scheduled moves and return without a valid fix. Its old position lay in the
last paddock, so it got only that move, and its animal was unfenced.

## Cause

The shortcut for an animal that is already in the due fence accepted a position of any age.

## Fix

It needs the position of the report that is being answered. Later reports of a transfer can lack one, so a collar that
holds a part of the due move continues with it: it would ignore the lower version.

## Test

`tests/plans/test_collar_handovers.py`, `test_an_outdated_position_does_not_skip_a_missed_step`.
