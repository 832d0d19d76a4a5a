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

The limit is the report's `lower_bound_p99_s`, which is 5.0 to 5.1 minutes: a collar cannot receive before its next report.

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

## The run of release 0.5.0

Commit e1b43744, seed 942, with `wal_keep_size=4GB`, `max_duration_s=3300`, and the faults at 921 and 1,251 s. These machines were slower: one Python loop took 7.1 to 9.3 ms on the store's,
and 4.4 to 10.1 ms on the nodes'. So the two runs do not compare the commits. **The p99 was 6.9 minutes, 1.4 times the limit of 5.0.** All 1,499,918 assignments were confirmed, and
76,239,823 events had no violation.

### Collars and gateways

| From the edit until | p50, s | p90 | p99 | Last |
|---|---|---|---|---|
| It is saved | 0.3 | 0.7 | 3.1 | 25.4 |
| The collar's first report | 144 | 264 | 292 | 324 |
| Its first fragment | 155 | 276 | 305 | 1,329 |
| It has the fence | 226 | 348 | 393 | 1,387 |
| It is confirmed | 247 | 370 | 417 | 1,412 |

Up to the p99, 70% of the time is the wait for the collar's own report. The fragments take 88 s, and the receipt 24 s. A confirmation took 0.18 downlinks, and 99.6% of the
assignments got a group fragment. The p99 of whole herds was 11.2 minutes.

| Why the slowest 1% were slow | Collars |
|---|---|
| No airtime | 6,153 |
| A lost frame | 5,789 |
| The report interval | 1,366 |
| A lost receipt | 803 |
| A late webhook | 748 |
| No group | 93 |
| A fault of the backend | 48 |

| Gateways of the ranch | Ranches with an edit | Median of their p99, s | Ranches with a p99 over 600 s |
|---|---|---|---|
| 1 | 1,883 | 372 | 53 |
| 2 to 9 | 3,160 | 370 | 32 |
| 10 to 39 | 298 | 396 | 8 |
| 40 or more | 13 | 599 | 6 |

The last 92 collars were of one herd, in a ranch of 14,619. Fourteen minutes after its edit, 21 of 25 sampled traces said `awaiting_group_frame`, and the one that I read had no fragment. They confirmed
within three more minutes. I did not find out why unicast had not taken over.

### The backend's machines

| From, s | Webhooks a second | Failed | p50; p99, ms | Receipt p99, ms | Console p99, s | Cores: nodes; API; ingress; store | Simulator's cores; lag p99, ms | Withheld cores |
|---|---|---|---|---|---|---|---|---|
| -1,500 | 10,028 | 0 | 36; 78 |  |  | 9.2; 4.6; 2.4; 7.9 | 13.2; 4 | 5.2 |
| -1,200 | 17,658 | 41,284 | 43; 663 |  |  | 16.0; 2.6; 3.0; 5.6 | 21.4; 4 | 4.5 |
| -900 | 15,897 | 1,824 | 41; 297 |  |  | 15.3; 2.6; 3.1; 3.9 | 21.6; 67 | 7.9 |
| -600 | 11,215 | 0 | 36; 103 |  |  | 10.0; 2.5; 2.4; 2.5 | 16.9; 13 | 5.7 |
| -300 | 10,361 | 0 | 36; 103 |  |  | 10.2; 2.8; 2.3; 3.1 | 16.8; 7 | 4.0 |
| 0 | 11,259 | 0 | 37; 169 | 324 | 1.6 | 11.6; 3.7; 2.4; 3.9 | 18.5; 31 | 7.8 |
| 300 | 13,699 | 0 | 38; 185 | 297 | 1.5 | 12.4; 3.5; 2.7; 4.2 | 21.0; 31 | 6.9 |
| 600 | 13,879 | 232 | 39; 181 | 297 | 1.5 | 12.6; 3.5; 2.7; 4.2 | 21.2; 16 | 6.1 |
| 900 | 13,781 | 1,804 | 39; 273 | 449 | 3.2 | 12.5; 3.5; 2.7; 4.7 | 20.9; 14 | 5.2 |
| 1,200 | 13,885 | 20,299 | 39; 420 |  | 50.4 | 12.5; 3.8; 2.7; 4.4 | 21.5; 16 | 5.2 |
| 1,500 | 13,914 | 0 | 39; 193 | 291 | 1.7 | 12.6; 3.7; 2.7; 4.5 | 21.2; 30 | 5.3 |
| 1,800 | 12,688 | 187 | 37; 166 | 245 | 1.1 | 11.0; 3.2; 2.5; 4.1 | 19.6; 17 | 2.2 |
| 2,100 | 10,299 | 0 | 36; 110 | 189 | 0.8 | 9.0; 3.1; 2.3; 3.6 | 17.5; 3 | 1.7 |
| 2,400 | 10,090 | 0 | 36; 120 | 181 | 0.8 | 8.9; 3.2; 2.3; 3.6 | 16.8; 22 | 3.3 |
| 2,700 | 10,249 | 0 | 36; 107 | 166 | 0.8 | 8.3; 3.0; 2.1; 3.5 | 16.3; 3 | 1.8 |

From 600 to 900 s, in cores:

| Machine of 8 cores, mean | Computing | The kernel and other programs | Withheld | On disk | Idle | Sent, MB/s | Written, MB/s |
|---|---|---|---|---|---|---|---|
| The primary | 3.5 | 1.0 | 0.1 | 0.0 | 3.4 | 37.8 | 27.8 |
| A standby | 0.3 | 0.1 | 0.1 | 0.1 | 7.4 | 0.1 | 27.1 |
| Nodes | 2.7 | 0.7 | 0.7 | 0.0 | 3.9 | 14.8 | 0.0 |
| Simulator and ingress | 2.4 | 0.1 | 0.2 | 0.0 | 5.3 | 1.0 | 0.1 |

The machines were then about half idle, and none waited for its disk. The primary made 1,801 commits and 13 MB of WAL a second. On average, 3.8 of its sessions ran, 6.2 waited for the standbys,
4.5 for the WAL, and 18 for their node within a transaction. The backend's share of the p99 is 3 s for the edit and under a second for each uplink, so faster machines would hardly lower it.

| Fault | Result |
|---|---|
| The machine of nodes | No receipt failed, and receipts were slow for 3 s. Other webhooks were slow for most of 90 s, and 1,804 failed. The first run had none. |
| The primary's machine | 18,999 receipts failed within 27 s, and webhooks were slow for 75 s. The consoles' p99 was 50 s, against 143 s in the first run. |
| The former primary's return | The rewind succeeded, but the new primary no longer had the WAL for the replay after it. A complete copy ended 7.5 minutes after the link returned. `cuesta deploy` would keep 12 GB for 30 nodes, which these disks could not hold. |

The store's CPU time no longer rose after the failover, and the poll of escapes was not among the primary's 14 largest entries in the one later sample that I read.
