# A standby without the database queued a second fragment

An independent tester killed an owner after it had queued fragments, while the database did not answer. The standby queued another one for
every collar but the first.

A new owner checked a collar's queue for an inherited item only if it had added the collar before its first uplink of the ranch. A standby
whose reload times out adds each collar at that collar's own first uplink. It now checks every queue whose collar it has not heard, if the
fence was assigned before its first uplink. That costs one more request for each such collar.

`tests/reproductions/test_rerouted_webhook_queues_second_fragment.py` shows it.
