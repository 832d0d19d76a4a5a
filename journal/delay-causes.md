# Why was the slowest 1% slow?

A p99 says that a rollout was slow, but not what to fix. Hard workloads took 7 to 24 minutes, and finding the reason for each took a
script of its own.

| Option | Outcome |
|---|---|
| Ask the backend why it sent nothing | Not built. The simulator takes nothing from the backend's model, and a dead node gives no reason. |
| Name the phase that took longest | Built, as `phase_latency_s`, but it is no cause. Nearly every slow collar waits for its first fragment, whether it lacks a group, airtime or luck. |
| Charge the time after each uplink to what became of that uplink | Chosen. The simulator knows whether it was heard, whether the webhook got a 2xx, whether a gateway transmitted, and whether the collar decoded that. |

The wait for the first report is charged to nothing. It is up to 300 s for every collar, and would be the main cause of almost all of them.

The simulator cannot see why the backend sent nothing after an accepted webhook, so `no_airtime` also covers a wrong decision and a refused enqueue.
A frame for a member's group counts as a frame for that member, even if it names others.

## Baselines

Release 0.4.2, `dawn` in process with `warmup_s = 7200`. Latencies are p50 / p99 / last, in minutes.

| Size and seed | Shared-key groups | mAh a day | Unicast | mAh a day |
|---|---|---|---|---|
| A tenth, 201 | 3.2 / 5.9 / 10.0 | 0.240 | 10.2 / 43.9 / 58.7 | 0.199 |
| A tenth, 202 | 3.8 / 8.9 / 12.4 | 0.242 | 10.0 / 48.4 / 66.2 | 0.199 |
| A tenth, 203 | 3.4 / 5.8 / 11.1 | 0.236 | 9.0 / 44.6 / 62.3 | 0.195 |
| Full, 201 | 3.5 / 6.2 / 16.0 | 0.240 | 9.5 / 49.8 / 75.5 | 0.198 |

A tenth has only 27 edits, so one group that misses a burst moves its p99 by three minutes.
