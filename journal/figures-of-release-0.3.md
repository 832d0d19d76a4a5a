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
