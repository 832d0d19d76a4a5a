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
