# A herd stayed ready although a collar reported no fence

**Found by** an independent tester, with a network server whose clock was 30 minutes behind.

**Cause.** A receipt has the time of its arrival, and a report kept a timestamp that was less than an hour old. The report of the loss therefore seemed to precede the receipt.

**Fix.** The latest report of a version below the confirmed one counts as current if it has the same delay as its predecessor. A report that confirms a fence still does not, because a backlog has a constant delay too.

**Test.** `test_a_slow_server_clock_hides_no_lost_fence`.
