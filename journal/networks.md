# Several network servers in one deployment

## Problem

One deployment had one dialect, region, API key and webhook token. Any server's token could report for any collar, equal
gateway names merged their cells, a node that lost one server gave up all of its ranches, and per-ranch URLs overflowed their
variable at about 3,300 ranches. No published figure for either server exceeds a few hundred uplinks a second, and three
million collars send 10,000. The solution also had to cost nothing per uplink, while the ingress and the node were being cut
to tens of microseconds.

## Decisions

### Qualified ids, not a table for each network

The first plan was a gateway table, a lease process and a set of periodic tasks for each network. Every loop over gateways
would have gained an outer loop, and every statement a column.

Instead, the owner rewrites an event's gateway ids and queue address to `NETWORK:ID` once, and the client strips the prefix.
Contacts, links, cells, leases, groups and events needed no change. The default network has no prefix, so the rows of 0.4.2 stay
valid and its uplinks skip the rewrite. Three features then came almost free:

- A shared gateway is a second name for one qualified id, so it has one account and one cell.
- A request goes to the network in its queue address, so a collar is answered where it last reported, also after a takeover.
- A group frame goes to the network in its gateway's id.

Networks with equal settings share one `DeliverySettings`, which is the key of the window caches. With one object each, 200
networks would have evicted a cache of 16 entries on every fragment.

### Tokens

An ingress has no database, and its own credential is the default webhook token.

| Option | Why not |
|---|---|
| Derive each token from the default one | The default server could compute all others, and its rotation would replace them all. |
| The ingress sends the network's id with each webhook | Whoever has the default token can connect as an ingress, and claim any id. |
| The ingress sends the token's digest, and knows only the digest of that | Chosen. The owner looks the digest up, so a revocation needs no ingress to learn of it. |

The API key is encrypted under the fleet key. That is the one secret that every node has, that no rotation changes, and without
which no backup opens.

### A move has two server models

A reconciler predicts one server. For collars on two servers, I considered:

| Option | Why not |
|---|---|
| Accept reports from the old server, and answer only on the new one | A release would not reach a collar that has not rejoined. |
| One conservative profile for both | It can neither expire nor locate an item, so each fragment reserves SF12 on every neighbouring gateway, for days. |
| Two reconcilers | Contacts, receipts, estimates and views all assume one. |
| Switch the four parts that model the server for each event | Chosen. Deliveries, queues and collars stay shared, so a partial transfer continues. |

At first a move retired the groups. The simulator's `[network_move]` showed the cost: their members stay in bursts, where
unicast is slow. So groups now continue, with a session on each server. The first uplink from the new server starts the creation of
its sessions. These are single runs of `tests/system/scenarios/network_move.toml`, with 160 collars:

| p99 | No move | Groups retired | Groups continue |
|---|---|---|---|
| The Things Stack | 9.0 min | 57 min | 6.0 min |
| ChirpStack | 9.0 min | 87 min | 9.5 min |

### The MAC commands of The Things Stack on a shared gateway

No event reports them, and on a shared gateway the server's own duty cycle does not protect the other network's frames.

| Option | Why not |
|---|---|
| Read each device's downlink counter, as behind ChirpStack | A request for each uplink, under the server's rate limit. It has no frame log, so each frame would count at its worst on every gateway. |
| Charge the increases of the gateway's statistics | They are a sliding hour, so expired frames hide new ones. |
| Count the statistics' total beside the ledger | Chosen. One request for each shared gateway every 10 s, and nothing to store, because each node reads it. |

The total includes the backend's fragments, so they count twice. They were already charged to every gateway that heard the collar, in both windows. The server
updates the total at most every 30 s, and restarts it when the gateway reconnects, so each connection's last total is kept for an hour. On The Things Stack 3.36.2, the
total matched a join accept and the following MAC commands within the test's 10%.

### A cut link moves no ranch

With one network, a node that alone cannot reach the server still hands over its ranches. With several, that would move other
networks' ranches, and probing every network would be a periodic visit to each. So a node probes a server only after a request
has failed, and meanwhile passes its queue updates to a random peer. Group frames and counter reads are not relayed.

### Releases under a rate limit

The ranches of one application can have different owners, so a local priority queue is not enough. After a 429, each node now
holds back its own ordinary pushes for 5 s, and a release retries for 4 s. The server's limiter is a token bucket, so the pause
loses nothing while the burst exceeds five seconds' worth. At 30 pushes a minute beside a move of 60 collars, a release of 5
needed 7 reports, and now needs at most 2.

## Results

`benchmarks/mixed_networks.py`: 20,000 collars on 48 ranches, one run of each column. No run had a violation or an unconfirmed
collar. The faults stop `americas` for 120 s, and delay each request of `pacific` by 8 s for 100 s.

| p99, s | Server and region | Alone | Together | With faults |
|---|---|---|---|---|
| `default` | The Things Stack, EU868 | 2,031 | 2,013 | 2,018 |
| `americas` | ChirpStack, US915 | 4,988 | 5,183 | 5,096 |
| `pacific` | The Things Stack, AS923-1 with dwell time | 2,915 | 2,950 | 2,972 |
| `europe` | ChirpStack, EU868 | 2,980 | 3,039 | 3,045 |

The largest difference is 3.9%. The parts have different ranches, so the rows do not compare servers or regions.

`test_real_move.py` moved 12 collars from The Things Stack 3.36.2 to ChirpStack 4.20.2 in mid-transfer. Six got one fence partly
from each server, six got it from the old one, and all confirmed the next fence on the new one. The links were perfect, the
collars joined over the air, and none was in a group.

Two networks sent SF12 fragments through one gateway: 58 s of airtime undeclared, and 25 s of the 36 allowed when declared.

`cuesta bench --networks`, patched for 7,000 ranches of 6 collars, ran 2 nodes at 1,000 uplinks a second for 30 s. The runs
alternated, on a machine with a load average of 70 to 140:

| CPU time per uplink, µs | First run | Second run |
|---|---|---|
| One network | 2,259 | 2,554 |
| 200 networks | 2,446 | 2,740 |

200 networks cost 7 to 8% more in both pairs, but equal runs differ by 12 to 13%, so **this does not show that they are free**.
Timed alone, finding the network and rewriting an uplink's ids takes 1.4 µs. Repeat the comparison on a quiet machine.

`interop` on the real ChirpStack confirmed 400 of 400 assignments without a violation, with a p99 of 11.3 minutes. On The Things
Stack, my timeout of 20 minutes ended it at 399 of 400, unchecked.
A [later run](timed-multicast.md#with-the-final-wire-format) there confirmed all 400 without a violation, with a p99 of 10.1 minutes.

## Results of release 0.5.0

All are of commit e1b43744. No run of `mixed_networks.py` had a violation or an unconfirmed collar:

| p99, s | Alone | Together | With faults |
|---|---|---|---|
| `default` | 1,948 | 1,962 | 1,997 |
| `americas` | 5,111 | 5,157 | 5,322 |
| `pacific` | 2,883 | 2,910 | 3,079 |
| `europe` | 3,070 | 3,043 | 3,041 |

The largest difference is 6.8%, on the network that the fault delays. `test_real_move.py` passed again. `interop` with groups confirmed 400 of 400 without a violation behind both real servers,
with a p99 of 5.2 minutes on The Things Stack and 5.0 on ChirpStack. Groups served 275 and 276 of those assignments.

`benchmarks.small_ranches` ran 7,000 ranches on 6 nodes at 4,000 uplinks a second, on a machine that ran nothing else. The rows are in the order of the runs, and have the second phase:

| Networks | µs per uplink | Of that, the nodes | CPU time that the host withheld, s |
|---|---|---|---|
| 1 | 1,873 | 903 | 53 |
| 200 | 1,804 | 888 | 0.4 |
| 1 | 1,892 | 918 | 0.6 |
| 200 | 2,285 | 1,077 | 149 |
| 1 | 2,251 | 1,086 | 441, with a following run of a million collars |
| 200 | 2,050 | 997 | 607, likewise |

The medians differ by 8%, and equal runs by up to 27%, so **equal cost is still not shown**. The cost follows the host's load, and the two undisturbed runs show none for the networks.
In a profile, qualifying the ids had been 1% of a node. Its cache was removed, on the guess that a cold entry costs more than a concatenation. That was not measured alone.

## What failed

- The first test of the shared gateway passed for the wrong reason: it sent its uplinks within milliseconds, so the gateway's
  schedule refused the frames, and not its duty cycle. Only the undeclared control showed that.
- ChirpStack answers UNAUTHENTICATED both for a wrong key and for an unknown device, so a read of a device cannot test a key.
  `ListAdrAlgorithms` needs no right.
- I expected ChirpStack to fall back to RX2 under the dwell time. The model, which follows its source, discards an item that
  exceeds RX1's 11 bytes, and no collar at SF10 got a fence. The settings now require `rx_window = 2`.
- Counting the collars outside their region on request scanned the ranch for every view of it. It is now a set.
- A restarted ingress answered 401 to the tokens of stored networks until a node had listed them. It now answers 503 until then.
- A new webhook token first replaced the network's clients, and failed their requests in flight.

## Not solved

- In US915 the nodes still assume 21 dBm, unless the operator says more. The simulator has the same value, and raising it there
  would only improve the figures.
- AU915 is modelled with its uplink dwell time. The nodes answer SF11 and SF12, but choose no group rate for them.
- A shared gateway's records are not read, because each server has only a part of them. Its assumed airtime stays charged.
- In a simulated move, one server stands for both networks. Groups have not moved between real servers.
