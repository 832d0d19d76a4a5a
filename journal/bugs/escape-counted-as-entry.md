# An escaped animal counted as having entered the next fence

An independent tester let an animal escape and gave its herd another fence. The collar reported `not_entered`, but neither
the herd nor the next move warned of the walk.

The saved containment stays `escaped` until a return, and `has_entered` read it as a report about the active fence. It now
reads the reported containment. So do `animal_not_entered` and the `cause` of `animal_unfenced`, which had the same mistake.

`tests/plans/test_unfenced_warnings.py`, `test_escape_from_the_previous_fence_does_not_count_as_an_entry`, shows it.
