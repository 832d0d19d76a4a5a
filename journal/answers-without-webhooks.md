# Frames whose webhooks were lost were charged too late, or never

**Found by** the promise check: 37.3 s of 36 s at SF12, after an overload and the wipe of a node. That run cannot be traced. Reading the code gave four ways to its result.

| Cause | Fix |
|---|---|
| The answer to an uplink whose webhook was shed was found at the device's next webhook, five minutes later. Fragments took its airtime meanwhile. | The counter of an overdue device is read. |
| So was the answer to a crashed owner's last uplinks. | The successor reads those collars' logs at once. |
| A join accept whose event was shed was never charged. | A new session counts as a join. |
| A new owner's first counter could already include a fast answer. | A first read that ends too late is followed by a log read, or by the worst case. |

One of 20 runs of the workload then ended just above 36 s, which is the limit plus one join accept. That frame was not identified, but two gaps fit. An accept was charged only by the read, 7 s
after its event, and one without an event is 0.2 s longer than the reserve. An accept now counts from its event. For five minutes after any frame of the server's own,
a fence also leaves the airtime of one more fragment free. A permanent margin cost a quiet SF12 gateway 8% of its throughput.

Reading every gateway's log regularly would find all of these. It was not built: that is 10,000 entries for each of 420 gateways, during the rush.

**What is left.** A frame is unknown until its device is overdue, which takes up to a minute. Devices faster than SF10 are not watched, because their reads would replace
the webhooks that an overload sheds. Until their next webhook, their answers count among the 4.5% that P7 assumes.

**Cost.** One counter read for each lost uplink of a slow device, and up to ten after its transfer. A takeover reads the logs of about 7% of the collars, and of the overdue ones.

**Tests.** The last four of `tests/reconciler/test_other_downlinks.py`, the last of `tests/reproductions/test_assumed_airtime.py`, and `python -m tests.duty_cycle`.
