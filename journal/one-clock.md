# One clock, and no promise that depends on uplink order

This replaces the design of [wrong-timestamps.md](wrong-timestamps.md).

## Problem

Release 0.1.0 let network server timestamps set a clock per ranch and order each collar's uplinks. A duplicate that
was restamped 48 s later ended `synced`, and timestamps that stepped back a day stopped delivery, also after a
restart. The root was that the backend could not refuse a wrong timestamp, because an accelerated simulation looks
exactly like one.

## Where acceleration goes

Only the last option was built.

| Option | Assessment |
|---|---|
| A header with the simulated time | Production nodes would parse it, and periodic work has no request. |
| A table of offsets in the database | One commit for each skip of idle time, and none during a failover. |
| One memory-mapped word per ranch, read by the simulator's own entry point | No I/O on a read, and it survives kills and partitions. `cuesta serve` has no option for it. |

## Proving a storage loss

A protocol 1 report has no nonce, and those collars cannot change. Only the last option was built.

| Option | Assessment |
|---|---|
| Believe a lower version with a higher frame counter | A loss restarts the session, and sessions have no order. |
| Resend the confirmed fence, and believe its progress | A replay of the first transfer reports the same progress. |
| Send a fragment of an unused higher version | A healthy collar would begin that transfer, and poll fast for 12 hours. |
| Send a fragment of the confirmed version in a transfer that no fence uses | A healthy collar ignores it, and the answer cannot predate the confirmation. It needs no stored state, and costs one 5-byte downlink. |

### Collars that ignore the probe

A collar that stored a later move after its loss ignores the probe. That receipt was first taken as the proof, and the rule was
wrong three times: for short reports with a late confirmation, for delayed reports of a stored plan, and for a delayed report from
before the first fence. Each fix narrowed it. The last compared timestamps, and left some real losses unproved.

Listing the collar's rules showed a second dead end. The highest version ever activated survives the loss, and the collar ignores
all lower ones: the probe and its due fence too. That version can be unknown to the backend, after an unreported early activation
or a restore. Such a collar was unfenced and `not_receiving` until the next edit or move. Only the last option was built.

| Option | Assessment |
|---|---|
| Reissue when the probe is unanswered | Replayed reports are never answers either, so a long replay would end `synced`. |
| Probe each version that the collar can have activated | A restore can lose any number of them, and a healthy collar would begin the transfer. |
| Send a whole malformed body of a version above all others | Every collar reports the failure, which blocks nothing. The version is a hash of the confirmed and last versions, so the answer cannot predate the confirmation. |

This challenge replaced the rule about stored moves. It did not replace the probe: a healthy collar that answers it discards a partial
transfer, and sends about 4 more bytes in each report until its next fragment. Release 0.3.0 accepts those costs and has no probe, because a
healthy collar is tested only when an old report is taken for its latest.

Two wrong guesses concerned 11-byte reports. The answer and the active section take 95 bits, so they cannot be required in one frame.
And a collar that acknowledges downlinks sends the answer first, so further probes kept the active section out of the reports that
followed. Probing now stops at the answer.

A collar that has confirmed nothing has nothing to prove, and is not `synced`. Its plan is reissued on evidence alone: it answered
the challenge, and then took none of about seven fragments.

## Which uplink is the latest

A lower counter is a reset or a replay, and one uplink cannot tell which. Requiring a period of silence would delay
every reset by that period. Three rising counters alone would accept three restamped duplicates, so the last 16
uplinks are also remembered by a 4-byte hash. The state is stored with each contact.

A restart just after the server's clock has stepped back has old timestamps, so it is recognised by timestamps that
advance at the rate of the node's clock. The wrong guess was that no replay does so: webhooks that failed in an outage
and are retried after equal delays do. Such a series must therefore also last two idle intervals with no other uplink.

Three restamped uplinks from before those 16 still passed as a reset, and set an old position and a false escape. Such a series is now
answered as before, but its positions count only after 9 minutes. A collar that reports every 300 s loses none by that.

## Clock skew

Comparing with the database only periodically would leave up to a second of wrong decisions after a step, so the
database's time is extrapolated with the monotonic clock and compared on every read. A node on the primary's host
agrees with a wrong database, so heartbeats carry each node's verdict, and a node that is outvoted stops too.

## Measurements

Both clocks, with `python -m benchmarks.system_runs clocks` on a 32-core virtual machine whose load average was up to
62. Latency p50 / p99 / maximum in seconds; no run had a violation. The difference on seed 3 is within one report
interval, and was not traced.

| Seed | Accelerated | Real time, unmodified nodes |
|---|---|---|
| 1 | 85 / 219 / 320 | 82 / 219 / 320 |
| 2 | 82 / 202 / 222 | 82 / 202 / 222 |
| 3 | 82 / 214 / 216 | 82 / 202 / 214 |
| 4 | 85 / 180 / 208 | 85 / 180 / 208 |
| 5 | 81 / 205 / 206 | 82 / 205 / 206 |

The p99 of `dawn` in minutes, with no other change to delivery:

| Run | Release 0.1.0 | One clock |
|---|---|---|
| In process, seeds 101, 102, 103 | 51.2, 52.2, 48.4 | 51.2, 53.0, 48.1 |
| Full cluster, seed 101 | 51.5, as published | 51.7, on the loaded machine |

An idle uplink with three copies, and its contact, cost the reconciler 12.6 to 13.1 µs, up from 10.0 to 10.2 µs (three
alternating runs on a quiet machine). The cost of the larger contact row was not measured.

## The load generator against a running cluster

Such nodes cannot share the fleet's clock. Running the fleet in real time was tried first, but a short run then
confirmed no collar, because its gateways had used their six downlinks of that minute. The fleet keeps its scaled
clock, which the nodes treat as a network server with wrong timestamps.
