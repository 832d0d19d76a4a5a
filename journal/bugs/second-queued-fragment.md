# Two fragments were queued for one collar in a failover

**Found by** the promise check, once in about a thousand downlinks under faults, behind The Things Stack.

**Cause.** A new owner listed a queue before its first push only if it had loaded the edit before it heard the collar. A standby without the database loads the edit later,
while the former owner may have answered the same uplink, or one that the new owner missed. This was found by reading.

It was not the cause in seed 77, which still had 5 of 819 afterwards. There a node's link to the server was cut for 25 s, and the second items appeared within 3 s of its return.
That points to pushes that had long timed out, and were delivered then.

**Fix.** For a minute after a takeover, a collar's first uplink and any gap make its queue unknown, so the next push lists it first. A request that times out now resets its
connection, so that the kernel does not retransmit it after a partition.

**What has no fix.** The API has no conditional push. If both owners list an empty queue, or a paused node or a proxy delivers a push late, two items are queued. That costs one frame.
The promise check cuts links with such a proxy, so it can still report this. ChirpStack's fixed item id prevents it there.

**Cost.** One listing for each collar that is heard in that minute.

**Test.** `test_new_owner_lists_the_queue_after_an_uplink_that_the_former_owner_may_have_answered`, and the last of `tests/network/test_http1.py`.
