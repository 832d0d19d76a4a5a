# A recipient that had failed could wait without a limit

**Found by** an independent tester, from reading. A test of the outbox confirmed it.

**Cause.** Recipients were served in the order of their failure counts. While those with fewer failures occupied all 32 slots of each node,
one that worked again got no attempt.

**Fix.** A recipient that has failed yields for a minute for each failure, and for at most 5, after its attempt is due. The first fix
gave each 5 minutes. A second tester showed that a recipient then waited 75 s after one 503, behind 192 that kept timing out.

**Cost.** If hundreds of recipients hang at once, a working one can wait behind those that are over 5 minutes late.

**Tests.** The last two of `tests/storage/test_notifications.py`.
