# An undo dropped another author's transit fence

An independent tester suspected it. Undoing a move removes the transit fence that starts from it, but the protection of
other authors' moves ran only for `scheduled_moves=cancel`.

It now covers transit fences in the undo of an edit, a change or a herd. Its message asked for a dry run, which it refused
too, so no digest could be had. A dry run now passes, with `drops_moves` as a caution, so that a terminal asks first.
`release/undo` is not refused, because that would leave herds unfenced.

`tests/plans/test_undo.py`, `test_an_undo_drops_a_colleagues_transit_fence_only_after_a_review`, shows it.
