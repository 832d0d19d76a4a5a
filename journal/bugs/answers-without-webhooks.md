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

## Seed 16

**Found by** `python -m tests.duty_cycle --seed 16`: 36.8 s of 36 s. A rerun with a trace of every frame and charge gave the same figure. At the edit, 14.5 s were
sent and 3.0 s charged. **Wrong guess:** the killed nodes. Neither owned that ranch.

| Cause | Fix |
|---|---|
| A device with one heard uplink was expected after 300 s, so it never became overdue. | An unknown interval counts as 30 s, also after a join, and for an inherited collar whose last uplink was answered. |
| A gap was read 9 s after the uplink that showed it, and two more fragments were paid meanwhile. | It is read within a second. |
| A join left the counter at 0, which looked like no frame. | The read compares the session too. |
| The answers to a session's last, lost uplinks were never charged once the device had rejoined. | A new session causes a log read from the last accounted time. |

`python -m tests.downlinks --lost-webhooks` runs one ranch of that workload in virtual time. Before the fix, 8 of 2,000 seeds exceeded the allowance, and another 163
ended with less stored than sent. After it, none of 6,000 did either.

**Cost**, for devices at SF10 or slower: up to nine counter reads after a join or an owner's first uplink, and a counter read and a log read for a gap or a join.
