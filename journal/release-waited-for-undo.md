# A release waited for the undo of the previous one

## How it showed

An independent tester undid a release of herds with 1,300 pending moves, and released again a second later. That release
got 503 for 37 s.

## Cause

The undo had the release's priority, which nothing aborts, and decides a handover for each restored move under the ranch's
lock.

## Fix

The undo has the priority `urgent_bulk`. It aborts ordinary work, and a release or an urgent edit aborts it. Two undos do
not abort each other, because neither would finish.

Aborting alone would have been worse than the bug: the undo starts again, and would revert the new release too. A herd's
undo already had that mistake. Both now remember their target, and get 409 `plan_changed` if it has changed. A 503 would not
do, because clients repeat it.

## Cost

Each of these undos reads its target once more. One that is aborted in its commit gets 503 `outcome_unknown`, and its
repetition is a new request, which comes after the release unless it has `expected_changes`.

## Test

`tests/api/test_preemption.py`, `test_a_release_aborts_an_undo_which_then_leaves_it_alone`.
