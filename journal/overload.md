# Overload

Release 0.3.0 replaced how webhooks reach their owner: see `ingress.md` and `placement.md`.

## Problem

At `fa46fd9`, two nodes offered 20,000 webhooks/s answered 32 to 74 a second, and did not recover when the load fell.
Requests waited beyond their timeouts, and nginx retried them on the other node. The target is 80% of peak goodput at
twice the sustainable load, with recovery in 10 s.

## What was tried

The first three rows are single runs of one node on a busy 8-core machine. The last two are three runs of two nodes on
32 vCPUs.

| Step | Result |
|---|---|
| `limit_conn` in nginx, and a round-robin queue by ranch in the node | The largest ranch can collect the whole backlog, so we blamed it for 15,121 responses with 503 and status reads with p99 of 15 to 19 s. |
| FIFO with a limit per ranch | Still 11,509 responses with 503, and p99 of 10.6 s. The guess was wrong. FIFO stayed because it bounds every ranch's wait. |
| 64 duplicates of the listening descriptor | The cause: libuv accepts one connection per loop iteration. `/metrics` took 9 to 13 s, and the node held 715 descriptors while nginx admitted 2,048 requests. Afterwards it took 0.06 to 0.16 s, and no webhook got 503. |
| The same, with two nodes (`04aebda`) | A peak of 12,547 to 13,890 a second, but 706 to 1,548 at an offered 36,000, and no recovery in 8 s. Enqueue p99 was 5 to 6 s: a bound on queue length did not bound the wait. |
| After 0.5 s in the queue, refuse every uplink without a new acknowledgement (`7410726`) | Kept, with a longer deadline (below). A peak of 9,746 to 10,706, and 4,897 to 6,211 at an offered 24,000: 46% to 62%. Refusals fell below 1% within 1 to 3 s of the load falling. Edit p99 stayed at 255 to 331 ms. |

## The deadline

Three load balancers admit 6,144 requests, about 0.9 s of one node's work. With `MAX_QUEUE_DELAY_S` at 0.5 s, the node
therefore spent its CPU on refusals that nginx would have made for it.

These runs are of one node with 10,000 collars and phases of 8 s. The 8-core machine had a load average of 16 to 29, and
a saturated node got 0.3 to 0.8 of a core. The variants of a run therefore ran concurrently. Each cell is the goodput
per second in two consecutive phases at an offered 6,000, after phases at 3,000.

| Run | 0.5 s | 1.0 s (chosen) | 1.5 s |
|---|---|---|---|
| 1 | 2,165, 1,292 | 4,191, 3,500 | |
| 2 | 2,093, 801 | 3,308, 2,022 | |
| 3 | 1,247, 575 | 2,139, 1,400 | |
| 4 | | 3,705, 1,245 | 3,191, 1,505 |
| 5 | | 653, 1,655 | 1,095, 965 |
| 6 | | 481, 83 | 962, 478 |

In runs 1 to 3, CPU per answered webhook fell from 310 to 943 µs to 186 to 446 µs, and responses with 503 from 34,728 to
43,323 per run to at most 11,285. In runs 5 and 6 the node could not sustain 3,000 a second, and did not recover within
8 s at 2,000. A deadline of 1.5 s was clearly better only in run 6, and with the commit timeout it exceeds nginx's read
timeout.

## Goodput with the deadline alone

The goodput target was missed. A node must read and parse a webhook to know whether it is an acknowledgement, and then
write a response, which is most of the cost of serving it. nginx refuses without using the node, but cannot tell
acknowledgements from idle reports.

In three more runs with 1.0 s, at 3,500 and then 7,000 a second, goodput was 3,515, 4,029 and 3,830 in the first 8 s of
overload, and 1,795, 2,006 and 3,308 in the next: 50%, 50% and 86% of each run's best phase. The load mix is one cause.
The benchmark scales the fleet's clock to the offered rate, so fragments enqueued per answered webhook rose from about
2% to between 4% and 15%. A node that needs over 1 s for 6,144 webhooks still spends its CPU on refusals.

## Two feedback loops

With the cheaper webhook path (`webhook-cost.md`), two nodes with 160,000 collars on 32 vCPUs answered 20,241 a second.
Offered 24,000 they answered 6,616, offered 48,000 about 2,000, and they did not recover at 16,000. One node had never
shown this. The wrong guess had been that refusals in the node were the main cost.

1. **A full listen queue.** Three load balancers admitted 6,144 webhooks, each on its own connection, and the node's
   listen queue held 2,048. A connection timed out, and nginx marked the node as failed. Its peer then forwarded all its
   webhooks, at four times the cost. The load balancers now admit 3,072 in all, and the queue holds 4,096.
2. **Refused sent events.** The scheduler frees a gateway's slot if no sent event arrives within 8 s. nginx refuses
   those events like any other webhook, so the gateways looked idle, and enqueues tripled. While any node is overloaded,
   an expired reservation is now charged as sent. Heartbeats carry that state, because with eight nodes only the
   busiest one had a queue. That last step was not measured alone.

| Two concurrent runs each | Peak | Answered at 44,000/s | Enqueues per second there | Answered at 14,000/s afterwards |
|---|---|---|---|---|
| With the first fix | 21,384, 19,775 | 5,458 to 9,612 | 1,748 to 1,885 | 10,687, 8,805 |
| With both | 19,680, 21,490 | 15,245 to 17,164 | 545 to 927 | All; p99 under 50 ms after 1 s |

## What remains

A webhook costs more under overload, about 130 µs against 95, because nginx refuses at random. An answered webhook is
then more often the first copy of its uplink, which needs the scheduling decision. The distinct uplinks answered hardly
fall, so `cuesta bench` now reports them too.

The node's deadline is now 0.9 s, which leaves a margin below nginx's read timeout. It applies only when a node has under
a third of a core, or another load balancer admits more.

## A limit that grows with the cluster

The load balancers admitted 3,072 webhooks for any number of nodes. The backlog of the busiest of eight therefore made them
refuse the webhooks of all, and eight nodes carried only 2.6 times the rate of two without a refusal.

| Option | Result |
|---|---|
| `max_conns` for each node | Not tried: nginx sends the excess to the next node on the ring, which forwards it at four times the cost. |
| A short queue in the node, and no refusals by nginx | Not tried: by calculation, refusing in the node leaves 57% of the goodput at twice the load with three copies. |
| 1,536 per node in nginx, and a queue of 3,072 in the node | Eight nodes answered 30,427 uplinks a second without a refusal, and two 8,512: 3.6 times, in one run that also had larger batches. Rejected after the collapse below. |
| 2,048 plus 512 per node, with the same queue | Eight nodes answered 27,256. Rejected after a second collapse. |
| 2,560 plus 256 per node | Chosen. nginx refuses first if all nodes are overloaded, and the node if it alone is. |

Ranches were not rebalanced: nginx must compute the same assignment as the nodes, and can only hash. With TLS, one nginx
worker still admits only 1,024 (`node-tls.md`), which one node's backlog can fill.

### A collapse

With 1,536 per node, twelve nodes were offered 54,000 webhooks a second on a host that withheld a tenth of the CPU time. After 12 s
nearly every webhook timed out, and 1,151 of 18,000 uplinks a second were answered. Release 0.1.0 had just answered 14,837.

- The load balancers admitted 12,288 webhooks, and the generator has 14,000 connections. Few were refused, so its backlog grew
  until each request left just before its timeout.
- Linux gives each session an equal share of the CPUs. Each nginx therefore had the weight of one node, and needs twice as much.

In production, the webhooks' nginx runs on the network server's host. `cuesta bench` now gives it priority, for any checkout.
Confined to 12 cores, the cluster then answered 15,686 and 17,026 of the 18,000, with no timeout, and all of 10,000 afterwards.
The two changes were not measured separately there.

The wrong guess was that this, with 512 per node, prevents every collapse. These are single runs of twelve nodes on four cores,
which leaves each 0.2 of a core. The cells are uplinks answered per second, in phases of 12 s.

| Variant | Of 6,333 | Of 6,333 | Of 2,000 |
|---|---|---|---|
| Release 0.1.0, without the priority | 2,758 | 1,365 | 1,924 |
| 512 per node | 888 | 27 | 1 |
| The same, with at most three attempts per webhook | 1,108 | 2 | 31 |
| 256 per node (chosen) | 2,242 | 2,096 | 1,987 |

Enqueues were up to 38 s late in the collapse. We take the cause to be that the admitted webhooks need longer than nginx's timeout
of 2.5 s, after which each costs another node a connection and a forward. The lower limit costs some of the scaling figure.
