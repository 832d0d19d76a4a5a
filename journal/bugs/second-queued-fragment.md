# Two fragments were queued for one collar after a fault

**Found by** the promise check, once in a few thousand downlinks under faults, behind The Things Stack.

## The first fix

A new owner listed a queue before its first push only if it had loaded the edit before it heard the collar. A standby without the database loads the edit later,
while the former owner may have answered the same uplink. So for a minute after a takeover, a collar's first uplink and any gap make its queue unknown. A request that times
out also resets its connection, so that the kernel does not retransmit it after a partition.

The check still failed, always just after a node's link to the server had returned. **Wrong guess:** that the remainder had no fix, because a late push cannot be refused.

## The causes

We let the check cut only that link, for up to 12 s, and logged each listing, push and transmission in the mock. A push carries the time of its decision in its id.
Its proxy holds the bytes of a cut link, as a reverse proxy or a paused server does. In 200 s, 6 of 1,109 downlinks left a queue of two. None was the unavoidable race.

| Downlinks | Sequence | Fix |
|---|---|---|
| 5 | The ranch moved. The new owner listed the empty queue, and pushed a fragment, which was sent. Then the former owner's push arrived, 8 to 10 s late. The next push had no listing, and the queue could stay one fragment behind. | Each push follows a listing, until a minute after a takeover or an unanswered push. |
| 1 | A push timed out, and the same node listed the queue. When the link returned, the server executed the listing 6 ms before that push. | Such a listing is repeated if it began within 0.5 s of the server's first response, or before it. |

Afterwards, the same faults gave 0 of 1,062, and another seed 0 of 1,459. The two fixes were not measured separately.

**Cost.** A waiting collar gets up to three more listings after a takeover or a timeout. A repeated listing misses the receive windows, so its fragment leaves with the next uplink.

## What has no fix

The API has no conditional push, no deadline for a push and no deletion of one item. A late push can still arrive between another node's listing and the transmission
of its item, or after more than a minute. That costs one frame. ChirpStack's fixed item id prevents it there.

| Option | Why not |
|---|---|
| `Expect: 100-continue`, so that a cut link holds only the head of a push | It adds a round trip to every push, of the 200 ms before the server reads the queue. A cut after the interim response still holds the body. |
| No push for a minute after a takeover | Every fence and release of the ranch would wait, to save one frame. |
| Replacing the queue | It [loses other services' items](../shared-device-queue.md). |

**Tests.** `test_new_owner_lists_the_queue_after_an_uplink_that_the_former_owner_may_have_answered`, `test_each_push_follows_a_listing_until_no_late_push_can_arrive`,
`test_tts_listing_that_can_have_overtaken_an_unanswered_push_is_repeated`, and the last of `tests/network/test_http1.py`.
`test_a_delayed_push_of_a_former_owner_queues_no_second_fragment` is the expected failure for the remainder.
