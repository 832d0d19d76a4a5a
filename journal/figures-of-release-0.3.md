# Figures of release 0.3.0

"Groups" here are the shared-key groups of releases 0.3.0 to 0.4.2, which signed groups replaced. The commands apply to those releases.
[docs/performance.md](../docs/performance.md) has the current figures. Collars and the radio are simulated, on shared AMD EPYC virtual machines.

## Rollout latency

```sh
python -m benchmarks.rollout groups unicast --seeds 701 702 703 --output results
python -m benchmarks.rollout generated-groups --seeds $(seq 2001 2030) --output results
```

Each run has a real cluster on an 8-core machine, and two hours of warm-up. The latency is the time from a farmer's first
attempt to save a fence until a collar is confirmed. The table has its p99 in minutes, as the median of three seeds that
were not used for tuning. No run had a violation or an unconfirmed collar.

| Case | Unicast | Groups | Target for groups |
|---|---|---|---|
| `dawn` | 51.5 | 6.3 | 12 |
| `storm` | 58.9 | 14.7 | 25 |
| `field` | 28.8 | 8.6 | 16 |
| `dawn` behind ChirpStack | 52.4 | 6.4 | 15 |
| `storm` behind ChirpStack | 69.9 | 14.7 | 31 |
| `field` behind ChirpStack | 50.1 | 9.5 | 20 |
| `dawn` in US915 | 51.4 | 6.5 | Half of unicast |
| Emergency release of every ranch | 33.6 | 5.5 | 12 |
| `dawn`, for the half of a mixed fleet that cannot join groups | 51.5 | 30.2 | 1.4 times as fast |
| `dawn` without warm-up | 51.5 | 49.8 | At most 5% slower |
| `dawn` without GPS gateways | 51.5 | 51.3 | At most 5% slower |
| `dawn` with poor collar clocks | 51.2 | 50.8 | At most 5% slower |
| `dawn` just after every herd was split | 38.1 | 10.1 | At most 5% slower |

With seed 701 on a 32-core machine, `dawn` also had no violation or unconfirmed collar on release 0.4.2's scheduler.
Its p99 in minutes was:

| Network server | Unicast, 0.3.0 | Unicast, 0.4.2 | Groups, 0.3.0 | Groups, 0.4.2 |
|---|---|---|---|---|
| The Things Stack | 47.9 | 47.8 | 6.3 | 6.4 |
| ChirpStack | 49.8 | 50.3 | 6.1 | 6.5 |

With `--policies baseline`, the unicast cases take 138 minutes on `dawn`, 199 on `storm` and 96 on `field`.

The busiest gateways decide unicast's p99, so it varies with the seed.
Unicast is [slower behind ChirpStack](scheduler-ablation.md#unicast-behind-chirpstack)
because that server tries only one gateway, and lets no node select RX2.

| On `dawn` | Unicast | Groups | Target for groups |
|---|---|---|---|
| Lower bound of the p99, in minutes | 45.0 | 4.8 | |
| Minutes until the median herd is complete | 26.5 | 6.2 | 12 |
| Minutes until the last collar of any seed | 82.2 | 13.5 | 30 for 99.9% |
| Downlinks per confirmation | 2.14 | 0.18 | 0.45 |
| Uplinks per confirmation | 6.3 | 3.1 | 4.5 |
| Radio charge per collar and day, in mAh | 0.201 | 0.245 | 1.3 times unicast |

| On 30 generated scenarios | Result | Target |
|---|---|---|
| Median speed-up of the p99 by groups | 2.5 | 2 |
| The same where gateways limit their downlinks per minute | 3.0 | |
| The same where they do not | 1.8 | |
| Lowest speed-up | 1.49 | 0.95 |
| Completion estimates within 25%, with groups | 87% | 70% |
| Completion estimates within 25%, with unicast | 68% | |

## Webhooks with groups

`cuesta bench --group-fraction 1 --cores 6 --duration 600` ran once for each server at commit dcb59a5. It has 60,000 collars in real time,
which is about 245 uplinks a second. Three nodes, the ingress and the replicated store shared six cores, with TLS. Every final state was correct.

| | The Things Stack | ChirpStack |
|---|---|---|
| Group frames | 2,220 | 1,969 |
| Group frames that reached the server too late | 0 | 0 |
| Delay of a group frame after it was due, p99 | 11 ms | 18 ms |
| The same, p99.9, of the 1,500 ms available | 369 ms | 181 ms |
| Webhook latency, p99 | 27 ms | 26 ms |
| CPU of the three nodes together | 0.39 cores | 0.61 cores |

## A million collars on 16 cores

The cases are those of `python -m benchmarks.load.targets`, with packets of 1,500 bytes.

These runs have ten nodes and 18,000 uplinks a second. The load generators use the machine's other 16 cores. Each case ran once,
at commit 394afd30.

| Case | Figure | Target | The Things Stack | ChirpStack |
|---|---|---|---|---|
| `million` | Uplinks refused in the 20 s after a step from idle | 0 | 0 | **11%** |
| | Uplinks refused in the next 20 s | 0 | 0 | **1%** |
| | Enqueue p99 in the worse of those | 50 ms | **53 ms** | **310 ms** |
| | Cores in use | 8 on The Things Stack | **11.7** | 14.1 |
| | Time until normal after a node is killed | 5 s | 2 s | **Over 17 s** |
| | Receipts and escapes refused | | 0 | 0 |
| `million-large-ranch` | Webhooks refused | 0 | 0 | Not run |

On The Things Stack, the nodes use 6.7 cores, the store 2.6 and the ingress 2.4. On ChirpStack, the nodes use 9.2, and the
busiest one's main process is 90% busy, which leaves no reserve.

**Three copies of each uplink, three times the load, and half of the CPUs all miss their targets.** `million-overload` ran on
The Things Stack at commit 345a9947, on a host that withheld 12 of the 32 cores. At 54,000 webhooks a second, nearly all of them
then timed out before they were classified, receipts included. Repeated API requests still kept the cluster from normal 50 s later.
`million-capacity` and `ramp-8` were not run, so the capacity of 8 cores and the gain of 8 nodes over 2 are not known.

One `million-overload` run reported 220 wrong collars, which two [edits of unknown outcome](overload-on-few-cores.md) explain.

## Unicast and the baseline

```sh
python -m benchmarks.rollout unicast --policies default baseline --seeds 701 702 703 --output results
```

These runs are of release 0.3.0, on 8-core machines. The table has the p99, as the median of the three seeds. No run of the default policy had a
violation or an unconfirmed collar.

| Case | The Things Stack | ChirpStack | Baseline |
|---|---|---|---|
| `dawn` | 51.5 | 52.4 | 138 |
| `storm` | 58.9 | 69.9 | 199 |
| `field` | 28.8 | 50.1 | 96 |
| `dawn` in US915 | 51.4 | | |
| Emergency release of every ranch | 33.6 | | |

## Downlinks

These runs used 8-core virtual machines.

```sh
python -m benchmarks.duty_cycle faults failover backlog --seeds 1 2 3 --output results --jobs 5
```

| Behind a simulated ChirpStack that enforces no duty cycle | SF9 | SF12 |
|---|---|---|
| Downlinks beyond the duty cycle while the owner is killed, paused and partitioned | 0 | 0 |
| The same while the database primary's machine is killed or partitioned | 0 | 0 |
| Lowest use of a backlogged gateway's RX1 allowances (target 85%) | 91.4% | 90.1% |

Behind the real ChirpStack 4.20.2, `interop` with `radio.min_spreading_factor=10` exhausts its three gateways. In two runs of 15 minutes
without a fault, one gateway really carried **84%** of its RX1 allowances, and the other five 90% to 92%. A ranch's only gateway
carried 94% in one run. With the scenario's crash, whose leases stay charged, the three carried **68% to 76%** in two runs.

Collars that set the ADR bit repeat their uplinks once those collide, which makes the collisions worse. With `--set collar.adr_bit=true`
and `--set warmup_s=7200`, the p99 of `storm` is 96 minutes, as the median of seeds 101 to 105.

## Database failover

`python -m benchmarks.database_failover` writes rows to the replicated database, without backend nodes, and injects each
fault. The table has the longest time without a commit, in seconds, against a target of 30. It is from one run on a busy
machine of 32 cores, in which no acknowledged row was lost.

| Fault | Of the primary | Of the primary's machine | Of a standby |
|---|---|---|---|
| Kill | 11.0 | 10.7 | 0.7 |
| Pause | 12.8 | 13.5 | 5.5 |
| Partition | 13.9 | 13.6 | 5.6 |
| Kill and loss of the disk | 11.0 | 10.6 | 2.3 |

## Restoring the archive

`python -m benchmarks.production_hosts DIRECTORY --only restores` follows the operator's guide on three systemd-nspawn
containers, with a local bucket. This is one run on 8 cores that were overloaded by other work, with a load average near 40.

| Measurement | Seconds |
|---|---|
| Edits that are lost with all three disks (the target is at most 60 s) | 2.3 |
| From the start of the installation on empty disks until edits are saved again | 56 |
| A restore to an earlier time | 57 |

## 60,000 collars on 3 cores

```sh
unshare --net sh -c 'ip link set lo up mtu 1500 && python -m benchmarks.load.targets burst peak pause-8'
```

Each case runs [`cuesta bench`](../docs/operator/bench.md) in the production configuration, with packets of 1,500 bytes unless stated. The cores
include the ingress and the replicated store. Service is *normal* from the first of three seconds in which no webhook fails
and 99% are answered within 250 ms. Every run ended with the correct state on every collar.

The runs use Python 3.11, and begin after every collar has reported once. A missed target is in bold.

Each figure is the worst of three runs of commit 394afd30, on different 8-core machines.

| Case | Figure | Target | The Things Stack | ChirpStack |
|---|---|---|---|---|
| `burst`: 11,000/s for 16 s | Uplinks answered per second | 2,200 | **1,942** | **745** |
| | Time until normal | 5 s | 1 s | 1 s |
| | New receipts and escapes accepted | 99.9% | 100% | 100% |
| | Slowest emergency release | 2 s | 0.8 s | 1.4 s |
| `pause-4`: all nodes | Time until normal | 5 s | 1 s | 1 s |
| `pause-8` | Time until normal | 5 s | 1 s | 2 s |
| `pause-30` | Time until normal | 5 s | 4 s | 4 s |
| `ingress-restart` | Time until normal | 5 s | 1 s | 1 s |
| `peak`: 1,100/s from idle | Enqueue p99 | 20 ms | **65 ms** | **39 ms** |
| | The same, from 15 s after a node is killed | 20 ms | **25 ms** | **28 ms** |
| `backlog`: ten minutes of webhooks arrive at once | Live receipts and escapes accepted | 99.9% | 100% | 100% |

The machines' speed varies about twofold. On the other two, the enqueue p99 from idle was 14 to 19 ms. In the burst, the ingress
takes 0.8 cores, and the API requests, which also grow tenfold, take about one. The uplinks that are then answered are the
expensive ones: receipts, and reports that get a fragment.

`python -m benchmarks.load.search 2000 104` overlaps random bursts, pauses, withheld CPUs, and slow databases and network
servers. The target is that every run is normal in under 10 s. **98 of the 104 runs were**, at commit 345a9947. The other six
used ChirpStack and took 10 to 14 s. No run refused a webhook after 10 s.

`python -m benchmarks.load.overload --cores 3` gives 20,000 collars three and ten times their load. These runs are of release 0.4.1's
[limit on API requests](overload-on-few-cores.md), on a 32-core machine whose host withheld 1 to 4 cores. No release failed, no
final state was wrong, and the threefold burst missed no target.

| `--dialect` and `--rate` | Receipts refused in the tenfold burst, in each run | Seconds until normal (target 10) |
|---|---|---|
| The Things Stack, 800 | 0 | 3 |
| The Things Stack, 1,100 | 0, **8 of 1,262**, **7 of 716** | 2, 8, **over 17** |
| ChirpStack, 900 | 0, **2 of 501** | **Over 17**, **17** |

On a host that withheld nothing, two runs at 1,100 were normal after 2 s, and one at 900 on ChirpStack after 9 s. Each of the first
two refused **one escape**, whose commit ended just after the webhook's timeout.

## The store

`python -m benchmarks.load.store_costs` attributes the CPU time of the three database servers, Patroni and etcd. Each figure is
the worst of three runs, on different 8-core machines, with the loopback's own packet size.

| Load | Figure | Target | Result |
|---|---|---|---|
| 250,000 collars at 4,500/s | CPU time per uplink | 90 µs | **240 µs** |
| 60,000 collars at 1,100/s | Cores | | 0.6 |
| `takeover`: two nodes inherit 100,000 collars at 2,700/s | Time until normal | 5 s | 3 s |

Contacts cause about a quarter of that time, and small transactions most of the rest. [The journal](store-cost.md) has the parts.

## Hosts

| Run | Figure | Target | Result |
|---|---|---|---|
| On separate hosts of two cores at 1,100/s, a fourth host is added, and a standby's host freezes and loses power | Longest delivery gap | 6 s | 3.3 s |
| | Violations | 0 | 0 |
| | Webhooks refused | | 1.2% |
| Hosts under systemd upgrade from 0.2.0 at 300/s, and add and remove a fourth | Violations | 0 | 0 |
| | Longest write gap | | 4.7 s |

The commands are `python -m benchmarks.load.delivery_gaps`, beside `benchmarks.promise_probe`, and
`python -m benchmarks.production_hosts DIRECTORY --only upgrade --collars 6000 --rate 300`. Each ran once. The second also
partitions a host, which the write gap excludes.

## Isolation

`python -m benchmarks.isolation`: a small ranch sends 60 uplinks a second for 12 s, while other ranches load its node. The target
is an enqueue p99 of 80 ms with no refusal. One run on an 8-core machine that also generates the load, with TLS.

| Load | Enqueue p99, ms | Refused webhooks | Another ranch's edit p99, ms |
|---|---|---|---|
| None | 4 | 0 | 47 |
| 1,024 webhooks that stall in their body | 6 | 0 | 76 |
| Three imports of 100,000 collars, of which one gets 429 | 9 | 0 | 224 |
| Five clients that list 50,000 collars | 7 | 0 | 224 |
| Edits of 50,000 collars | 31 | 0 | 297 |
| Edits among 1,000 hazards | 9 | 0 | 92 |
| 3,000 event streams | 24 | 0 | 189 |
| Forty imports of 16 MiB, of which 37 get 429 | 8 | 0 | 189 |

The small ranch's collars have each reported once beforehand. The load balancer takes 10 s to open the event streams.

## The cooperative as a whole

`python benchmarks/cooperative.py 140 500000` creates 140 ranches with 60,200 collars and 500,000 events. Unlike production,
it has one node and one database server behind nginx, no TLS and no uplinks. Each figure is the median of five requests, in the
slowest of six runs on 32 cores.

| Request | API, ms | Command line, ms |
|---|---|---|
| Find an ear tag | 95 | 763 |
| List the events of one type | 20 | 667 |
| List the events of one animal | 19 | Not measured |
| List the events of one ranch | 95 | Not measured |
| List all ranches at dawn | 403 | 958 |

## Idle event streams

`python -m benchmarks.idle_streams` opens 4,000 idle event streams, which add 0.8 cores.

## Imports

`python -m benchmarks.imports` imports each file through one node on 32 cores. Each figure is the median of three runs, and the
slowest run took at most 0.9 s longer. The command line and the console both preview and save. The console's times include the
0.8 s for which it disables the Save button of a new preview.

| File | API preview, s | API save, s | Command line, s | Console, s |
|---|---|---|---|---|
| 10 paddocks, as the node's first import | 0.9 | 0.5 | 1.3 | 2.2 |
| 2,000 paddocks | 2.8 | 3.0 | 6.0 | 7.6 |
| 100 paddocks with 500 corners each | 1.7 | 1.8 | 4.0 | 3.9 |
| 200 paddocks with 25 holes each | 4.4 | 4.2 | 9.3 | 9.2 |
| 100 collars | 0.3 | 0.2 | 1.0 | 1.6 |
| 5,000 collars | 0.7 | 0.6 | 1.8 | 2.7 |
| 60,000 collars in 140 new ranches | 6.9 | 7.2 | 15.1 | Not offered |

## Herd reads

`python -m benchmarks.herd_reads 40`: 60,000 collars in 140 ranches, with every herd in the middle of a redraw and new positions
before each read. There were three runs of 40 requests each, on a machine of 8 virtual cores, through the load balancer
on the replicated store. Each read of a herd assesses its risks anew.

| Request | Worst p50, ms | Worst p99, ms |
|---|---|---|
| List a ranch's four herds of 99 collars | 29 | 89 |
| Read a herd of 5,000 collars | 87 | 135 |
| List all ranches at dawn | 640 | 736 |

## Long plans

`python -m benchmarks.long_plan`: one herd of 1,000 collars with 365 different 32-corner moves, after 100 edits that kept
them. The ranch has 1,000 hazards, of which about 30 meet each fence, so every move has warnings. There were three runs of 100
requests each, on two machines, through the load balancer on the replicated store, on 8 virtual cores. Times include the Python client's parsing.

| Operation | Target | Worst p50, ms | Worst p99, ms |
|---|---|---|---|
| Assess and save an edit that keeps the plan | p99 150 ms | 109 | 146 |
| List herds, with all moves and their warnings | p99 100 ms | 140 | **273** |
| List herds with `move_limit=1` | | 69 | 138 |
| A node's first edit, three nodes | 100 ms | **260** | **302** |

The list has 1.2 MB, and the client takes about 50 ms to parse it. The slowest list took 1.0 s, because a worker compares every fence with the
hazards after it starts or the map changes. A node's first edit has empty caches, and its collars have missed 21 operations.
Saving all 365 moves takes up to 2.4 s, and postponing them 1.2 s. The [journal](herd-reads.md) has the causes.

`python -m benchmarks.many_pens` gives 731 animals of such a herd pens with different ends. In one run on the same machine, a
pen took 0.2 s at the median, listing the herd 0.8 s, and saving a plan of 120 moves at most 3.1 s.

## Long proofs

`python -m benchmarks.long_proofs` requests a year of daily moves of 110 collars, which is 40,150 assignments, from one node through the load
balancer. It then requests 20 such pages at once, of which 19 get 429, while another ranch requests short ones. Each figure is the worst of three
runs on an idle 32-core machine.

| Measurement | Result |
|---|---|
| The signed proof | 3.5 s |
| The printable page | 5.3 s |
| The other ranch's slowest page during the 20 requests | 0.26 s |
| Peak memory of a worker | 314 MiB |
