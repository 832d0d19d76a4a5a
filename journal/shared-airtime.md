# Shared airtime

## Problem

Release 0.1.0 kept a duty-cycle budget for each ranch and gateway, in memory. Behind a ChirpStack that enforces nothing, three
ranches each spent a whole allowance, and every reload or takeover began with a new one. On seed 1 of
`benchmarks/duty_cycle.py faults`, it sent 357 downlinks beyond the limit at SF9, and 84 at SF12.

## Options

| Option | Outcome |
|---|---|
| One owner for all ranches that share gateways | Built, for joint scheduling. Alone it does not survive a takeover or two owners. A cell has at most 12 ranches, so that a chain of neighbours cannot put the cooperative on one node. |
| A commit before each enqueue | Not built. Delivery would stop during a failover. |
| Claims replicated to a majority of the nodes | Not built. It wastes no airtime, but needs agreed membership, which the nodes lack, and stops when two of three are down although the database is up. |
| A fixed share of the allowance for each node | Not built. One owner must reach 85%, and at SF12 a sub-band holds only 12 to 14 frames. |
| Leases from the database, and a small reserve that needs none | Chosen. |
| A lease for each standby instead of the reserve | Not built. It needs renewals for every idle gateway, and misses one that is first heard during the failover. |

A lease is stored as one more charge, which counts until an hour after the last frame that it could pay for. So no node has to
decide whether another is dead. The leased part is 95.5% because frames are indivisible: 13 of 2.63 s are 95.0%, and 12 would
leave no room for one lost frame above 85%.

## The queue outlives the node

A lease bounds what a node enqueues, not when and where ChirpStack sends it. An item that misses its window leaves with a later
uplink, through any gateway and at any data rate, and a paused node enqueues late. ChirpStack's `expires_at` closes this: an item
lasts 5 s, so only this uplink's candidates are charged. With a slow queue API every item would expire, so three misses in a row
switch to items that last 700 s and are charged for the worst case. A gateway that has never heard the collar before is not
covered then, except by the reserve. Those items were [later replaced](downlink-state-machine.md#no-item-for-two-uplinks).

## Results

`python -m benchmarks.duty_cycle`; the figures are in `docs/performance.md`. Legality has a price: on seed 1 at SF9, p99 rose from
20 min to 87. Delivery paused for 2.0 to 3.9 s when the primary's machine failed, while writes stopped for 11 to 20 s.

## What went wrong

- Reserving the two bytes of a timed hint for every fragment cost one frame in 14 at SF12, and took one test from above 85% to
  83%. The hint is now chosen before the claim, and omitted where airtime is the limit.
- The in-process driver gave queue items no id, so every `txack` looked like another service's. Each fragment was charged twice,
  and 17 frames went out in two hours. That was the driver's defect, and the accounting had failed on the safe side.

- Once three items had missed their windows, every claim needed room in all sub-bands. If other traffic filled one for good,
  no item was ever tried again. The two lifetimes now alternate every 82 minutes while that lasts.
- Every lease was 15% of the allowance. In a fault run, five crashed owners blocked a gateway that had sent 3 s. A lease is now
  the waiting claim, 2% and what the node has spent in the last hour. Beyond the claim it takes at most half of what is free.
  The first version counted the latest claim twice, so one item at SF12 still made a crash cost 22%.
- A new owner refused carried-over items until a collar's second uplink, so three misses could stop a ranch for 300 s. Two of 20
  `failover` runs did not resume within 150 s, probably for that reason. Some first uplinks now get a 5 s item, at doubling intervals,
  and all 20 resumed: after 1.5 to 22 s, with five runs on 8 cores. The six gaps above 10 s were not traced.

[Unreported downlinks](unreported-downlinks.md) has the frames that are not fragments.

## After a restore

A backup lacks what was spent after it. Running nodes report their own charges again, but stopped ones cannot.

| Option | Outcome |
|---|---|
| Keep the rows of the database that is replaced | Chosen where it is the same installation. It is exact and costs no time. |
| Otherwise, count every allowance as leased at the restore | Chosen. Delivery waits 82 minutes, less what the operator can vouch for. |
| Leave the reserve usable meanwhile | Rejected. Nodes spend their reserves exactly when their database is lost. |
| Ramp up over the hour | Rejected. A whole allowance can have been spent in the last five minutes. |

The 82 minutes also blocked an emergency release on gateways that had sent nothing. Two sources can show what was spent:

| Source | Outcome |
|---|---|
| The charges in the WAL archive | Not built. They bound the airtime only if the former database stopped where the archive ends, which nothing in the archive proves. |
| ChirpStack's `GatewayService.GetMetrics` | Chosen. It counts frames by clock hour, by frequency and by data rate, so the bound pairs a sub-band's frames with the slowest rates and the longest payloads. 30% is added for two lost leases. |

An hour without an uplink in its statistics means that the gateway reports none.

That bound still blocked a gateway that had just served a rollout. Take 150 fragments at SF7 in one sub-band, which are 17.7 s of its 34.4 s:

| Change | Counted before | Counted after |
|---|---|---|
| SF7 has 125 kHz. A table had let the 250 kHz rate overwrite it, which a new test showed. | 57.6 s | 87.2 s |
| A frame is at most the longest fragment that any collar accepts, with 15 bytes of MAC commands, and not 242 bytes. | 87.2 s | 48.8 s |
| The charges that the archive has kept are among the measured frames, and are not added to them. | 48.8 s | 31.1 s |
| A second measurement, after every lost lease has expired, replaces the 30%. | 31.1 s | 20.8 s |

Another service's longer frames now fall under the 4.5% that P7 assumes. We rejected a part of the allowance that only a restore may spend, because SF12 needs all of it to reach 85%.
The statistics are by clock hour, so a gateway whose frames of two clock hours exceed one allowance still waits, and so does one without statistics.
