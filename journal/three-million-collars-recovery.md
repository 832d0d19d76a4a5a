# Recovery with three million collars

## Questions

On one machine, three nodes with 200,000 collars each are normal 3 s after one is killed, and 11 s after all are. On
[separate machines](three-million-collars-faults.md), the same share took 28 s and 57 s. So one machine does not show the cause.

1. What do the surviving nodes and the store do after a machine of nodes is cut off, and after it returns?
2. Do the nodes or the store limit a cold start?
3. With those causes removed, and three store machines of one size, which targets do 48 cores meet?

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
