# A node's periodic work

## Problem

At [three million collars](three-million-collars.md), periodic tasks had 22% of a node's time, and checks of rollouts 18% of the statements'. A node started 24 loops.
Most visited every ranch, collar or gateway, whether or not anything had happened.

`python -m benchmarks.load.store_costs --statements 70` attributes the store's time, and py-spy the node's. The machine had a load average between 25 and 120 on 32 cores, so
**times vary twofold between runs, and only counts are exact**. Each figure is from one run. The target of 0.35 times 0.4.2 could not be measured on it.

## Where the time went

"Before" has 150,000 collars on three nodes at 2,250 uplinks a second, at c718d951. "After" has 200,000 on two at 3,000, at 591d8aa6, which gives each node its share of
a million collars on ten. Times are µs of execution and planning per uplink.

| Origin | Before: µs | Calls a second, for each node | After: µs | Calls |
|---|---|---|---|---|
| Receipts | 12 | 17 of 6 round trips | 5 | 9 of 1 |
| Reads after a lost uplink | 4.4 | 22 of 2 | 0.2 | 9 of 2; none of their own since |
| Rollouts and ready herds: the poll | 2.1 | 0.5, of all ranches | 0.5 | 0.5, of 23 ranches |
| Their checks | About 10 | 3.4 transactions, or 5 for each edit | About 1.5 | 0.55, or 1 for each edit |
| Counts of animals, for the metrics | 4.7, and part of the progress of edits | 1 transaction | 1.9 to 5.3 | 0.4 statements |
| Lasting states and lagging collars | 7.3 | 1.2 transactions | 1.3 to 2.0 | 0.4 |
| Watermarks | 1.1, and 23 bytes of WAL | 1 transaction with 120 rows | 0.1, and no flush | 1 statement with 1 row |
| Escapes, refused receipts, recipients, new events | About 1 | 6.5 round trips | 0.5 | 1 |

Before, a pass over the metrics took two minutes there and would have taken four in the second layout. It now takes one.

| Task of a node, µs per uplink | Before its change | After |
|---|---|---|
| Airtime reports, behind The Things Stack | 7.6 | 3.0 |
| Gateway links | 2.7 | Under 1.6 |
| Measurements that only ChirpStack needs | 2.6 | Not started |
| Metrics, with the estimates of open rollouts | Not measured | 4 to 5 |
| Lasting states | Not measured | 3 |
| Checks of rollouts | Not measured | 2 |

## Decisions

**Rollouts.** A rollout remembered one waiting collar, and was read whole whenever that had confirmed: about ln(n) times for n collars. A herd was read at each report of its collar.
Remembering all waiting collars was considered. A predicate without state is simpler: it stops at the first collar that lacks the version, and costs 20 µs for each open rollout.
The node asks after a load, after a receipt that leaves none of the herd waiting in its memory, and at the deadline that the previous answer named. Every 30 s it asks about all ranches.

The first predicate looked only at the edit's own cohorts. A herd that is split keeps the versions under a copy of the edit, so such a rollout was checked every 2 s for ever. An existing test caught that.

**Lasting states and metrics.** A partial index of the contacts that matter would be exact, but has no ranch, so each node would read the whole fleet's, and a silence changes no row. The owner instead
selects collars from its memory, and the statements stay the only definition of each state. A collar of which the node knows too little is selected, so a takeover costs what every minute used to.
`tests/plans/test_screening.py` compares both readings. A selected collar costs about 10 µs, several times a row of a scan, so the gain is smallest at dawn.

**Watermarks.** One time for a node would do in production, but the simulator and the benchmark give each ranch its own clock. The node's row has an array instead. It commits without a flush, because
losing it can only lengthen a gap. It counts its ranches first, and so notices one that a peer has taken.

**Notifications.** Listeners after each commit would miss the writes of other processes. The poll follows the cooperative's event stream instead, and examines 100 further ranches in turn.
With 800 ranches on a node, a test message can so wait 8 s, and an event does not.

**Events** cost the primary 15 µs to append and 15 µs to number, in batches. At two for each edit that is under 0.1 µs per uplink, so they are unchanged. Only the coordinator now numbers them.

## What failed

Behind ChirpStack, a node made 800 airtime reports a second, for 44 µs per uplink. One statement with joined arrays was expected to beat a statement for each report. It saved the server
2 to 6 µs of 25 to 40 for each, and cost the node up to 60 more, so it was not kept. Fewer reports would lose more charges in a crash.

## What remains

| Cost | Measured | Why it stays |
|---|---|---|
| etcd, Patroni and their checks | 0.15 to 0.2 cores at any load, or 10 to 13 µs per uplink at 15,000 a second | Their intervals decide the failover time, and [were tuned before](store-cost.md). |
| The revisions of a node's ranches, each second | 0.65 ms on the primary and up to 3.7 ms in the node, for 480 ranches | The same loop retries failed loads and detects an outage. |
| The final check of an edit | 3 to 4 ms in the node and as much on the primary, in about 15 round trips | It reuses the API's definitions of progress and readiness. |
| Watermarks, contacts and the poll read each ranch's clock or queue | About 10 ms a second for 240 owned ranches | |
| Airtime reports behind ChirpStack | Above | |
