# Restoring a release suspended a colleague's pen

## Symptom

An independent tester found that undoing the undo of a release removed a pen that someone else had saved since, without
a review.

## Cause

That undo saves a new release, and returned before the check for later moves.

## Fix

It gets 409 like any other undo, unless it was reviewed. A release itself is still never refused.

## Tests

`test_a_restored_release_suspends_a_colleagues_pen_only_after_a_review`.
