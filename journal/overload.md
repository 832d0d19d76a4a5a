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

## What remains

The goodput target is missed. A node must read and parse a webhook to know whether it is an acknowledgement, and then
write a response, which is most of the cost of serving it. nginx refuses without using the node, but cannot tell
acknowledgements from idle reports.

In three more runs with 1.0 s, at 3,500 and then 7,000 a second, goodput was 3,515, 4,029 and 3,830 in the first 8 s of
overload, and 1,795, 2,006 and 3,308 in the next: 50%, 50% and 86% of each run's best phase. The load mix is one cause.
The benchmark scales the fleet's clock to the offered rate, so fragments enqueued per answered webhook rose from about
2% to between 4% and 15%. A node that needs over 1 s for 6,144 webhooks still spends its CPU on refusals.

The 1.0 s deadline has not been measured on dedicated cores or with several nodes. A lower `limit_conn` was not tried,
because the 768 webhooks that one ranch may have in progress could then exclude the other ranches.
