# A move from more than 16 fences lost handovers without a warning

A reviewer read that the warnings decide a handover by geometry, while a version names at most 16 predecessors. A rejoin
of 17 different pens beside the paddock confirmed that nothing warned.

A due move now warns `no_handover` for the collars whose fence can be beyond the limit. Among fences that hold equally many
animals it names all, so it can name a collar that does get its handover.

A second reviewer showed the same for a scheduled move. That now warns for all its collars if their plans lead into it from
more than 16 joining fences.

The first reviewer also noted that unconfirmed moves count as one open fence. That is right for edits that apply at once: each
needs an uplink, which reports the previous one. Counting them all would warn of a danger after nine redraws. Stored moves
can exceed the count, and that is the stated limit of 8 moves.

`tests/plans/test_unfenced_warnings.py`, `test_move_from_more_fences_than_a_handover_can_name_warns`, shows it.
