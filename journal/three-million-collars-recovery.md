# Recovery with three million collars

## Questions

On one machine, three nodes with 200,000 collars each are normal 3 s after one is killed, and 11 s after all are. On
[separate machines](three-million-collars-faults.md), the same share took 28 s and 57 s. So one machine does not show the cause.

1. What do the surviving nodes and the store do after a machine of nodes is cut off, and after it returns?
2. Do the nodes or the store limit a cold start?
3. With those causes removed, and three store machines of one size, which targets do 48 cores meet?

## Answer

1. A takeover's webhooks waited for reloads that could not finish in time, and nginx lost its working nodes to the consoles' reconnections. Without those, a cluster that loses a quarter of its nodes is normal after 6 s.
   One that loses a third, on slow machines, has too little CPU time left.
2. Round trips limited the cold start, and now the store does. Refusals end after 28 s.
3. The backlog, the consoles and the return from an overload meet their targets. 54,000 uplinks a second do not, and **behind ChirpStack the nodes could not restart at all**.

## Two runs to find the causes

Both had 15,000 uplinks and 15 edits a second on six machines of 8 cores: three of the store, whose standbys also ran 5 ingress processes each, and three with 6 nodes, 2 of them with API workers.
A sampler logged each machine's and each node's CPU time every second, and `py-spy` profiled one node. Hosts withheld up to 50% of one machine of nodes in the first run, and 47% of the primary in the second,
just when those were busy. Every final state was correct.

| Event | First run: confirmed moves and stored capacities | Second run: 10,000 consoles, nginx's checks, and no wait for a late reload |
|---|---|---|
| No fault | Enqueue p99 361 ms, edit p99 1,114 ms | Nothing refused; 139 ms, 469 ms; console p99 1.1 s |
| A machine of nodes is cut off | Webhooks normal after 7 s; 5,258 failed, no receipt. One edit waited 6 s every 13 s. | Not normal in 90 s; 71,000 webhooks failed, no receipt. Reads took 29 s at the median. |
| It returns | 2 receipts failed. That machine was the slow one, and shed for 80 s. | No receipt failed. Webhooks took up to 2 s for 17 s. |
| Cold start | Nodes started after 15 to 23 s; last refusal after 28 s | Last refusal after 25 s. Many consoles were still behind 150 s later. |
| The primary is cut off | Receipts succeeded after 20 s. The successor, which also ran an ingress, stayed 80% to 100% busy, and reads took 33 s at the median a minute later. | |

### A takeover

For ten seconds the surviving nodes went from 45% to 85% busy, and the primary from 40% to 80%. Complete loads were 18% of a node's samples.

**Wrong guess:** that loads starve the webhooks, because a load may block the event loop for 4 ms and webhooks for only 2. I had planned to make loads yield. But a load needs about seven round trips, and a busy loop
lengthens each, so loads slow down by themselves. The harm came from the wait for them:

| Finding | Change |
|---|---|
| Every webhook of a taken-over ranch waited 1 s for a reload that was 200 places back in the queue. All were then released at once, past the node's admission. The second wave of refusals came at that time. | A webhook waits only if the queue, by the mean duration of a load, is shorter than that second. |
| Past that deadline, each webhook still took a task. On a returning node, nearly all webhooks took that path for 15 s. | A stale copy past its deadline takes the ordinary path. |
| An edit of such a ranch waited for its place in the same queue. | Ranches that would load late do not join the queue. The poll loads them, two at a time. |

These were not measured one by one. Loading only the collar that reports would remove the burst altogether. It was not built, because groups and gateway backlogs need the whole ranch.

### API requests to a silent machine

nginx without its commercial module learns of a failure only from a request, and a connection that is kept alive hides a silent host until the read timeout of 6 s.

| Option | Verdict |
|---|---|
| A shorter read timeout | A node may wait 5 s for the database. |
| No kept connections, so that the connect timeout applies | A TLS handshake for each request, on the node's event loop |
| Prefer the load balancer's own host | Each ranch's console view would be held three times. |
| A probe for each node, by a key that hashes to it | It needs a copy of nginx's hash ring. |
| One probe that visits all nodes (chosen) | nginx passes a request on after a 404 without counting a failure, and counts a timeout. Nodes send it only while a peer is silent, so a healthy cluster pays nothing. |

In the second run, the checks marked the silent nodes about 3 s after the cut, and no working node. But 5,500 consoles reconnected, each with a read of the change feed that scans its ranch. Some of those took over 6 s,
so nginx marked the working nodes as failed too, and its fallback sent a third of all requests to the silent ones again. The feed is no longer subject to that timeout. A console whose stream has just broken off now skips it,
and consoles wait for `Retry-After`, which they had ignored. A rate limit on reconnections was rejected: requests that wait in nginx outlast the console's timeout, and are repeated.

A test of the checks failed in one run of five, for the same reason. The three faults before it had marked both other nodes, and nginx keeps a mark for 10 s, so it used the fallback. The test now has its own cluster.
A shorter mark would let more requests test a silent node, and a second checked group of nodes was not built.

### The cold start

With two loads at a time, **neither side was the limit**: nodes were 40% busy and the primary 57% to 70%, and both waited for round trips. All nodes of an otherwise idle cluster were killed four times, alternately:

| Loads at a time | Last node started after, s | Primary busy | A node busy |
|---|---|---|---|
| 2 | 27; 23 | 68% to 73% | 40% to 45% |
| 4 | 20; 19 | 82% to 85% | 50% to 60% |

About 5 s of each are the restart and the imports. Now the store is the limit: the primary spends about 25 µs on a collar, so its 8 cores need at least 9 s.

## The final runs

Five clusters ran commit 5feba506 at the same time, each with `cuesta bench --spec spec.json --collars 3000000 --warm-up --duration 60`. The generators had two to four further machines of 8 cores.
One Python loop took 4.1 to 9.0 ms, depending on the machine, so **two runs differ in their machines as much as in their layouts**. Registration took up to 209 s, and the warm-up up to 353 s.

| Layout | Store | Ingress | Nodes |
|---|---|---|---|
| Usual | 3 machines of 8 cores | 5 processes on each standby | 3 machines of 8 cores, with 6 nodes each |
| Wide | 3 machines of 6 cores | 2 machines of 3 cores, with 2 processes each | 4 machines of 6 cores, with 4 nodes each |

Two nodes of each machine had API workers. No log behind The Things Stack had "is not loaded yet", and every final state there was correct.

### Load, in the usual layout

| From, s | Offered | Uplinks refused or late | Receipts failed | Enqueue p50; p99, ms | Edit p50; p99, ms | Slowest release, ms | Ingress; nodes; API and nginx; store, µs per answered uplink |
|---|---|---|---|---|---|---|---|
| 0 | 15,000 | 0 | 0 | 26; 48 | 197; 354 | 403 | 138; 521; 81; 199 |
| 60 | 15,000 | 0 | 0 | 28; 61 | 206; 411 | 361 | 147; 561; 83; 204 |
| 120 | With the backlog | 37 | 0 | 53; 117 | 386; 788 | 557 | |
| 180 | With the backlog until 244 s | 0 | 0 | 54; 122 | 369; 1,269 | 692 | |
| 240 | 15,000 | 0 | 0 | 29; 60 | 220; 458 | 386 | 156; 592; 83; 230 |
| 360 to 600 | 54,000 | 10% to 12% | 0 | 85 to 110; 677 to 1,445 | 635 to 2,650; up to 28,100 | 1,297 | 125; 307; 70; 107 |
| 600 to 960 | 54,000 | 7% to 20% | 2,667 | 78 to 648; 958 to 5,187 | 677 to 2,430; up to 19,870 | 1,834 | 128; 314; 79; 121 |
| 960 | 15,000 | 0.1% | 0 | 28; 81 | 250; 1,139 | 420 | 163; 669; 197; 328 |
| 1,020 | 70,000 | 54% | 51,231 | 5,076; 5,536 | 635; 6,037 | 608 | 193; 477; 112; 182 |
| 1,140 | 90,000 | 85% | 91,939 | 5,076; 5,536 | 582; 5,301 | 692 | |

At 54,000, 70,356 reads failed, and the median read took 25 to 95 s after the first minute. No cell moved during the backlog or in the first three minutes of the overload, and 147 did afterwards.

| Load | Machines | Services | Other | Withheld | Disk wait | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| 15,000, from 60 s | Primary | 29% | 12% | 7% | 0% | 53% | 27 |
| | Standbys with ingresses | 19% | 16% | 11% | 1% | 54% | 4 |
| | Nodes | 40% | 8% | 4% | 0% | 47% | 4 |
| 54,000, from 600 s | Primary | 51% | 12% | 3% | 0% | 34% | 69 |
| | Standbys with ingresses | 45% | 19% | 12% | 1% | 24% | 15 |
| | Nodes | 77% | 11% | 1% | 0% | 11% | 8 |
| 70,000 | Primary | 59% | 14% | 1% | 0% | 27% | 88 |
| | Standbys with ingresses | 47% | 22% | 2% | 1% | 28% | 17 |
| | Nodes | 80% | 9% | 1% | 0% | 10% | 8 |

**The nodes break first**, at about 47,500 a second: their main processes were 60% to 99% busy, and their machines 90%. Beyond that, webhooks time out in the senders, where receipts have no priority: the median enqueue
took 5 s, and most failures had no HTTP status. The nodes used as much time at 70,000 as at 54,000, for two thirds of the timely answers. The shorter queues of the ingress, which saved the receipts on one machine, did not here.
Why was not traced. The two minutes at 54,000 in which most receipts failed show the same p99 of 5 s.

### Faults at 15,000 a second

| Event | Usual layout | Wide layout | Usual, with 10,000 consoles |
|---|---|---|---|
| No fault: enqueue p99; edit p99, ms | 103 to 112; 771 to 823 | 53 to 569; 937 to 1,509 | 51 to 71; 267 to 692 |
| Withheld from the machines of nodes before the faults | 7% to 25% | 1% to 6% | 2% to 3% |
| A machine of nodes is cut off | Not normal in 60 s; 2.6% refused | Webhooks normal in 6 s, edits and reads in 10 s; 3,680 refused | Webhooks normal in 36 s; 25,579 refused; a release took 3.1 s |
| It is killed | Not normal before its return; 3.6% refused; a release took 2.3 s | Normal in 6 s; none refused | |
| Receipts that failed in those, or at the returns | 0 | 0 | 0 |
| Cold start: last node; last refusal; normal | 28; 28; 39 s | 27; 27; 50 s | |
| The primary is cut off: promotion; receipts normal; reads normal | 11; 17; 30 s | 12; 22; 45 s | |
| It returns after 90 s | Rewound after 150 s | The rewind failed, because a WAL segment of its own was gone | |

The wide layout takes over better, and its primary of 6 cores is too small: it was 73% busy without a fault. With consoles, a third of the receipts of the last two minutes had not been shown when the run ended.
Ten thousand consoles were open within 143 s, where it took seven minutes before; the nodes now limit that, at about 70 a second.

### ChirpStack does not restart

At 15,000 a second nothing was refused, and an uplink took 1,117 to 1,138 µs in all. But 15 sessions on average waited for one advisory lock. After a machine was cut off, 8.6% were refused in that minute.
After the cold start, two nodes came back, and the other 16 logged `waiting_for_store` until the cluster was stopped 18 minutes later. The final states could not be checked.

A node starts only after `renew_reserve`, which takes that lock for the whole cluster, within a timeout of 5 s. Its statement finds the other shares of each gateway with `gateway_id = scope OR gateway_id IS NULL`,
and PostgreSQL scans the whole table for each. With 20,875 shares, that lookup alone took 3.9 s for 2,300 gateways, about one node's. The table had had 936,000 sequential scans.

| Attempt on that cluster | Result |
|---|---|
| `enable_seqscan = off` | The same plan and time. No node started in 45 s. |
| `UNION ALL` in place of `OR` | Two nodes started in 45 s. The plan was not examined, and the change is not kept. |

So the scan may not be the only cause: the first nodes take over all ranches, and then renew the shares of all gateways under the same lock. **The design is wrong in two ways**: one lock for all nodes, and a start that depends on
a reserve that matters only in a database outage. The generators also lack ChirpStack's stream of gateway frames, so the run omits that cost.

### What stands in the way

1. The airtime reserve behind ChirpStack, above.
2. The nodes' CPU time, for 54,000 a second and for the loss of a third of them.
3. Two seconds of silence, and a second of reloads, leave two of the five seconds for the takeover's burst.
4. A console's first message reads its whole ranch, once for each cursor.

Groups, and the scaling from 10 to 40 nodes, were not run.

## 60,000 collars on three small hosts

Three machines of 2 cores each ran a database node, a backend node and nginx, and a fourth the ingress and the generator. At 1,100 uplinks a second, the primary's machine was killed and stayed down.
The machines had 8 GiB, of which the fullest used 1.6 GiB besides the page cache.

| Load | Webhooks failed | Enqueue p99, ms | Edit p99, ms |
|---|---|---|---|
| 300 a second on three hosts | 0 | 15 | 181 |
| The 19 s after the kill | 7,160, of them 342 receipts | | |
| 1,100 a second on two hosts | 0 | 38 | 331 |
| 300 a second on two hosts | 0 | 20 | 201 |

Every final state was correct. More than a third of the webhooks failed during the failover, far more than the receipts. The likely cause is that a standby's copy lacks the latest frame counters, so each uplink seems to follow a lost
one, and needs the database to rule out an escape. That was not traced.
