# Undoing the undo of a release left retired collars fenced

## How it showed

An independent tester released a ranch, undid that, and undid the undo. A retired collar that had not yet reported kept
its fence.

## Cause

The first undo withdrew the retired collars' release, and only a change of the kind `release` assigned one.

## Fix

An undo that puts a release back into a herd's timeline assigns it to the retired collars too. Undoing an edit that
fenced a released herd does not, because that emergency can be long over.

## Test

`tests/plans/test_changes_during_release.py`, `test_restored_release_reaches_a_retired_collar`.
