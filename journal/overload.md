# Overload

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
| After 0.5 s in the queue, refuse every uplink without a new acknowledgement (`7410726`) | Chosen. A peak of 9,746 to 10,706, and 4,897 to 6,211 at an offered 24,000: 46% to 62%. Refusals fell below 1% within 1 to 3 s of the load falling. Edit p99 stayed at 255 to 331 ms. |

## What remains

The goodput target is missed. A node must read and parse a webhook to know whether it is an acknowledgement, and then
write a response, which is most of the cost of serving it. nginx refuses without using the node, but cannot tell
acknowledgements from idle reports. Three load balancers admit 6,144 requests, about 0.9 s of one node's work, so the
0.5 s deadline makes the busiest node shed before nginx does. A longer deadline, or a limit per node in the load
balancer, may restore the peak. Neither was measured.
