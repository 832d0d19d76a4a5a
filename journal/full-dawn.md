# The whole dawn of three million collars

## Question

Do the radio model, the checker and a deployed cluster give the p99 of 60,000 collars at fifty times the size, while machines fail? One machine cannot hold
the run. The [first attempt](simulation-on-several-hosts.md#three-million-collars) had three minutes of edits and too short a warm-up.

## Method

Each run has [the manual's command](../docs/operator/simulator.md#simulate-on-several-hosts): 7,000 uneven ranches, 21,000 gateways, protocol 3, 10,000 consoles, and
30 minutes of edits for half of the collars. It has TLS, the replicated store, and the simulator's model of The Things Stack.

| Virtual machines of 8 cores | Services |
|---|---|
| 3 | The store, with `shared_buffers=8GB` and `max_wal_size=6GB` |
| 6 | 5 nodes each, 2 of them with API workers |
| 10 | 6 simulator processes and 2 ingress processes each |

That is 72 cores and the ingress for the backend, where the design has 48. Edits arrive evenly, so the peak lasts from about 400 to 1,800 s. In it, every process of one
machine of nodes is killed, and started again after 60 s. Five and a half minutes after the kill, the primary's machine is cut off for 60 s.

The limit is the report's `lower_bound_p99_s`, which is 5.1 minutes: a collar cannot receive before its next report.

## The first run

Commit a51e839b, seed 941, with the faults at 926 and 1,256 s. One Python loop took 4.0 to 8.3 ms on these machines. **The p99 was 6.9 minutes, 1.4 times the limit.** All 1,499,932 assignments
were confirmed, and 75,687,485 events had no violation.

| From the edit until | p50, s | p90 | p99 | Last |
|---|---|---|---|---|
| It is saved | 0.2 | 0.7 | 4.0 | 27.1 |
| The collar's first report | 144 | 265 | 292 | 313 |
| Its first fragment | 155 | 276 | 304 | 1,404 |
| It has the fence | 226 | 347 | 393 | 1,434 |
| It is confirmed | 248 | 369 | 416 | 1,458 |

| From, s | Webhooks a second | Failed | p50; p99, ms | Receipt p99, ms | Console p99, s | Cores: nodes; API; ingress; store | Simulator's cores; lag p99, ms | Withheld cores |
|---|---|---|---|---|---|---|---|---|
| -1,500 | 10,028 | 0 | 36; 67 |  |  | 8.4; 4.3; 2.4; 7.8 | 14.1; 3 | 2.8 |
| -1,200 | 18,646 | 22,648 | 44; 239 |  |  | 16.2; 2.9; 3.2; 6.1 | 24.2; 7 | 3.4 |
| -900 | 15,210 | 0 | 39; 125 |  |  | 12.3; 2.1; 3.1; 3.3 | 22.4; 8 | 3.4 |
| -600 | 11,079 | 0 | 36; 88 |  |  | 8.4; 2.1; 2.5; 2.3 | 17.6; 4 | 2.2 |
| -300 | 10,318 | 0 | 36; 88 |  |  | 9.2; 2.4; 2.4; 3.1 | 17.5; 3 | 2.7 |
| 0 | 11,261 | 0 | 36; 117 | 193 | 0.9 | 9.6; 2.9; 2.4; 3.8 | 19.0; 3 | 2.7 |
| 300 | 13,673 | 0 | 37; 155 | 215 | 0.9 | 10.6; 2.9; 2.6; 3.9 | 20.7; 9 | 1.9 |
| 600 | 13,874 | 0 | 37; 155 | 206 | 0.8 | 10.4; 2.8; 2.7; 3.8 | 21.2; 12 | 1.9 |
| 900 | 13,677 | 0 | 37; 166 | 234 | 3.4 | 10.2; 2.8; 2.8; 4.4 | 21.5; 12 | 1.6 |
| 1,200 | 13,938 | 24,353 | 38; 557 |  | 142.6 | 10.5; 3.0; 2.8; 5.1 | 22.0; 15 | 2.0 |
| 1,500 | 13,902 | 0 | 37; 189 | 273 | 1.3 | 10.4; 2.9; 2.7; 6.1 | 21.4; 14 | 0.9 |
| 1,800 | 12,832 | 0 | 37; 189 | 648 | 1.6 | 9.3; 2.6; 2.7; 5.8 | 20.5; 21 | 4.2 |
| 2,100 | 10,303 | 0 | 36; 120 | 250 | 1.1 | 8.1; 2.6; 2.4; 5.5 | 17.2; 15 | 5.2 |
| 2,400 | 10,098 | 0 | 36; 110 | 181 | 0.9 | 7.9; 2.7; 2.4; 5.2 | 17.3; 12 | 4.0 |

The failed webhooks at -1,200 s fell into the two minutes in which 57,000 groups were saved. The primary was then only 55% busy, but 42 sessions waited for the WAL in the
replication barrier. The killed machine failed no webhook. After the cut, receipts failed for 33 s, and webhooks were slow for 80 s.

### What it found

| Finding | Cause | Change |
|---|---|---|
| The new primary stayed 80 to 95% busy, where the former one had been at 50 to 60%. | Each node's poll looked up the collar of every escape in the fleet, once a second. With 1,108 escapes in progress, that took 13 ms, and 0.9 to 1.6 cores in all. It grew with the nodes times the escapes. | An escape stores its ranch, and a node reads only its own. |
| Consoles were up to 143 s late after the cut. | Every view was rebuilt by a scan of its ranch. | [Views reload from the logs](pushed-views.md). |
| The former primary was copied completely, in 134 s. | The WAL of its last common checkpoint was gone: the rewind needed more than the 1 GB that was kept. | `cuesta deploy` keeps more WAL for many nodes. |

I first suspected the new primary's statistics. But the plan was right, and the escapes in progress had grown since the first fences. No benchmark had shown it.

I rejected two other fixes of the poll. Reading only the ranches with a new event loses an escape that is committed while its ranch loads, and a stolen collar raises no
event. Reading only after a change gains nothing, because the fleet's escapes change every second.

My other wrong guess was that deferred writes had left contacts up to 19 minutes old. All of those were in eight of the largest ranches, of 6,500 to 7,900 collars. A ranch is one
cell with eight uplink channels, so I take them for lost reports. Some collars there showed their former version for 35 minutes after their receipt. I did not trace that.
