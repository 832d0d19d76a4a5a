# A control plane that does not grow with the cluster

## Problem

On eight machines, 40 nodes answered 4,500 uplinks a second, where 10 nodes on one machine answered 15,000. A profile put 86% of a
node's time in its peers' statuses. With those removed, a third of one node's time went to `rank_nodes`, 136 database sessions waited
for the lock of NOTIFY, and 33 for that of the event stream.

All figures below are from one shared machine with 32 cores and a load average of 20 to 90, so they are CPU times and counts.

## Result

`cuesta bench --nodes N --collars 3000N --rate 100N --duration 15 --database-nodes 1`, with TLS and one ingress host. At 100 uplinks a
second, most of a node's time is fixed cost, which is what the test is meant to show. The commits ran alternately. An earlier run of
each, with other builds of the generator, is in parentheses.

| Nodes | CPU time of the nodes per uplink, before, in µs | After | Enqueue p99 before; after, in ms |
|---|---|---|---|
| 4 | 2,378 (2,135) | 2,343 (2,254) | 67; 45 |
| 10 | 2,810 (2,408) | 2,476 (2,075) | 48; 64 |
| 20 | 3,192 (2,960) | 2,382 (2,341) | 125; 83 |
| 40 | 3,791 (3,372), and 864 webhooks refused | 2,267, and none refused | 1,509; 469 |

From 10 to 40 nodes, the cost grew by 35% to 40%, and now does not grow. The 40-node runs saturated the machine, which enlarges batches
and so flatters both columns. The relay's cost was proportional to the number of ingress processes, of which the cluster had 18, so
this machine understates it. The relay's gain was not measured apart from the other changes.

## The relay

The relayed statuses gave a node that is cut off from its peers three things: the [takeovers](bugs/unnoticed-takeovers.md) of its
ranches, the [dependencies](bugs/unreachable-dependencies.md) that a peer reaches, and the peers' votes on the clock.

| Option | Result |
|---|---|
| Relay all statuses once per heartbeat, without their addresses | Not built. It is still 1,440 statuses a second for each of 40 nodes. |
| Relay only when a node reports a peer as unreachable | Not built. That report comes after 2 s, when the peer's last status has expired. A node without its database would take its ranches back for 4 s. |
| Relay the peers whose heartbeats a node has missed for 1 s (chosen) | A healthy cluster relays nothing. |

Takeovers cannot wait for such a report, because the node may not have noticed the partition. They are sent as changes, and an ingress
passes each to the ranch's acting owner alone, and again whenever its routes change. It now does so even if the standby has since
failed. Addresses are sent on a new connection and when they change.

The peer mesh remains, and is the one cost that still grows. At 30 almost idle nodes it was about 40% of a node's 0.11 cores. Half of
its messages were empty requests, which are now sent only to a node that has fallen silent.

### A flaky test was a bug

`test_a_returning_owner_knows_the_uplinks_that_its_standby_handled` failed in 3 of 56 runs. I suspected the new relay, but the previous
commit failed in 1 of 56. A trace showed the takeover arriving as it should. Just before it came a webhook that had been stalled in the
partition, and that the ingress had long since given to the standby. The owner handled it, and its contact, with a later time of
receipt, replaced those of two newer uplinks.

Closing a silent connection would not recall what is in flight. Refusing every late webhook would lose receipts after a short pause.
So a request echoes the time of the node's latest response. If that is over 2 s old, the sender may have rerouted the webhooks, and the
node returns them; the sender repeats those that it still has. None of 56 runs failed then.

## Placement

The time in `rank_nodes` had been the coordinator's, as far as the code shows: to find each ranch's owner, it also ranked all nodes for
a missing standby, twice a second. A node now needs only the owner, and whether it is itself the standby, which a few hashes decide.

| 7,000 ranches on 40 nodes, in ms | Before | After |
|---|---|---|
| Selecting moves, with 5 and 20 nodes down | 62; 110 | 10; 36 |
| A node's reaction to one more failure | 53; 109 | 17; 55 |

The plan was a database row for each cell. I kept the single row: only the coordinator writes it and only a starting node reads it,
and after a restore, rows newer than a version would not describe the difference from a cached table. The cost was in the 389 KB that
every process fetched for each move. A process now keeps eight earlier tables, and answers a known version with the changed entries.

A round moves one cell for each pair of nodes. Only the first target may be above the mean, since otherwise old nodes exchange cells
that a new node would take later. The freeze after a failure and the global discarding of disturbed measurements stay: a node that is
reloading or shedding reports too little, and would attract cells.

### Cold start

The first node to finish loading counted its peers as failed, and loaded their ranches. A barrier in the database would make all wait
for the slowest. Instead a node that starts with no live peer leaves the registered ones their ranches, for a time that is proportional
to its own collars. Six nodes were stopped and started 0.5 s apart, under 500 uplinks a second, once for each row:

| Collars | Complete loads of ranches, before; after | Last node ready, in s | Uplinks refused |
|---|---|---|---|
| 150,000 | 2,402; 1,053 | 10.2; 8.1 | 4,431; 4,352 |
| 300,000 | 4,750; 1,496 | 20.2; 9.5 | 6,549; 4,850 |

The least is two loads for each ranch, about 700 and 1,400. A peer that has not registered when the first node has finished is not
awaited, which probably explains the excess of the small fleet.

## Change notification

With 32 connections that each lock their own ranch on the replicated store, three alternating runs gave 270 to 303 commits a second
with NOTIFY, and 1,416 to 1,575 without. The committing process now tells the owner and the standby. Each message is written before the
API's response, because a webhook of a collar that was just registered relies on the load having started. A command that writes to the
database directly, and a node that is cut off from the owner, depend on the poll, which takes up to a second.

The event stream's periodic numbering now skips a held lock. Readers still wait for it, so that they see what was committed.

## Scans

| Scan by every node | Now |
|---|---|
| All revisions, each second | Its own ranches. It learns of the others from the placement, or from a collar's lookup. |
| All gateway links, every 2 s | The coordinator alone. A node that finds a shared gateway tells it. |
| All ranch URLs, twice a second | Each new ranch once |
| All recipients, each second | Those of its own ranches, so that the standby still covers an owner that cannot send |
| All contacts, for the longest downlink | A skip scan of an index. The loaded collars would not do, because another node's can share the gateway. |
| All sessions, each second | About four nodes at random |

These were not measured one by one.

## The airtime reserve

Each process took a share of every gateway, at most half of what was left, so the fifth could not pay for a fragment. Shares by cell
would be unsafe, because cells can share a gateway. Shares by gateway alone would drop a gateway that is first heard in an outage. So up
to three nodes keep their shares of all gateways, and a larger cluster takes them by gateway. A share is charged for five minutes longer
than needed, so that only one renewal in ten rewrites it.

## What is left

- The store's cost is still proportional to the nodes: 30 almost idle ones made 1,160 transactions a second, and used 1.25 cores.
- A node still has five database clients: 40 nodes peaked at 665 connections. Only an API that scales by itself would change that.
- A transaction that times out still discards its connection, so an overloaded store also pays for reconnections.
- Taking a ranch's lock can issue versions, so `ranches/transactions.py` has the one import that goes up the layers of `storage`.
