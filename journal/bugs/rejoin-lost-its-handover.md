# A rejoin lost its handover

## How it showed

An independent tester found two rejoins that unfenced an animal: one while an urgent undo was undelivered, and one of a
penned animal together with a collar that lacked the herd's urgent fence.

## Cause

An edit that assigns the due fence again inherits the options of an undelivered one. For a rejoin, inherited urgency
implied no handover. The edit was also shared by all collars with that fence, whatever their own due version was, so a
later cancellation took the handover from a rejoined animal too.

## Fix

A rejoin's urgency only speeds up its delivery, like that of an undo. If an edit inherits the lack of a handover, the
cohorts that need one get a separate edit. Always separating them was rejected, because the edit's progress would then
cover fewer collars in ordinary use. The cost is one more version in that case, whose collars the first edit's progress
does not count.

## Test

`tests/plans/test_undo.py`, `test_rejoin_keeps_the_handover_of_an_undelivered_urgent_undo` and
`test_penned_collar_keeps_its_handover_while_another_lacks_an_urgent_fence`.

The first fix had also loosened the checker, which demanded no handover whenever the due move stayed the same. The
model-based test now demands one again if the API has shown that every collar of the herd has that move and no open
fence (`tests/checker/test_model_reversals.py`). The simulator's replay has no such listing, and keeps the looser rule.
