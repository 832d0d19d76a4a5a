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
undo already had that mistake. Both now get 409 `plan_changed` if such a change is above the ranch's version at their
first attempt. A 503 would not do, because clients repeat it.

The first version kept the undo's target in memory. A reviewer showed that nginx abandons an attempt after 6 s, so the
aborted undo got 503, and its repetition reverted the release. The version is now committed before the undo starts.

## Cost

Each of these undos takes one more commit. A repetition under a new key is a new request.

## Test

`tests/api/test_preemption.py`, `test_a_release_aborts_an_undo_which_then_leaves_it_alone`.
