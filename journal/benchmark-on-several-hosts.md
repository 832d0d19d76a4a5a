# A benchmark on several hosts

The only run on many machines had used scripts that were thrown away, without TLS, Patroni or groups. `cuesta bench --url` had one generator and
measured no machine. Every later claim about scale needs a run that an operator can repeat.

## How the nodes find the generators

Each generator plays the network server of its ranches, so a node needs each ranch's URL. One variable listed them all, and overflowed at 3,300 ranches.

| Option | Why not, or why |
|---|---|
| A file of all ranches | It depends on the seed and the fleet's size, so each run would copy a file to every host and restart the nodes. |
| `{ranch_id}` in one URL | A node keeps a connection pool for each distinct URL, so 7,000 ranches would have 7,000 pools. A router in front of the generators would add a hop to each measured enqueue. |
| Keys that are prefixes, and ranch ids that name their generator | Chosen. The setting has one entry for each generator, 5 KB for 128, and one cluster serves any fleet. |

The nodes of release 0.4.2 match no prefixes, so `benchmarks/load/targets.py`, which compares checkouts, still names every ranch.

## The workers

| Option | Why not, or why |
|---|---|
| The existing worker processes, over TCP | They exchange pickled method calls, which would let a peer run any code. |
| Seven typed steps over a WebSocket | Chosen. The library gives framing and detects a lost host. The local run takes the same steps without a socket, so there is one sequence. |

The plan contains the administrator's token, so the connection needs TLS. A certificate authority would be one more file to copy, and Python 3.11 has no
TLS with a pre-shared key. Both sides derive one Ed25519 key from the token, and trust only its certificate.

The start is a delay and not a time, so the hosts' clocks need not agree. Each snapshot of a machine has its own connection and its own monotonic time. A
host that is killed is then missing from its phases only, and the cost per uplink is withheld for those phases, because it would look too good.

## The test cluster

`cuesta deploy` needs systemd and an installation, and renders one node for each host. The local cluster already supervises every service without either.
Each host now builds the services of the whole layout, which gives each the addresses of its peers, and starts only its own. Ports follow from the layout, so the hosts
exchange nothing.

With eight hosts on loopback addresses, all were ready after 12 s. During a load of 600 uplinks a second, I killed a host of nodes and then the primary's, and
started both again 25 s later. The run ended with every collar correct, and the database's samples continued on the new primary.

Loopback hosts hid one fault. With six network namespaces, and the coordinator in a seventh, the report had no database figures and did not say so: PostgreSQL
admits only the layout's hosts, and the sampler took the refusal for a failover. A run now checks the database first. In that run a host of nodes was cut off for 25 s.
No webhook failed, and their p99 was 1.5 s in that phase.

## The clock

Nodes on other hosts cannot share the fleet's fast clock. Their webhooks used to have its time all the same, so after ten minutes at 3.6 times the natural rate
they would have been 26 minutes in the future, and the run would have measured the handling of a wrong clock. They now have the real time.

Gateways' limits then apply in real time too. With 60,000 collars at 1,000 uplinks a second, 420 gateways allow 42 downlinks a second, and an uplink caused 0.03 enqueues
where dawn has 0.15. The mix is right only near the natural rate, one uplink a second for each 200 collars.

Groups cannot form faster than in real time there. The fleet reports without a pause from the start of the warm-up to the end of the load.
With 3,000 collars of protocol 3 behind ChirpStack, on eight loopback hosts, a third had heard a group frame after a warm-up of 25 minutes and a load of 7. All 238 group frames of
the load were in time, with a p99 of 21 ms, and every final state was correct. A fleet that is fully grouped therefore needs well over half an hour on separate hosts.
