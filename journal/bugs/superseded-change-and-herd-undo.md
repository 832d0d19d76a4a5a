# An ended pen blocked the herd's undo

## How it showed

An independent tester penned an animal with `until`. After that time, every undo of the herd got `superseded`.

## Cause

The herd's undo always chose the latest change that was not undone, even if nothing of it remained.

## Fix

It takes the latest change whose undo alters a due or pending move. The response names that change, as before.

## Test

`tests/plans/test_undo.py`, `test_undo_of_a_herd_skips_a_pen_that_has_ended`.
