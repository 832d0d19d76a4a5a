# Three million collars under faults and overload

## Questions

The [run with a bounded store](three-million-collars-bounded-store.md) had no faults and no consoles, and its ingresses collapsed at 54,000 uplinks a second. One machine cannot hold 48 cores of backend and its load.

1. Do the recovery targets hold at full size: a machine of nodes cut off, a cold start, a backlog of webhooks, and the loss of the primary?
2. With early refusal and 10 to 12 ingress processes, does 54,000 a second still lose receipts? How fast does the cluster recover from that, and from 90,000?
3. What do 10,000 consoles cost, and what is their latency? How long do `GET /v1/dawn?limit=500` and `GET /v1/collars?search=absent` take?
4. At 15,000 a second, what are the CPU time per uplink of each part, the enqueue p99 and the edit p99?
5. Does the placement oscillate?
