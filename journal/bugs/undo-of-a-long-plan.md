# The undo that would restore a long plan always timed out

An independent tester dropped a plan of 730 moves, and every undo got 503 after 5 s. Saving a plan gets 20 ms for each move,
but an undo does the same work and had the default timeout.

An undo's size is known only under the ranch's lock, so every undo now has the 60 s of a release's undo. It can therefore
wait that long for a lock. A release or an urgent edit still aborts it.

`tests/api/test_preemption.py`, `test_an_undo_may_take_as_long_as_the_plan_that_it_restores`, shows it.
