# The airtime reserve with three million collars

## Problem

Behind ChirpStack with 21,000 gateways, [16 of 18 nodes never restarted](three-million-collars-recovery.md#chirpstack-does-not-restart). A start waited for the node's
shares of the reserve. One statement granted all of them, under one lock for the whole cluster, and scanned the table for each gateway. It exceeded its timeout, and its repetition
began again with the first gateway.

## Options

| Option | Outcome |
|---|---|
| A better plan for the same statement | Tried twice on that cluster. The lock is still held for a time that grows with a node's gateways, and 18 nodes queue for it. |
| Four fixed slots for each gateway, taken with `ON CONFLICT` | Not built. It needs no lock, but after two crashes within 82 minutes a gateway has no free slot, where halving still leaves an eighth. It also cannot express a share of all gateways. |
| One row for each process, with an array of its gateways | Not built. A renewal is one update, but each new gateway must be compared with all arrays, again under one lock. |
| Request the share with each lease | Not built. A standby has no leases, and neither has an idle gateway. |
| Batches of 100 gateways, with a lock for each gateway | Chosen. |

Each batch counts as soon as it commits, and the oldest shares go first, so a failure loses at most one batch. The grant is computed in Python from two index scans, which leaves
the planner no choice. Expired shares are deleted outside the locks, and count as taken until then.

A cluster of up to three nodes takes shares of all gateways. Such a grant conflicts with every other one, so the reserve still has one lock, which batches hold in shared mode.
Its exclusive holder needs only the largest share of each process, and an index gives that in one step for each.

The reserve is now a periodic task of its own, so neither a start nor a report of airtime waits for it. A node without a share pays only from its leases, which keeps P7.
The price is that a node has no reserve in its first half second. A restarted node needs the database anyway.

## Results

`tests/storage/test_reserve.py` grants the shares of 21,000 gateways to 18 nodes, and then to 18 successors while the first ones stay charged. Those 84,000 grants took 7 s in one process,
with the creation of the gateways, or under 0.2 s for a node. With 42,000 stored shares, a batch reads about 200 rows under its locks, and a grant for all gateways about 20.
