# A change of herd revived a pen that had ended

## How it showed

An independent tester penned an animal until its herd's next move, whose time then passed during a release. After a
split, the undo of the release put the animal into the pen with no end.

## Cause

`regroup_patch` made every restorable pen wait for the new herd's next move, including one that had already ended. The
checker's model had the same mistake.

## Fix

The pen first gets its past end from the former herd's timeline, as an undo of the release would resume it. The check
for a lost fence now reads the updated patches, because the ended pen also hid that the new herd had no fence. The model
records past ends too. The cost is one more read of the release's patch per change of herd during a release.

## Test

`tests/plans/test_changes_during_release.py`, `test_pen_that_ended_during_a_release_stays_ended_after_a_change_of_herd`.
