# ChirpStack's broker instead of a read for each uplink

## Problem

A frame with only MAC commands causes no event, so a node [read the device's counter](unreported-downlinks.md) after each uplink without a `txack`. At the dawn peak that is nine uplinks in ten.
Each call is authorized in ChirpStack's PostgreSQL, where it competes with uplinks. In a profile, the reads were about 15% of a node. Another tenant's devices cannot be read at all, so each of their uplinks was
assumed answered, and only a stream of the gateway's frame log could refund that.

Every downlink passes the broker as a command. But [silence proves nothing](transport-cost.md#chirpstack): the broker may drop a message, the account may lack the right, or the gateway may be elsewhere.

## Options

| Option | Outcome |
|---|---|
| Charge the commands, and drop the counters | Not built. It is exact, but a second ledger must be matched with reservations and `txack` events, and a gap in the subscription has no fallback. |
| Hold each uplink's charge until the gateway's statistics confirm the commands | Not built. An uplink would count as answered for 40 s instead of 8. By calculation, that takes 7 to 22 s of a gateway's two 36 s allowances at the peak. |
| Read each twelfth uplink as an audit | Not built. It finds a wrong broker after an hour, where statistics need 30 s. |
| The commands only decide which reads to skip | Chosen. Counters are cumulative, so a skipped read is deferred and not lost, and every doubt selects the old path. |

Three things make silence evidence:

| Doubt | Evidence |
|---|---|
| The connection is dead or behind | A probe on a command topic returns behind all earlier commands. It is sent after the read is due, so it needs no assumption about clocks. Callers share it, and there are at most ten a second. |
| The account may not read commands. Mosquitto grants such a subscription, and delivers nothing. | The same probe. |
| The gateway is on another broker or prefix, or a command was dropped | Its statistics must arrive, and count no more frames than there were commands. A refused command leaves a surplus, which is kept for only 20 s, so that it cannot hide a later loss. |

A frame to a relay has the relay's address and answers another device, so it suspends its gateway for 30 s.

**aiomqtt was rejected for this connection**, from its design and without a measurement. It reads one packet for each iteration of the event loop, and its iterator starts a task for each message.
A loaded node sleeps between batches, so it would have become the slow client for which brokers drop messages. A client for QoS 0 on asyncio's streams has 80 lines, and shares its codec with the simulated broker.

## What remains

- A dropped command is uncounted until the next statistics. If those are dropped too, it is uncounted until the device's next read. Both need a drop while probes return within 2 s.
- Each device is still read once after a takeover or a cold start, which is when a server has the least to spare.
- The simulator's own ChirpStack publishes no commands or statistics, so simulated scenarios test only the reads. The load generator's does.

## Results

**Against the real server.** `interop` ran behind ChirpStack 4.20.2, Gateway Bridge 4.1.2 and Mosquitto, with a patch that also made every skipped read. All 667 showed an unchanged counter.
Another 357 reads were not skipped, nearly all during the first ten minutes of the rollout, with its killed node. After its thirteenth minute, 350 were skipped and 12 made. All 400 assignments were confirmed without a violation.
`tests/integrations/test_real_broker.py` compares the monitor with the MAC commands that a gateway gets after a join. The simulated packet forwarders had sent no statistics, and now do.

**CPU time.** One node with 60,000 collars ran at 900 uplinks a second, beside one behind The Things Stack, on a busy machine. The broker's evidence takes a minute to begin, so the first phase shows the reads:

| µs per uplink, in three phases of 20 s | Node | All services |
|---|---|---|
| The Things Stack | 323; 328; 339 | 664; 690; 707 |
| ChirpStack | 540; 454; 473 | 909; 802; 842 |

What remains is spread out. In a profile of that node, charging each uplink as answered was 4.4%, the timers and the refund 3.8%, and leases 2.6%. The first two go to cache misses on three gateways' accounts.

**After a cold start** with three million collars, finding the overdue devices stalled a node for 40 to 100 ms each second, because it scanned every inherited collar. They are now in a heap.

**A million collars**, on 10 nodes and 16 cores at 15,000 uplinks a second, with commit e1b43744. On a quiet host, one run behind ChirpStack cost 1.41 times The Things Stack. I expected that its 40 s had
ended before the broker's evidence began, and ran four phases of 20 s, once for each server. The host withheld 441 s and 607 s of CPU time from those runs and the ones before them:

| µs per answered uplink | Nodes | All services | Uplinks refused, of 300,000 | Enqueues |
|---|---|---|---|---|
| The Things Stack | 388; 347; 349; 377 | 803; 696; 724; 751 | 0 | 33,700; 27,000; 25,600; 25,600 |
| ChirpStack | 576; 488; 495; 520 | 949; 849; 829; 860 | 29,292; 971; 488; 13,426 | 13,300; 15,200; 16,300; 16,600 |

The ratios are 1.14 to 1.22, but **this does not show the target of 1.25**. The withheld time raised The Things Stack's figure by a quarter, ChirpStack did less work and refused uplinks, and its nodes still cost
1.4 times as much. The guess was probably wrong too: the later phases are no cheaper than the second. The load generator does not count the reads, so the share that was skipped at this size is unknown. Count that first.
