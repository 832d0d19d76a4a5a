# How does a multicast frame hit a window of 40 ms?

Group delivery needs a frame to leave a chosen gateway within about 20 ms of a chosen time. Every extra 50 ms of window adds
15% to the energy of a report at SF7. Both servers had to be shown to do that before the backend could rely on it.

## Method

The Things Stack 3.36.2 and ChirpStack 4.20.2, built [as before](real-network-servers.md) except that ChirpStack needed no change,
with Gateway Bridge 4.1.2 and Mosquitto. They ran on loopback at load averages of 15 to 28 on 8 cores. Two simulated packet forwarders
recorded each request: its arrival, its time, its channel and its bytes. **No real concentrator was involved**, so "error" is
the difference between the requested time and the time that the forwarder was told. All trials used EU868.

## Options

| Server and path | Frames | Result |
|---|---|---|
| The Things Stack, multicast device, GPS gateway, pushed 3 s ahead | 40 | All at the chosen gateway with no error. They arrived 2.72 s ahead (median), and at least 0.79 s ahead. A push took 30 ms (median). |
| The same without GPS, no delay on the backhaul | 7 | 2.5 to 10.5 ms early |
| The same, with the last uplink delayed by 50 ms; by 200 ms | 7; 7 | 52 ms early; 202 ms early |
| ChirpStack's multicast queue, `GPS_TIME` | 15 | **All arrived after their own time**, by 0.07 to 1.06 s. The time itself was 5.006 to 5.053 s after the request. |
| ChirpStack's multicast queue, `DELAY` | 15 | Sent 0.07 to 1.03 s after the request |
| The gateway's MQTT command topic, published 3 s ahead | 40 | All at the chosen gateway with no error, at least 2.97 s ahead. The gateway's acknowledgement took 5 ms (median). |

ChirpStack stores one value as both the time to emit an item and the time to dispatch it, so no margin can make `GPS_TIME` early enough.
`DELAY` would need a window of a second. Class B groups were not tried: by the source they are dispatched ahead, but the server
picks the ping slot, and a group has one set of gateways for all its frames.

So The Things Stack is used through its API, and ChirpStack is bypassed through its broker. That costs an MQTT account, and one
error line in ChirpStack's log for each frame, because it sees the acknowledgement of a downlink that it did not send. In return,
ChirpStack stores nothing, and a gateway's refusal is known at once.

Without GPS, the frame is early by the delay of one uplink on the backhaul plus half the median round trip, which on a cellular link exceeds the tolerance. The server also dropped
every frame until the gateway had acknowledged five downlinks. Only gateways whose uplinks carry GPS time are therefore used.

## Who owns the frame counter?

The design had each owner reserve counters durably. Normally the server assigns them, which a collar that sleeps through most
frames could only track loosely. With `skip_payload_crypto_override`, The Things Stack takes the counter and the ciphertext from the
push, and accepted counters from 130,000,000 in steps of 70,000. On the MQTT path the whole frame is ours. The counter can then be a function of time:
nothing is reserved, a restore loses nothing, and a replayed frame is invalid in every other window. Neither server learns the application key.

## Other behaviour of The Things Stack

| Trial | Observed |
|---|---|
| Pushed 2.4 s; 2.7 s; 10 s ahead | Refused; sent; passed to the gateway 5.1 s ahead |
| A repeated counter | Refused |
| A second frame 0.3, 0.5 or 0.8 s after the first; 1.2 s after it | Accepted and never sent; sent. The first model lacked this rule. |
| Four frames 1.2 s apart, pushed together | All sent |
| Two frames pushed in reverse order of time | The earlier one is accepted and never sent. |
| Two sessions overlap on one gateway | The later push is accepted and never sent. |
| Two gateways with different `group_index` | Both transmit at the same time. |
| A key without any one of the four rights | The adapter and `check` both say so. |

Wrong guesses: a session with no `keys` at all is refused by the Application Server, and a key id by the Network Server. An empty key id satisfies both.

## Whole rollouts

Scenario `mixed-groups`: 80 collars, 51 of them with group firmware, get a move and then a redraw. Each row is one run of about an hour in real
time, at load averages of up to 44. Every run confirmed all 160 assignments without a violation. Where two figures stand, they are real / simulated.

| Server | Assignments served by group frames, of 102 | Group frames | Group fragments received | Downlinks per confirmation | p99 with group firmware, s |
|---|---|---|---|---|---|
| The Things Stack | 102 / 101 | 27 / 27 | 253 / 252 | 0.63 / 0.67 | 267 / 164 |
| ChirpStack | 101 / 102 | 35 / 27 | 252 / 256 | 0.69 / 0.68 | 548 / 312 |
| The Things Stack, another ranch, a node killed for 240 s during the move | 99 | 40 | 252 | 0.69 | 818 |
| ChirpStack, the same | 80 | 34 | 233 | 0.69 | 631 |

The first two rows ran at commit 6c7c761, and the others at f95a9c3. The latencies of single runs cannot be compared: each run has only a few groups, and draws
their burst times anew, anywhere in 300 s.

In the last row, 22 members of one group got nothing in the burst that coincided with the killed node's return, and waited for the next one. The probable
cause is that the ranch changed its owner in mid-burst, so the new owner had seen only the last member's report.

Behind a Mosquitto with TLS, a password and the documented access list, the adapter published its frame. It refused an untrusted certificate, and
reconnected after the broker had been paused for 29 s.

## The simulator

Simulated collars verify the real MIC and decrypt the real ciphertext, so a run tests the adapters' keys and counters too.
The simulated broker is 110 lines of our own. The library amqtt would add eight packages to every production install, and the simulator needs no routing.

An empty window is not an event. A collar lists its windows when it transmits, a frame looks its members up by address, and the receiver's time is
charged at the next uplink. Without group firmware, every gateway frame and confirmation time stayed identical on one cell each of `dawn`, `field` and `storm`.

## Signed groups behind the real servers

`interop` with `collar.group_fraction = 1` and `warmup_s = 1500`, in real time, on the same builds of both servers, at load averages of 30 to 55 on 32 cores.
The code was that of the first signed backend, before the wide brief report, the longer burst slots and the groups of 64. Each run confirmed all 400
assignments without a violation, through a redraw and a killed node. Figures are real / simulated, from one run each.

| Server | Assignments served by group frames | Group frames | Downlinks per confirmation | p50, s | p99, s |
|---|---|---|---|---|---|
| The Things Stack | 260 / 295 | 87 / 101 | 0.33 / 0.28 | 300 / 152 | 637 / 328 |
| ChirpStack | 247 / 298 | 93 / 108 | 0.20 / 0.28 | 223 / 246 | 379 / 637 |

So both servers carry frame counters below 65,536 under the keys of a session period, and the collars verify the signatures. The latencies differ in both
directions, as they did before, because each run draws its few burst times anew. No run crossed the end of a session period on purpose, or had a gateway without GPS.

### With the final wire format

These runs used commit aebcb4f3, which has compact groups, groups of 128 and several networks. All three ran at the same time, with seed 1 and a timeout
of 40 minutes, at load averages of 6 to 39 on 32 cores. The runs with groups had the settings above. The unicast run had its own instance of the server.

| Server | Delivery | Confirmed, of 400 | Violations | Assignments served by group frames | Group frames | Downlinks per confirmation | p50 / p99 / maximum, s |
|---|---|---|---|---|---|---|---|
| The Things Stack | Signed groups | 400 | 0 | 271 (68%) | 44 | 0.11 | 230 / 537 / 619 |
| The Things Stack | Unicast | 400 | 0 | 0 | 0 | 1.54 | 173 / 607 / 753 |
| ChirpStack | Signed groups | **376** at the timeout | Unchecked | No report | | | Over 600 for the p99 |

**The run on ChirpStack is not a pass.** The start and the warm-up left it 13 minutes for the rollout. Its partial history shows:

- Three herds enforced the redraw within 7 minutes of the first edit, with 34 sent unicast downlinks in the whole ranch by then. So group frames of the new format
  do reach the collars through ChirpStack.
- In the fourth herd, 38 of 50 collars got the redraw, apparently by unicast after their routine reports. The other 12 had neither version, which makes 24 assignments.
  They reported at about 250 and 550 s, so their next reports were due about 45 s after the timeout. Nine of them had no downlink event.
- The restarted node could not read a gateway's log: `fetch_gateway_log` gave up at its limit of 120 s, after 1,201 entries. ChirpStack streams ten stored entries a second,
  so a longer log cannot be read within that limit. No node logged another failed task.

Why group frames did not serve the fourth herd is **not known**. An unread log can leave assumed airtime in the gateway's account, but the account was not inspected, and the herd
was already on unicast before that read failed. The same herd was also the last behind The Things Stack. Repeat the run with a timeout of an hour, and read the accounts after the restart.

### Repeated with time to finish

New builds of both servers, ChirpStack with SQLite and optimization level 1, and no timeout. The load average was 25 to 110 on 32 cores. Each run confirmed all 400
assignments without a violation, through a redraw and a killed node.

| Server | Commit; seed | `gateway_frame_log_read_batch_size` | Served by group frames | Downlinks per confirmation | p50 / p99 / maximum, s |
|---|---|---|---|---|---|
| ChirpStack | 014a94c4; 1 | 1,000, as the manual says | 275 | 0.26 | 217 / 372 / 640 |
| ChirpStack | 014a94c4; 1 | 10, the default | 325 | 0.32 | 220 / 372 / 399 |
| ChirpStack | ca724c2d; 2 | 1,000 | 299 | 0.21 | 228 / 367 / 594 |
| The Things Stack | ca724c2d; 2 | | 294 | 0.13 | 255 / 491 / 652 |
| ChirpStack | 5feba506; 3 | 1,000 | 273 | 0.12 | 248 / 456 / 653 |
| The Things Stack | 5feba506; 3 | | 319 | 0.16 | 169 / 518 / 551 |

Only the server with the default batch had the failed read of a gateway's log, so that was a missing setting. `network-server check` did not look for it: it passed while a log was
short, and then advised a longer one. It now times its read. The guess that the unread log had sent the fourth herd to unicast is not supported, because the second row has that failure and the most
group deliveries. That herd's delay did not recur, and its cause stays unknown.
