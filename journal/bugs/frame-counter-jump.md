# A jump of a frame counter blocked the node

**Found by** an independent tester. An unregistered device behind ChirpStack sent the counters 1 and 1,000,000,000, and other ranches got 503 for tens of seconds.

**Cause.** To estimate the answers to missed uplinks, the node iterated over every skipped counter.

**Fix.** A counter read covers at most the latest 3,600 uplinks. No device can send more in the hour for which an answer counts.

**Test.** `test_a_jump_of_the_frame_counter_covers_at_most_an_hour_of_uplinks`.
