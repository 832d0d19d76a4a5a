# Frames that the duty cycle did not count

**Found by** independent testers, on the real backend with mocks that follow the servers' source. The allowance is 36 s. None was tried on a real server.

Each case counted a prediction, or missing information, as the truth. Each now charges the worst case until the truth is known.

| How it showed | Cause | Fix |
|---|---|---|
| 67.0 s beside another tenant's private gateway | Only the predicted gateways were checked. | Every gateway that heard the uplink must have the airtime. |
| 47.4 s once a counter passed 65,535 | The frame log has 16 bits. | Its counters are extended by those of the webhooks. |
| 39.1 s with MAC commands in fragments | Only the fragment's length was charged. | 15 more bytes are charged, and refunded by the frame log from SF10 on. |
| 48.8 s behind The Things Stack | Other frames were charged only where counters can be read. | Sent and join events are charged wherever the backend keeps the limit. |
| 46.2 s after lost webhooks | A `txack` cancelled the counter read. | A gap always causes a read. |
| 48.0 s of a collar that kept joining | Join accepts needed an earlier uplink. | They are charged from the log, or at the first uplink. |
| 39.5 s after a node stopped | Unread answers were only in its memory. | It reports them with its lease, and the next owner reads the log for that uplink. |
| A second allowance after a clock step | Reading the metrics deleted the charges that seemed expired. | Such a read changes nothing. |
| No fragment at SF12 in a database failover | The first lease was less than one frame. | It covers one. |
| `check` accepted an RX1 offset, and unusable webhooks | It did not read those settings. | It checks the offset, RX2 frequency, repeater limits, format, filter, path and header. |

**Wrong guess.** That the MAC commands needed no refund. A backlogged gateway at SF12 then used 78% of its allowance, where a test requires 85%.
The broker's command topic was not used: it is optional, so the bound must hold without it.

Seed 44 of the downlink simulation then reported an uncharged frame that was in fact charged. The items of one series had equal charges, and the checker removed the wrong one.
Each item's charge now ends an hour after its own expiry, like any other item's.

A reviewer showed that a neighbour's full gateway, which heard the collars at -19 dB, then held back their release. Once a `txack` shows that a gateway serves the ranch,
those that ChirpStack must rank below it are exempt (`test_a_full_gateway_stops_no_fragment_that_a_known_sender_must_take`).

**Cost.** Until a node has such a `txack`, one full gateway delays every collar that it hears. A short fragment at SF10 or slower costs a counter read and a log read, and a faster one keeps its extra charge.

**Tests.** The last ten of `tests/reconciler/test_other_downlinks.py`, and `test_tts_check_reports_a_webhook_that_the_nodes_cannot_use`.
`test_backend_keeps_the_duty_cycle_where_the_network_does_not` keeps its limits, but now supplies the frame log. Without one, its thirteenth frame could make 36.3 s.

Two of these charges [blocked emergency releases](bugs/assumed-airtime-blocked-releases.md), and were limited or removed.
