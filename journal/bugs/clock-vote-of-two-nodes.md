# A wrong clock on the primary's host was not outvoted with one node down

An independent tester read this in the code. The node on the primary's host shares the database's clock, so only its peers can tell it
that both are wrong. With one of three nodes down the vote was a tie, and that node served the wrong time alone, which makes moves due early.

Stopping at every tie would let a wrong clock on a standby's host stop all writes, releases included. So a dissenting node now also
reports whether the database's clock has stepped, by its monotonic clock, since the two last agreed. Such a witness breaks the tie. The
cost is that both nodes refuse requests until the clock is corrected, as three do. Two clocks that drift apart slowly remain a tie.

An independent tester then paused a peer together with its clocks. It saw the same step, and stopped the healthy node. The node that
counts the vote must now have seen the step too.

`test_one_peer_outvotes_the_database_only_if_both_saw_that_clock_step` in `tests/server/test_clock_skew.py` shows it.
