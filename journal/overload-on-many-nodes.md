# Overload and takeovers with many nodes

## Questions

[With three million collars](three-million-collars-recovery.md), two thirds of the receipts failed at 70,000 uplinks a second, although none fails in a tenfold overload of one machine.
One machine cannot offer that load to 18 nodes and 10 ingress processes.

1. Where do those receipts wait: in the generator, in the ingress, or on a node?
2. What do the nodes and the store do in the seconds after a machine is lost, and after a cold start?
3. How do the CPU time per uplink and the capacity change from 10 to 40 nodes?
4. Which targets do groups and ChirpStack meet?

The first cluster had 48 cores: three machines of 8 for the store, whose standbys ran 5 ingress processes each, and six of 4 with three nodes each. It ran one benchmark for 22 minutes, during which the services
were restarted with each new version. A temporary patch let the generators change their rate, and log each second. Another logged the ingresses' queues. **The versions therefore met different states of the fleet and of the hosts**:
one Python loop took 4 to 14 ms on the same machines. The failed receipts and the queue lengths differ by far more than that, but the throughputs do not.

## The receipts waited in the sender

The generators have 14,000 connections, like a network server's limited pool. [An earlier change](held-connections.md) bounded a queue *while it sheds*. But one tick with room ends that state, and a new backlog is then waited out for 1.5 s,
up to 512 webhooks. With one node, an overload never has such a tick. With 180 queues, each gets about 15 webhooks in a tick, so it often has one by chance. And an exhausted pool throttles the arrivals, which gives the queues room.

| Version | Queues that shed, of a process's 18 | Queued; at the nodes, in all ingresses | The senders' backlog at 70,000 a second | Receipts failed at 70,000; at 90,000 |
|---|---|---|---|---|
| Before | 0 to 3 | 6,500; 5,000 | 3 s after 50 s, and growing | None yet; not run |
| A queue's allowance returns only as fast as it is used | 1 to 4 | 5,000 to 7,000; 7,000 | 5 s after 25 s | All, from then on |
| All queues of a process share one limit while any sheds (chosen) | 4 to 18 | 2,300; 6,000 | None | 0; 1 of 8,000 in one machine's generators |

**Wrong guess:** that the flapping was the whole cause. The second version stopped it, but a queue that stands for less than half of the time never uses up its allowance, and 14 such queues held as much as before.
That run was also unfair, because a restart had left most connections on one ingress machine. It was dropped all the same, since it bounds no total. The chosen rule does: once any queue sheds, a process holds about what
its nodes take in 50 ms. Below that total, one node's stall can still use the others' share.

The 6,000 webhooks at the nodes remain, so a pool of under 0.15 s of the cluster's throughput is still exhausted. Half of them wait for the read that [follows a gap](bugs/return-lost-after-takeover.md).

### Shedding makes the next uplink dearer

The first run answered 52,000 of 54,000 uplinks a second, and 61,000 of 70,000. Later ones answered 44,000, and 32,000 of 90,000. Besides the slower hosts, each shed uplink leaves a gap in its collar's frame counters.
The next one then takes the full path, at about four times the cost of the short one, and waits for that read. The benchmark exaggerates this, because its fleet's clock runs five times as fast at 54,000 a second.
A real idle collar reports once in five minutes.

| Option | Verdict |
|---|---|
| Shed the same collars again, by a hash, so that the others have no gap | Not built. It helps only an overload that outlasts several reports, and then starves those collars. |
| Answer such a report with 503 at once, and read afterwards | Not built. It would halve the answers of an overload. |
| Skip the read if this node has owned the ranch throughout | Not exact, because another ingress can have used another node. |

### Two changes for the margin

- A node deferred positions, 12% to 15% of its time, only once it had refused something. It now does after a queue has stood for 0.5 s, a second before the first refusal.
- At 54,000 a second, one slow machine's nodes refused 6% of all uplinks while the other machines had 10% to 25% idle. No cell moved, because shedding was [no evidence in a surge](placement.md#capacities-that-swung),
  and the usual rate is not updated in an overload, so the surge never ended. Now it is evidence if the node answers 5% less than its share. The first version applied that filter before it asked whether most nodes shed.
  A saturated cluster then moved a cell every second for minutes, to no effect.

Neither was measured by itself on the cluster.

## Failures

### A machine of nodes

A sixth of the nodes was cut off 90 s after a cold start. The survivors went from 55% to 85% busy for 8 s, and most were normal after 7 s. One slow machine, already 85% busy, shed at times for 25 s.
It had not yet loaded all of its standby copies, so **about 50 receipts failed** with "is not loaded yet". Standby copies get a quarter of the time, and a load takes about 0.1 s on a busy event loop, so 400 of them need over a minute.
Loading them sooner would prolong the refusals of the cold start. This double fault is left as it is.

### The cold start

| Standby copies while the node is overloaded | Last node started | Last refusal | Webhooks normal |
|---|---|---|---|
| Loaded; that start also waited 3 s for a migration | 21 s | 31 s | 34 s |
| Not loaded | 21 s | 24 s | 27 s |

The restart and the imports take 5 to 8 s of that.

### The rewind

The failure recurred, and its log has the cause. The isolated primary demoted itself with a clean shutdown, which finished the running checkpoint and added another. Those removed all WAL but the 1 GB of `wal_keep_size`.
`pg_rewind` needed 5.4 GB, back to the last checkpoint *before* the fork.

| Option | Verdict |
|---|---|
| `wal_keep_size` equal to `max_wal_size` | A small fleet on a large disk would keep 20 GB, which every rewind copies. |
| A replication slot that trails the checkpoints | Exact, but a further task that can fill the disk if it stops. |
| Stop the isolated primary without a checkpoint | Patroni has no such setting, and the running checkpoint can still finish in the 8 s before. |
| 4 GB for every eight nodes (chosen) | 18 nodes write 13 to 20 MB a second at the dawn peak, and a rewind needs up to 570 s of that. Beyond the size, the data is copied as before. |

### The failover of three small hosts

`cuesta bench --collars 60000 --rate 1100 --rate 1100 --duration 20 --warm-up --kill-primary-at 20` on one machine confirms [the earlier guess](three-million-collars-recovery.md#60000-collars-on-three-small-hosts):

| Killed | Webhooks that got 503 in 12 s | Receipts among them | Enqueues in that phase |
|---|---|---|---|
| The primary | 568 | 567 | 1,731 |
| The primary and a node, with `--kill-node-at 20` | 6,110 | 526 | 2,248 |

The standby's copy lacks the frames that the dead node handled, and one of those can have been an escape that it committed in its last second. An inside report may then be a return, which must be durable before its webhook succeeds.
Only the database can rule that out. **The uplinks are not lost**: they are applied and answered with fragments, and their positions are written later. So the status stays, and the manual now states it.

### nginx's fallback

While slow API requests had marked all nodes as failed, nginx tried each in turn, a silent one too. A second group now comes before that. The same checks mark it, but a request does only after 30 s.
Listing the nodes again as `backup` in one group would have been shorter. But a check visits backups too, and they are never marked, so each check would wait for every silent node.

## The collector stopped the nodes

Nodes that were half idle still refused a few webhooks in bursts, and the enqueue p99 of single periods ranged from 45 to over 400 ms. A profiler averages such pauses away. So a temporary timer signal recorded the stack only
once an iteration of the event loop had lasted 20 ms, and a callback timed the collector. With 136,000 collars and as many standby copies, **a full collection took 0.43 to 0.89 s, and ran about every 30 s** after a cold start.
The comment in the code said 50 ms every two minutes: it had been measured with 84,000 collars and no standby copy, and it counted only the timer's young collections.

Python runs a full collection once a quarter of the heap's size has survived the young generations. Each uplink's new state survives them, and is later freed by its reference count, which the collector does not subtract.

| Option | Verdict |
|---|---|
| `gc.freeze()` after each young collection | A replaced reconciler is a cycle, and would never be freed. |
| Collect when the peak resident size has grown | The peak never falls, so steady garbage would raise it without limit. |
| Collect when the allocated blocks have grown by a quarter, or after 2,000 times the last duration (chosen) | In the next run, twelve traced nodes had one full collection in 105 s, just after the warm-up. |

That trace also found a scan of every device behind ChirpStack, of 40 to 100 ms, which is now a heap. What remains are young collections of 15 to 40 ms under load, and on a slow machine nearly every task.

## From 10 to 40 nodes

Both runs had 75,000 collars and 0.8 edits a second for each node, five nodes on each machine of 6 cores, and phases of 40 s. They preceded the change of the collector. The 40 nodes had 16 ingress processes, and the 10 had 4.
The store's machines were the same, and every final state was correct.

| Uplinks a second for each node | Refused or late, of 10 nodes; of 40 | The nodes' µs per uplink | Enqueue p99, ms | The store's µs per uplink |
|---|---|---|---|---|
| 800, mean of three phases | 0; 0.06% | 456; 549 | 52; 108 | 201; 153 |
| 1,200 | 0; 0.09% | 383; 436 | 81; 139 | 160; 110 |
| 1,600 | 0; 0 | 323; 354 | 83; 105 | 124; 90 |
| 2,000 | 0; 0.09% | 259; 304 | 86; 193 | 98; 71 |
| 2,400 | 0; 0.26% | 275; 285 | 133; 545 | 105; 51 |
| 2,800 | 0.13%; 0.28% | 264; 252 | 210; 2,890 | 84; 42 |
| 3,200 | 0.81%; 24% | 239; 300 | 210; 5,187 | 77; 48 |

At 800, the cost grew by 20%. **That is within the spread of the machines**: the eight used 1.6 to 3.7 cores for equal shares, and the two that both runs had were the slowest of the larger run, at 53% more than in the smaller one.
The difference vanishes as the load rises, which fits a fixed cost for each connection: a node had 55 instead of 13.

Forty nodes failed 24 receipts at 112,000 a second, and 29% at 128,000. Their machines still had 10% to 30% idle, and the primary 30%. The generators' 14,000 connections were all in use, which at that rate allows 0.11 s for each webhook,
and one generator machine lost 40% of its time to its host. So the senders were the limit, and the backend cannot see a backlog there.

## Groups

`cuesta bench --spec spec.json --collars 3000000 --group-fraction 1 --group-warm-up 1200 --duration 240 --edit-rate 15` ran on 16 nodes, on four machines of 6 cores, before all changes above. It runs in real time, at 12,900 uplinks a second.
After 20 minutes of warm-up, 786,019 collars had received a group frame, so most were still being set up. No receipt and none of 36,792 group frames failed, and every final state was correct.
An uplink took 718 µs in the nodes and 219 µs in the store. 3,475 uplinks were refused, nearly all in the last 26 s, and the enqueue p99 was 377 ms. The nodes of the slowest machine were 70% busy, and the others 48% to 64%.
The logs were lost before that was traced. The collector's pauses would explain it.

## The final runs

Commit e1b43744 ran on two new clusters at the same time, with the generators' log of each second as the only patch. `max_wal_size` and `wal_keep_size` were 5 GB, to fit disks of 23 GB.
Eight of the first cluster's nine machines needed 7.5 to 9.5 ms for the Python loop, where a fast one needs 4.3. No machine was replaced.

| Network server | Store and ingress | Nodes | Generators |
|---|---|---|---|
| The Things Stack | 3 machines of 8 cores; each standby has 5 ingress processes and 2 nodes | 6 machines of 4 cores, with 3 nodes each | 21, on 24 cores |
| ChirpStack | The same, with 1 node on each standby | 6 machines of 6 cores, with 5 nodes each | 42, on 48 cores |

One node on each of the six machines had API workers. [The manual](../docs/performance.md#three-million-collars-on-48-cores) has the figures for each target, and [the previous entry](three-million-collars-recovery.md#the-final-runs) those that they replace.

### Ten minutes at 54,000 a second

| Minute | The Things Stack: refused | Receipts failed | Reads that finally failed | nginx; nodes, µs per answered uplink | ChirpStack: refused | Receipts failed | nginx; nodes, µs |
|---|---|---|---|---|---|---|---|
| 1 | 4% | 0 | 29% | 6; 310 | 2% | 0 | 5; 459 |
| 3 | 9% | 0 | 49% | 13; 330 | 1% | 0 | 7; 458 |
| 5 | 12% | 0 | 57% | 17; 340 | 8% | 0 | 19; 493 |
| 7 | 21% | 39 | 78% | 30; 380 | 10% | 30 | 30; 499 |
| 9 | 24% | 35 | 73% | 33; 394 | 16% | 96 | 34; 534 |
| The next, at 15,000 | 2% | 0 | 43% | 75; 907 | 3% | 1 | 93; 1,241 |

Failed receipts fell from 0.8% to 0.04%, and from 87% to 20% at 90,000 a second. **But the mean throughput fell too**, from 47,500 to 45,600, the slowest release rose from 1.8 to 5.4 s, and the recovery from 3 s to over a minute.
The earlier run had other machines and another layout, so this does not show whether a change is to blame. One could be: a node now counts as overloaded earlier, so it may limit API requests sooner and for longer.

The decline is a feedback that the short runs above were too brief to expose. An overloaded node runs few API requests, and each client repeats its request for about 100 s. So 500 reads a second become tens of thousands of waiting clients.
`Retry-After` is at most 30 s, so they return at far more than the intended 25 a second for each node. nginx's time grew fivefold, and each refusal costs the node's event loop a TLS request. That sheds more uplinks, whose gaps cost more again.
This rests on nginx's time and the counts of failed reads. No profile was taken in those minutes, and the last failed receipts were not traced.

| Load, behind The Things Stack | Machines | Services | Other | Withheld | Disk wait | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|
| 15,000, second minute | Primary | 34% | 11% | 9% | 0% | 46% | 39 |
| | Standbys | 22% | 15% | 2% | 0% | 60% | 5 |
| | Nodes | 34% | 9% | 1% | 0% | 58% | 2 |
| 54,000, second minute | Primary | 63% | 8% | 11% | 0% | 17% | 72 |
| | Standbys | 52% | 19% | 0% | 0% | 28% | 16 |
| | Nodes | 69% | 15% | 2% | 0% | 14% | 4 |

### The faults

**It was a mistake to inject them after the overload.** Neither cluster was normal when the first machine was cut off, so those figures include its remains. The kill behind The Things Stack came after 28 normal seconds: it was normal after 6 s, and refused nothing.
A ChirpStack cluster of 48 cores, at an earlier commit and without a preceding overload, refused about 1,800 uplinks in the 9 s after a kill, and was normal after about 18 s.

Both former primaries were rewound, in 94 and 102 s. Both successors also ran an ingress and nodes, and the clusters refused 2% to 3% of the uplinks until the runs ended. The nodes on the standbys that helped at 54,000 a second thus cost
the failover its reserve.

Behind ChirpStack, all nodes now start. [The reserve](three-million-collars-recovery.md#chirpstack-does-not-restart) no longer delays them, but each new owner then reads the frame logs of the collars whose uplinks it may have missed. That doubled the nodes' time
per uplink for minutes.

The benchmark times a release, but not its undo, and starts the next only after that. An outage that meets the undo is thus missing from its slowest release, as both were behind ChirpStack.

### What stands in the way

1. **Refusing an API request costs the node.** nginx should refuse them while the node is overloaded, or the API should run in nodes that own no ranches.
2. The nodes' CPU time: 24 to 28 slow cores answer about 52,000 uplinks a second, and an uplink after a gap costs several times as much.
3. A cut is detected after 2 s, and the takeover's reloads then take 4 s or more of the survivors' spare time.
4. An edit takes 160 to 190 ms at the median, so a p99 of 300 ms leaves little for a slow machine. Half of the enqueue's 50 ms is the batch interval.
