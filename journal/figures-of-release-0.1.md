# The figures of release 0.1.0

These were the current figures at commit d8b026c. The million-collar result did not repeat on other machines.

Unless stated otherwise, figures come from shared 32-core AMD EPYC virtual machines, and commands run in the repository's
`.venv`. Collars and radio are simulated throughout. **Bold** marks a missed target.

## Rollout latency

```sh
python -m benchmarks.rollout dawn rotation storm urgent planned --output results --jobs 5 --workers 3
```

Each run has a real cluster. The baseline is `--scheduler greedy --encoding raw`. Seeds 101 to 103 were not used for
tuning, though they exposed one defect in the poll hints. No run had a violation or an unconfirmed collar. Latencies are p50 / p99 / maximum, in minutes.

| Scenario | Seed | Baseline | Default | Ideal p99 | p99 gain |
|---|---|---|---|---|---|
| dawn | 101 | 41.4 / 135.5 / 186.7 | 12.4 / 51.5 / 79.2 | 43.5 | 2.63x |
| | 102 | 42.2 / 136.1 / 197.3 | 12.7 / 52.3 / 81.8 | 45.9 | 2.60x |
| | 103 | 41.0 / 129.4 / 181.4 | 12.4 / 48.0 / 72.9 | 40.7 | 2.70x |
| rotation | 101 | 44.2 / 118.7 / 142.4 | 6.1 / 24.2 / 35.1 | 15.5 | 4.92x |
| | 102 | 42.7 / 111.1 / 134.1 † | 6.0 / 27.3 / 34.8 | 16.9 | 4.07x |
| | 103 | 45.9 / 144.7 / 167.8 † | 5.8 / 25.0 / 34.0 | 15.5 | 5.79x |
| storm | 101 | 108.2 / 210.0 / 305.6 | 35.8 / 85.4 / 119.0 | 46.4 | **2.46x** |
| | 102 | 112.3 / 209.1 / 275.3 | 36.1 / 82.2 / 125.8 | 46.0 | 2.54x |
| | 103 | 107.6 / 188.1 / 259.5 | 34.7 / 78.3 / 132.0 | 46.8 | **2.40x** |

The targets are 2.5x, and 4x for rotation. † marks a run of an earlier commit. Concurrent runs shared the machine, and at
times saturated it; repeating a run has moved its p99 by up to 2.3 minutes.

| Target | Result by seed |
|---|---|
| Dawn p99 at most 50 min, as the median | **51.5** |
| Dawn p99 within 1.2x of the ideal | 1.18, 1.14, 1.18 |
| Dawn uplinks per confirmation halved | 6.6, 6.8, 6.6, from 35.1, 35.4, 33.9 |
| Dawn's worst ranch no worse | 74.4, 78.6, 71.8 min, from 181.6, 185.9, 177.7 |
| Storm with `--encoding raw`: p99 1.15x better | 1.20x, 1.23x, 1.15x |
| Urgent edits at the peak: p99 within 1.25x of an idle network's | 1.03x, 1.00x, 0.98x |
| Planned: 99.9% switch within 5 s | 100% in each, with exact collar clocks |
| Dawn estimates within 25% for 80% of edits | 81%, **79%**, 81% |

Dawn's slowest collars are on ranches of one to three gateways that move every herd; downlink loss alone puts its limit at
1.05 times the ideal. Storm is limited by collisions between idle reports, which the backend cannot slow. The
[journal](scheduler.md) has the evidence.

### Each step, and other conditions

```sh
python -m benchmarks.rollout steps variations storm-scale --in-process --output results --seeds 101
python -m benchmarks.plot_storm_scale results 101 storm-scale.png
```

These are single runs of the same radio model and reconciler without sockets or a database. Figures are p99 in minutes.

| Encoding | Scheduler | Hints | A tenth of dawn | Rotation | Storm |
|---|---|---|---|---|---|
| raw | greedy | | 124.3 | 119.4 | 212.4 |
| raw | airtime | no | | | 211.9 |
| raw | airtime | yes | | | 174.8 |
| compact | greedy | | 45.2 | 46.7 | |
| delta | greedy | | 45.2 | 26.1 | 91.6 |
| delta | window | | 49.1 | 25.6 | 89.8 |
| delta | airtime | no | 40.1 | 23.9 | 86.9 |
| delta (the default) | airtime | yes | 39.3 | 23.7 | 84.8 |
| delta, large fragments | airtime | yes | 21.0 | 21.6 | |

| A tenth of dawn with | Baseline | Default |
|---|---|---|
| Heavier skew, gateways allocated equally | 232.2 | 88.3 |
| Three ranches in a cell | 96.0 | 36.0 |
| Poor links | 187.1 | 89.9 |
| Fences of 4 to 6 corners | 22.3 | 20.0 |
| One webhook per gateway | 127.8 | 42.9 |
| No limit on downlinks per minute | 17.2 | 11.6 |
| Off-time duty cycle | 129.5 | 41.1 |
| SF9 and above, RX2 at SF12 | 153.5 | 37.8 |

The default is worse in two other figures: the slowest collar on poor links (598 against 479), and the worst ranch with
small fences (25.7 against 25.1).


A 32-corner paddock at 40° latitude takes 64 bytes at 2 ha and 90 at 200 ha, 10.6 above its information limit. That limit
exceeds one fragment even at 2 ha, so two are optimal (`python -m benchmarks.encoding`).

### Network servers

p99 in minutes for a tenth of dawn, seed 1 (`python benchmarks/system_runs.py regions --output results`). The baseline's is
129 to 132 in each.

| Simulated server | EU868 | US915 | AU915 |
|---|---|---|---|
| The Things Stack | 45.7 | 46.2 | 46.0 |
| ChirpStack | 48.0 | 52.3 | 47.2 |

Behind the real servers, downlinks per confirmation are within 7% of the simulated ones in every run of `interop`. Latency
agrees within 2% for 1,000 collars on The Things Stack. **It misses the 15% target** for p99 at 200 collars in three of four
runs, and by a point for 600 collars on ChirpStack, where the real server is the faster. At SF11, p50 agrees within 3%; the
only complete run there, with MAC commands pending, had a p99 19% above the simulated one
([all runs](real-network-servers.md)).

## Faults

```sh
python benchmarks/system_runs.py chaos random-faults --output results --jobs 20 --workers 2
python benchmarks/system_runs.py machine-failure --output results --jobs 2 --workers 3
```

`chaos` on 10 seeds and 10 random fault schedules have no violation and no unconfirmed collar. The 20 concurrent runs had
about four runnable processes per core at the peak, so the gaps include CPU wait. Worst gaps of single faults, in seconds:

| Fault | Delivery gap | Target | Write gap (target 30) |
|---|---|---|---|
| Kill or wipe a node | 1.1 | 3 | 1.2 |
| Pause a node | 2.8 | 6 | 3.0 |
| Partition a node (one run of an earlier commit) | 2.7 | 6 | 2.8 |
| Database failover | 0.9 | 3 | 25.5 |
| Failure of a standby | 0.6 | | 7.1 |
| Kill or wipe a machine | 2.8 | | 23.8 |
| Pause a machine (one run) | 9.3 | | 27.2 |
| Partition a machine | 18.3 | | **40.4** |

The three machine partitions that outlasted the 20 s lease had write gaps of 23.6, **30.7** and **40.4 s**, and delivery
gaps of 4.0, 3.8 and 18.3 s. In the last, the store was available after 27 s, but requests to all nodes timed out for about
15 s after the partition healed; the cause is not established. Overlapping database faults stop writes for up to 62 s. A
silent machine can add 5 s to the delivery gap, because the network server waits that long for its load balancer.

With the primary's machine killed at the peak of a full dawn, p99 is 3,155 s, against 3,127 s without the fault (one run
each). On three separate machines, P1 and P3 held in three runs with power losses and one-way partitions. Two of six
failovers had a write gap of **about 43 s**, because commits waited for a standby's `pg_rewind`
([method](separate-machines.md)).

## Webhooks

```sh
python benchmarks/webhook_roofline.py
python benchmarks/webhook_targets.py --ramp 2 --overload
python benchmarks/webhook_targets.py --ramp 8
python benchmarks/webhook_targets.py --million 10
```

The last three run [`cuesta bench`](../docs/operator/bench.md). Every completed run ended with correct collar states. Ramps have 80,000
collars per node and phases of 10 s. They alternated with the first version of the benchmark and backend (`fa46fd9`).

| Figure and target | Three runs |
|---|---|
| Peak webhooks/s of 2 nodes | 22,138, 23,148, 22,812; the first version had 6,489, 9,563, 9,977 |
| Per core at that peak: 2x an empty FastAPI handler | 2.6x, 2.6x, 2.8x: 88 to 90 µs against 227 to 254 |
| 8 nodes against 2: 3.2x | **2.97x, 2.77x, 2.78x** |
| Twice the sustainable load on 2 nodes: 80% of peak goodput | 81%, 95%, 92% in the worse of two phases |
| Recovery within 10 s | Refusals fall below 1% in the first second. In the tenth, p99 is 11, 13 and 57 ms. |

Eight nodes miss because a webhook costs them 113 to 120 µs at their peak, and because the busiest node fills the load
balancers' shared limit. Offered 1.5 times their peak, they answer 77% to 83% of it.

The million-collar run confines 12 nodes, the load balancers and the replicated store to 16 cores. It has a minute at half
the rate, ten minutes at 55,000/s, and a minute with a node killed. The cluster uses 12.6 to 13.9 cores. Its nodes are not
saturated, so a webhook costs them about 150 µs ([why](webhook-cost.md)).

| Target | Four runs |
|---|---|
| 55,000/s for 10 minutes | Met in every minute |
| p99 at most 50 ms, enqueue p99 at most 80 ms: minutes 2 to 10 | 16 to 41 ms, and 13 to 39 ms |
| The same in minute 1, when the rate doubles | **62**, 17, 26, **68** ms, and **201**, 27, **159**, **215** ms |
| A node killed: p99 under 50 ms within 10 s | 21 to 45 ms in the third second. The worst of seconds 11 to 15 is 44, **107**, **98**, 43 ms. |
| At most 2,048 bytes per collar | 2,019 after ten minutes, and still rising by about 10 a minute (the only run with the current memory layout) |
| Memory level over a simulated week | A 40-collar fleet is level from day 4 (an earlier commit) |

That leaves little reserve. A step from idle to 55,000/s is partly refused for a few seconds. In a two-minute run on a host
that withheld about four cores, the cluster answered 40,942 to 48,583 a second.

On three 2-core machines with one down, p99 at 3,300/s is 11 to 35 ms in eleven phases of 30 s, against a target of 50. It
was **79 ms** in a twelfth, while the host withheld most of a core ([method](separate-machines.md)).

## API, command line and console

`python -m benchmarks.edit_api` and `python -m benchmarks.console_load 365`, with 60,000 collars on the replicated store.
The two ran concurrently for the last column.

| Operation | Target | New database, two runs | After a year of daily edits |
|---|---|---|---|
| Save an edit for 1,000 collars, p99 | 100 ms | 79, 92 ms | **123 ms** |
| Read its progress, p99 | 100 ms | 53, 59 ms | 69 ms |
| Import 60,000 collars | 10 s | 7.0, 8.0 s into 140 ranches | 3.4 s in one request |
| Draw a 5,000-collar map, median | 2 s | | 0.55 s; 1.9 s on a throttled phone |

While the other benchmark was filling its database on the same disk, the first row was **235 ms** and the import **10.5 s**.

Commands take 0.35 to 0.8 s on a ranch of 5,000 collars, and a paddock import 1.5 s (`python -m benchmarks.commands`). With
60,000 collars and 2,000 paddocks the slowest takes 3.4 s, and an import delays that node's webhooks by up to 0.16 s.

## Simulator

`cuesta simulate dawn` takes 210 and 242 s on an 8-core machine, against a target of 300. The `baseline` tag took 192 s there,
in one run. Three concurrent runs, each on 8 cores of a busy 32-core machine, took 258 to 269 s.
