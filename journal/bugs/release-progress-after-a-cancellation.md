# The progress of a release covered only one herd

## How it showed

An independent tester cancelled a move in one of two released herds. `GET release` then showed every collar as
confirmed, although one of the other herd still enforced its fence.

## Cause

The cancellation assigned that herd's release again under an edit of its own, and the route returned whichever herd's
edit came first.

## Fix

It returns the release's own edit, and counts each collar by the last edit that assigned it a release.

## Test

`tests/plans/test_changes_during_release.py`, `test_progress_of_a_release_covers_all_herds_after_a_cancellation`.
