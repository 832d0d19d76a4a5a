# A herd became ready without `herd_ready`

## How it showed

An independent tester split a collar without coverage off a moving herd. The rest confirmed, and the event came only
when the other herd's collar did.

## Cause

Herds were checked only when a rollout ended or its awaited collar changed herd. A rollout belongs to an edit, which can
cover several herds. A herd that became ready by a contact was checked only for 30 minutes after a restore.

## Fix

Each waiting herd remembers one collar that lacks its fence, and is read again when that collar's revision, receipt or
contact changes. This replaces all three triggers. It costs a row lookup per waiting herd and check, and a read of the
herd per report of that collar.

## Test

`tests/plans/test_readiness.py`, `test_a_herd_becomes_ready_while_its_edit_awaits_a_collar_of_another_herd`.
