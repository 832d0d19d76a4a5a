# A recipient that had failed could wait without a limit

**Found by** an independent tester, from reading. A test of the outbox confirmed it.

**Cause.** Recipients were served in the order of their failure counts. While those with fewer failures occupied all 32 slots of each node,
one that worked again got no attempt.

**Fix.** A recipient that has failed yields for at most 5 minutes after its attempt is due.

**Cost.** If hundreds of recipients hang at once, a working one can wait behind those that are over 5 minutes late.

**Test.** `test_a_recipient_that_has_failed_yields_its_turn_for_a_limited_time`.
