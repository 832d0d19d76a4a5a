# Group frames through gateways that could not send them

Five faults had one cause: the backend judged group frames by ranch, or by a collar's old uplinks, where the fact belongs to a gateway.
Each gateway now has one `GroupFrameSupport`, which every choice of a gateway reads.

| Fault | Effect | Fix | Rejected |
|---|---|---|---|
| A gateway lost its GPS time | Its reservation, and the uplinks of members that had not reported since, kept it eligible. The next burst got neither a frame nor unicast. | The gateway's latest reception decides. A member that nothing covers for 30 minutes leaves. | Checking only the reporting collar: the reservation would still have been used for the others. |
| The Things Stack refuses a frame after accepting the push | The event names a device without a DevEUI, and was dropped. Members waited two more reports. | The push carries a member's DevEUI as a correlation id, so the event takes the route of any webhook. The second window repeats the frame. | A new event type that is routed by ranch: a webhook's URL need not name one. |
| Three refused frames, or one refused session | The whole ranch used unicast for two minutes. Every check of a session began with a creation, which that server limits for each API key. | Refusals pause one gateway. A session is read before it is created, and a failure delays only groups without one. | |
| Basics Station reports GPS time that it has from its server | Every test frame used that gateway, so its members left, and often the whole ranch. | A missed test is repeated through another gateway. Twelve members in a row, over three frames, exclude the gateway for a day. | Comparing `gps_time` with a member's slot: it would not find a faulty transmitter, and needs a valid clock in the collar. Counting every missed test: two deaf collars would exclude a healthy gateway. |
| ChirpStack's `downlink_tx_power` | Frames bypass the server, and asked for 29 dBm where it allowed 14. | The nodes get the value, and the check compares it with the region's file. Link predictions use it too. | Retrying with less power after `TX_POWER`: a gateway does not refuse a power that only its antenna makes illegal. |

With less power, the rule for the data rate would have chosen SF12, whose frames are longer than the distance between two windows. It now
chooses only among rates whose frames fit.
