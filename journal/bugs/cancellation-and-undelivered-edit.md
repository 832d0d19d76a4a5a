# A cancellation rewrote an undelivered urgent edit

## How it showed

An independent tester saved half of a flooded paddock as urgent and without a handover, and cancelled the next day's
move before the collar reported. The collar got a handover, and its animal was contained in the flooded half.

## Cause

A cancellation, an undo and a rejoin assign the due fence again as a new edit. That edit copied the fence, but had its
own urgency and the default handover.

## Fix

If the due move stays the same, the new edit takes its urgency while a collar lacks the fence, and its lack of a
handover while a collar can hold another fence.

Inheriting them always was rejected. A collar that activates the cancelled move out of coverage needs a handover back,
and would have lost it to an urgent edit from weeks before. It still loses it while a collar of its herd lags, and the
assessment then warns of that walk.

## Test

`tests/plans/test_undo.py`, `test_cancellation_keeps_the_options_of_an_undelivered_due_edit`.
