# Moves that a release had suspended could not be dropped

## How it showed

Independent testers stopped a plan during a release and undid the release. The herd made the move. A rejoin during a
release was refused, or was reverted by the release's undo, and a cancellation got `not_pending`.

## Cause

Suspended moves are in the release's patch, and those operations saw only the timelines.

## Fix

`PlanState` has the patches of the releases, and `domain/amending.py` applies a plan, a cancellation and a rejoin to them.
The operation's own patch marks these moves, so its undo suspends them again while the herd is released. Restoring them
as ordinary moves would have been shorter, but would pen an animal during a fire.

Removing a herd's move from the release's patch does not work: herds that were split during the release share that part.
Each herd records the dropped keys in its own copy of the release's move instead.

A plan that dropped every suspended move would have made `plan rotate`, and each program that reads and saves a plan, lose
them. So a plan keeps those that it repeats in `suspended_moves`.

The new test also showed that a herd's `suspended_moves` never had its pens. They were computed before the cohorts had
their collars.

A reviewer found that the first version returned a move only to the release from which it had been dropped. Under a later
release it became an ordinary move, and fenced the herd. It is now added to that release's patch.

An undo still got `superseded`. It is now applied to the plan that would resume, and the difference is written to the
release's patch. It stays refused if that would remove a later transit fence, whose author no review would protect.

## Cost

Loading the plans of a released herd takes one more query. A suspended move still cannot get another time: an edit's time
is immutable, and a new edit is an ordinary pending move.

## Test

`tests/plans/test_suspended_moves.py`. The model predicts the same, and compares each herd's `suspended_moves`.
