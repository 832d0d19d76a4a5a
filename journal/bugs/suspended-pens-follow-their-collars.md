# A collar that left a released herd lost its pen

## How it showed

An independent tester moved a penned animal to a herd that had been fenced again during a release. The undo did not
restore the pen. Retiring or transferring such a collar dropped the pen with no warning.

## Cause

The undo restores pens only in the herds that it reverts. The reverse was wrong too: a collar that joined a released herd
got back a pen that had resumed and ended since.

## Fix

A change of herd takes the pen out of the former herd's release. It goes into the new herd's release, or resumes at once if
that herd is fenced. In a herd with no fence and no release it is dropped, which needs `confirm_fence_removal`.
Retirements and transfers warn `drops_suspended_moves`.

Keeping the pen suspended until the ranch's undo was rejected. There is no such undo once the last released herd is
fenced, merged or undone by itself, so the pen would be lost later, by a request that does not concern its collar.

## Test

`tests/plans/test_changes_during_release.py`. The model requires the warning for each suspended pen that is lost.
