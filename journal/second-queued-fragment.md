# Two fragments were queued for one collar in a failover

**Found by** the promise check, once in about a thousand downlinks under faults, behind The Things Stack.

**Cause.** A new owner listed a queue before its first push only if it had loaded the edit before it heard the collar. A standby without the database loads the edit later,
while the former owner may have answered the same uplink, or one that the new owner missed. This was found by reading; the recorded case was not traced.

**Fix.** For a minute after a takeover, a collar's first uplink and any gap make its queue unknown, so the next push lists it first.

**What has no fix.** The API has no conditional push. If both owners list an empty queue, or a paused one resumes with its push, two items are queued. That costs one frame.
ChirpStack's fixed item id prevents it there.

**Cost.** One listing for each collar that is heard in that minute.

**Test.** `test_new_owner_lists_the_queue_after_an_uplink_that_the_former_owner_may_have_answered`.
