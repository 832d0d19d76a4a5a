# Updating a postponed destination closed its corridor

**Found by** an independent tester, who ran `plan postpone` and `plan update` while a transit fence was due. The herd returned to its origin.

**Cause.** A due transit fence stays if the next move is no later than its destination was. It knew only the destination's first time.

**Fix.** The operation that replaces a postponed destination records its time in the transit fence. Recording it at the postponement would
have missed the plans that are already saved. It costs nothing.

**Test.** `test_a_due_transit_fence_lasts_until_its_postponed_destination`.
