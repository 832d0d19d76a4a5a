# One ranch with 10,000 pending versions paused every node

**Found by** an independent tester, who registered 10,000 collars in a herd each. The other ranches' webhooks and edits then timed out for 4 to 29 s at a time.

**Cause.** The health check asks for the estimate of each pending version. Each call, even one that the cache answered, rebuilt a dictionary of all
pending versions, so the check was quadratic. It also summarized all herds and rollouts of the ranch without yielding to the event loop.

**Fix.** A cached estimate is now one lookup. That alone leaves 10,000 workloads to describe and serve every 10 s, so from 64 pending versions on,
consecutive versions of one urgency are estimated as a batch. The health check reads herds and rollouts in pages of 200.

**Cost.** The versions of a batch share the estimate of its last collar.

**Test.** `test_the_work_for_many_pending_versions_is_bounded`. On two real nodes, the tester's case had no failed request and no pause.
