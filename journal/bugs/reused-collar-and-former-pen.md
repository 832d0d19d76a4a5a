# An undo gave a reused collar its former animal's pen

## How it showed

An independent tester retired a penned animal's collar during a release and registered it for another animal. The undo
of the release penned that animal.

## Cause

A change's patch names collars by DevEUI. A replacement updated the patches, but a retirement and a transfer did not.
The undo of a rejoin had the same fault. The checker's model had copied the behaviour in `former_keys`, although the
manual says that retiring drops individual moves.

## Fix

Retiring or transferring a collar removes it from the ranch's patches. Migration 0060 does so for existing patches, from
the collars' periods. Deriving this from the periods at each undo was rejected, because pruning deletes them. A
retirement now scans the ranch's patches, as a replacement does.

## Test

`tests/plans/test_changes_during_release.py`, `test_undo_gives_a_reused_collar_no_former_pen` and the migration's test.
