# Every urgent removal disregarded assumed airtime

**Found by** a reviewer, by reading. **How it showed:** on a gateway without records, an urgent edit without a fence was enqueued where a fence waits, so it could exceed the duty
cycle. Only an emergency release may do that. So could the notice that activates an urgent fence, which also has no fence of its own.

**Cause.** The scheduler took any urgent assignment without a fence for a release.

**Fix.** The store marks the assignment, by its edit's kind. An urgent undo or cancellation that leaves no fence still counts, because it can restate a release that has not arrived.

A tester showed on a real node that this caused a regression: the console's **Remove fence**, sent before a release had arrived, superseded it, and no collar was released.
A removal now also counts for each collar that has an unconfirmed release among its superseded versions, unless an undo or another immediate fence has followed it.

**Cost.** Where `check` fails, an urgent removal waits like a fence.

**Tests.** `tests/plans/test_release_assignments.py`, `test_only_a_removal_takes_the_role_of_a_release_that_it_supersedes`, and `test_a_device_that_the_key_cannot_read_leaves_airtime_only_for_a_release`.
