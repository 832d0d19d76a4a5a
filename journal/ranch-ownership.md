# Ranch ownership and takeover

Release 0.3.0 replaced how webhooks reach their owner: see `ingress.md` and `placement.md`.

## Problem

The scheduler needs all uplinks of a ranch in one process, and delivery has to continue within 3 s of losing that
process. A machine failure can take the database primary with it, and a failover takes over 20 s.

## Options

| Option | Result |
|---|---|
| Leases in the database | Not built. No lease can be taken during a failover, which is when one is needed. |
| Rendezvous hashing, with any node forwarding to the owner | The first design. nginx cannot compute it, so (n-1)/n of webhooks would be forwarded. Forwarding is kept as the fallback; `webhook-cost.md` has its cost. |
| nginx's own consistent hash ring, recomputed in each node | Chosen. A test sends 13 ranches through a real nginx and finds no forwarded webhook. Its balance is worse: with 2,400 ranches on 11 nodes, the busiest node used 0.87 cores and the least busy 0.63. |
| Loading a ranch from the database at takeover | Still done, but alone it leaves a third of the ranches without downlinks for a whole failover. |
| A standby copy on the ring successor, as a second reconciler | Worked, but cost 689 bytes per collar on top of the owner's 1,361 (tracemalloc, 6,000 collars, half pending), which is over the 2 KiB target. |
| A standby copy as plain records | Chosen. The reconciler is built at takeover. |

Failure detection uses heartbeats between nodes, every 0.5 s with a 1.5 s timeout. There is no consensus, because two
owners only waste airtime.

## Catching up

A standby does not see receipts, so its copy is always reloaded at takeover. The same holds for a node that was
paused (its event loop stalled for over 1.5 s) or partitioned (neither a peer nor the database answers).

A node cannot tell a database outage from its own partition, and the two need opposite responses: deliver from
memory, or wait. It therefore waits 1 s for the reload and then delivers from memory. That is safe, since it holds
only replicated assignments and a collar ignores a version below its own. Status is never read from memory.

## Lookup without the database

For a webhook with no ranch in its URL, a full DevEUI index on every node would grow with collars times nodes. Nodes
cache lookups instead, and ask their peers' memory while the database is down.
