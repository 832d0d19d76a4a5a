# Figures of release 0.2.0

This is the performance page of release 0.2.0 (commit 99cc076), whose commands apply to that commit. "Now" means 0.2.0, and "the release"
means 0.1.0. [docs/performance.md](../docs/performance.md) has the figures that were measured since.

Unless stated otherwise, figures come from shared 32-core AMD EPYC virtual machines, and commands run in the repository's
`.venv`. Collars and radio are simulated throughout. **Bold** marks a missed target.

## Rollout latency

```sh
python -m benchmarks.rollout dawn storm field --policies baseline default --seeds 401 402 403 --output results
python -m benchmarks.rollout rotation no-limit urgent-shared learned-limit --policies default --seeds 401 402 403 --output results
```

Each run has a real cluster, with one to three runs on 8 cores. The seeds were not used for tuning the scheduler. No run had a
violation or an unconfirmed collar. Latencies are p50 / p99 / maximum, in minutes. The baseline is `--scheduler greedy --encoding raw`.

| Scenario | Seed | Baseline's p99 | Release 0.1.0 | Now | Lower bound of p99 |
|---|---|---|---|---|---|
| dawn | 401 | 128.9 | 12.8 / 45.8 / 74.3 | 10.3 / 41.7 / 71.2 | 35.1 |
| | 402 | 131.9 | 12.3 / 48.2 / 81.5 | 9.9 / 45.7 / 75.6 | 39.6 |
| | 403 | 126.7 | 13.0 / 47.7 / 76.8 | 10.6 / 43.2 / 76.8 | 36.0 |
| storm | 401 | 227.5 | 35.2 / 85.5 / 128.4 | 27.6 / 58.6 / 69.2 | 45.9 |
| | 402 | 202.1 | 35.2 / 79.7 / 129.3 | 27.4 / 58.1 / 70.5 | 45.3 |
| | 403 | 199.5 | 35.3 / 84.0 / 131.4 | 27.7 / 59.4 / 90.9 | 46.0 |
| field | 401 | 85.6 | 10.7 / 44.7 / 109.6 | 7.4 / 27.6 / 91.9 | 12.8 |
| | 402 | 92.3 | 10.2 / 50.3 / 156.0 | 7.1 / 30.3 / 68.2 | 10.0 |
| | 403 | 84.1 | 10.2 / 44.8 / 89.8 | 7.4 / 29.5 / 76.1 | 9.8 |

The p99 of `rotation` is 28.8, 20.4 and 37.7. With no limit on downlinks per minute, the median p99 is 10.7 on dawn, 41.6 on storm and 25.6 on field.

| Target, for the median of the seeds | Result by seed |
|---|---|
| Dawn p99 at most 0.93x the release's | 0.91x, 0.95x, 0.91x |
| Storm p99 1.4x better, and at most 62 min | 1.46x, 1.37x, 1.41x |
| Field p99 1.3x better | 1.62x, 1.66x, 1.52x |
| Field maximum 1.3x better | **1.19x, 2.29x, 1.18x**; the median maximum is 1.44x better. One collar's loss burst decides it. |
| Urgent edits in busy shared cells: p99 within 1.25x of an idle network's | **0.95x, 1.61x, 1.63x**; the median of seeds 401 to 412 is 1.10x. It is one herd's second-last collar, and one retry adds about 0.4. |
| A tenth of dawn with a learned limit: p99 within 5% of a configured one's | Medians of seeds 401 to 403. Limit 3: **82.4** against 75.3. Limit 6: **39.7** against 37.3; one seed is 22% slower. None: 10.7 for both. [The estimate fluctuates](learned-downlink-limit.md#a-false-limit). |

Dawn's slowest collars are on small ranches whose gateways are full throughout. Storm's gateways are full too, and its last collars
are the ones that lose most uplink collisions. Its figure includes the [low-power hint](../docs/reference/scheduling.md#hints), with which 70% of uplinks are heard
(the release: 57%). In field, a collar whose first fragment meets a loss burst waits 300 s for each attempt.
The [journal](scheduling-by-cell.md) has what each change gains.

### Other conditions

```sh
python -m benchmarks.rollout generated --seeds $(seq 2001 2030) --output results
python -m benchmarks.generated_summary results --release RELEASE_RESULTS
python -m benchmarks.rollout variations --policies default --seeds 401 --output results
```

These are single runs on real clusters. `python -m benchmarks.generated_scenarios SEED` prints the options for the release's `cuesta simulate`.

| p99 of 30 generated scenarios, divided by | Median | Worst three |
|---|---|---|
| The lower bound (targets 1.15 and 1.5) | **1.84** | **4.12, 3.99, 3.86** |
| `server_routing_p99_s`, which keeps the server's choice of gateway | 1.37 | 2.63, 2.42, 2.37 |
| Release 0.1.0 (target: none worse) | 0.89 | 0.98, 0.98, 0.97 |

The bound lets a scheduler choose any gateway, which neither server permits, and it overlaps a queue with the retries that follow it
([analysis](scheduling-by-cell.md#where-the-remaining-minutes-go)). ChirpStack is slower, because it offers no
[choice of RX2](../docs/reference/scheduling.md#selecting-rx2).

| A tenth of dawn with | p99, minutes |
|---|---|
| No change (the baseline takes 107.0) | 39.5 |
| No limit on downlinks per minute (the baseline takes 17.2) | 10.9 |
| Heavier skew, gateways allocated equally | 128.5 |
| Three ranches in a cell | 22.4 |
| Poor links | 74.3 |
| Fences of 4 to 6 corners | 22.0 |
| One webhook per gateway | 41.7 |
| Off-time duty cycle | 41.0 |
| SF9 and above, RX2 at SF12 | 41.1 |
| US915; AU915 | 41.5; 39.4 |
| ChirpStack in EU868; US915; AU915 | 45.1; 48.3; 41.6 |

### The duty cycle without enforcement

```sh
python -m benchmarks.duty_cycle faults failover backlog --output results --jobs 5
```

| Behind ChirpStack, on a real cluster | SF9 | SF12 |
|---|---|---|
| Downlinks beyond the duty cycle: three ranches in a cell, the owner killed, paused and partitioned; 10 seeds | 0 | 0 |
| The same with the database primary's machine killed or partitioned, which paused delivery for 1.5 to 22 s; 10 seeds | 0 | 0 |
| Use of a backlogged gateway's RX1 allowances over four hours (target 85%); 10 seeds | 91% to 95% | 90% to 94% |

## Completion estimates

These are the `completion_estimates` of the runs above, as shares of edits by seed. Each is the API's answer on saving, from a cluster that has
heard no uplink before the scenario begins.

| Scenario | 90% time within 25% (target 60%) | Last collar within the range (target 85%) |
|---|---|---|
| 30 generated, with 541 edits (first target 80%) | **66%** | **84%** |
| Dawn | 82%, 81%, 82% | 94%, 93%, 94% |
| Dawn with no downlink limit | 89%, 89%, 89% | **73%, 72%, 73%** |
| Storm | 87%, 91%, 85% | 98%, 100%, 93% |
| Storm with no limit | 76%, 69%, 70% | 91%, 94%, 93% |
| Field | 80%, 71%, 70% | 88%, 90%, 86% |
| Field with no limit | 68%, 83%, 73% | **80%, 81%, 80%** |
| Rotation | 83%, 82%, 79% | 100%, 100%, 96% |
| Rotation with no limit | 100%, 96%, 100% | 100%, 100%, 100% |

The worst variations are heavier skew (37% and 48%) and poor links (46% and 68%). A lone urgent edit in a large cell is usually estimated too late.
A few weak collars and the edits that follow decide the time of many herds. A predictor that is given the true loss and the future edits reaches
78% on generated scenarios ([analysis](completion-estimate.md#what-cannot-be-predicted)).

## Forecast

```sh
python -m benchmarks.forecast dawn --seed 401 --output results
python -m benchmarks.forecast dawn --seed 401 --observed-hours 1 --gateways 10 --output results
```

A real cluster on 8 cores observes the fleet for a simulated day, which takes about half an hour. Its API then forecasts the 110 to 116 ranches in which
a herd moves, and it delivers that dawn. Both use one radio model, so this shows that links and limits are recovered from webhooks, not that the model
describes a real ranch.

| Figure | Seeds 401, 402, 403 | Target |
|---|---|---|
| Ranches whose p99 is within 20%, given the herds, times and paddocks | 95%, 98%, 97% | 90% |
| The same, given only the herds | **82%, 83%, 82%** | 90% |
| Duration of the slower of the two, s | 59, 61, 60 | 120 |
| The same with every herd of all 140 ranches moving (`--set edits.herd_fraction=1`), s | 91, on seed 21 | 120 |
| Dawn's p99, min | 42.0, 45.7, 42.8 | |
| With ten more gateways, placed by the forecast | 35.1, 36.9, 37.1 | |
| The same, placed by collar count | 39.2, 44.6, 39.9 | |

Without the farmers' times, even exact links [reach only 87%](forecast.md#unknown-times).

## Protocol 2

```sh
python -m benchmarks.rollout season week poor-clocks large-downlinks mixed --seeds 401 402 403 --output results
```

Each run has a real cluster on 4 or 8 cores of its own. Figures are by seed. No run had a violation or an unconfirmed collar.
The [journal](collar-protocol-2.md) has each capability's gain and cost.

| Scenario | Figure | Result | Target |
|---|---|---|---|
| `season` | p99, min | 23.5, 25.5, 19.2; protocol 1: 45.6, 46.9, 40.6 | |
| | Gain | 1.94x, 1.84x, 2.12x | Median 1.9x |
| | Downlinks per confirmation | 1.06, 1.06, 1.06 | 1.25 |
| | Unfenced time per move | 0, 0, 0; protocol 1: about 25 min | 0 |
| `season`, 5 m of GPS error | Slowest closing of a back fence, s | 253, 258, 272; none in front of an animal | 600 |
| | Stimuli on 108,966 walks | 0 | 0 |
| `week` | Downlinks per confirmation | 0.15, 0.15, 0.15 | 0.35 |
| `week`, all gateways down | Moves within 5 s, and later confirmed | All 11,900 on each seed | All |
| `storm`, poor clocks | p99, min | 63.9, 60.5, 62.6 | 70 |
| `dawn`, 242 bytes | p99, min | 21.9, 24.2, 22.7; with only the duty cycle as a limit, 10.3, 10.6, 10.2 | 27 |

Without GPS error, no walk of `season` or `week` got a stimulus, and every back fence closed within 180 s.

With half of the collars on protocol 1, their p99 in minutes is:

| Scenario | Mixed | Release 0.1.0 |
|---|---|---|
| `dawn` | 41.4, 46.6, 43.9 | 45.8, 48.2, 47.7 |
| `storm` | 76.3, 72.5, 74.8 | 85.5, 79.7, 84.0 |
| `field` | 30.2, 30.3, 29.6 | 44.7, 50.3, 44.8 |
| `rotation` | 28.7, 21.1, 36.1 | 31.1, 22.2, 40.0 |
| `season` | 33.0, 35.6, 29.2 | It lacks this scenario; compare protocol 1 above |

In `week`, which the release also lacks, mixed herds made all 11,900 moves within 5 s on each seed.
Behind the real The Things Stack 3.36.2 and ChirpStack 4.20.2,
`cuesta simulate-udp mixed` confirmed all 400 assignments with no violation, in [two runs each](real-network-servers.md#with-shared-queues-and-counter-reads).

## Faults

| Write gap (target 30 s) | Seconds | Conditions |
|---|---|---|
| Kill, pause or partition of the primary or its machine, or a wipe | 9.9 to 15.1 | `python -m benchmarks.database_failover`: the store alone, three runs, 8 cores |
| The same for a standby | 0.5 to 5.7 | The same |
| In `chaos`: a wipe of the primary; its partition; a kill of all nodes, including their downtime | 10.4 to 12.3; 12.6 to 14.9; 24.9 to 27.2, and once **36.2** | `cuesta simulate chaos`, seeds 1 to 4, 8 cores. In the worst run, the host withheld about half of the CPU time. |
| 64 partitions of the primary's machine in `chaos`, of 8 to 35 s | 10.4 to 22.3, and once 29.3 | Seeds 1 to 4 of `python benchmarks/system_runs.py partitions`, all at once on 8 cores, on each of two machines ([causes](fault-runs.md#the-301-s-partition)) |

### Three hosts under systemd

`python -m benchmarks.production_hosts DIRECTORY` follows the manual in systemd-nspawn containers, whose disks lose
unsynced writes with the power. These are two whole runs on 8 shared cores, with 20,000 collars and 1,100 webhooks/s
in all but the last two steps:

| Step | Longest write gap, s |
|---|---|
| Upgrade of two hosts from 0.1.0 | 4.9, 4.7 |
| The third, which then serves alone, is partitioned for about 55 s; the migration waits for it | 76.9, 76.1 |
| Upgrade of the third | 4.4, 3.8 |
| Silent power loss of the primary | 18.3, 22.1 |
| Power loss of all three, one of which returns with an old disk; includes the boot | 18.0, 37.4 |
| The primary returns with an old disk | 4.2, 6.6 |
| The primary's machine is replaced by an empty one | 5.2, 10.6 |
| Power loss of all three, then `cuesta deploy resume` without the primary; includes the boot | 45.0, 46.5 |
| Rotation of the node token and the signing key | 0.9, 4.5 |
| All disks are lost, and with them 28.2 and 0.6 s of edits (target 60); the bucket is local | 34, 33, from the installation |
| Restore to an earlier time | 30, 29 |

P1 and P3 held, and every collar's final state was correct. About 71,000 webhooks failed in the first three steps, and
65,312 and 116,875 in the next six. Hosts that are short of CPU [recover more slowly](node-tls.md#api-requests).

## Webhooks

```sh
python -m benchmarks.webhook_targets heavy-tts heavy-chirpstack million million-copies ramp-2 ramp-8
```

These run [`cuesta bench`](../docs/operator/bench.md) with protocol 1 collars, without TLS, and with ranches that share no gateway.
`--checkout DIRECTORY` runs another commit's nodes under the same load generator; figures in parentheses are those of release
0.1.0, run just before. Each cell is one run, or the worse of two for machine A's first two rows. Those two rows ran at the same
time, on 16 cores each. Every run ended with correct collar states, and no webhook missed the fast path. † marks a run in which
the host withheld 45 to 224 s of CPU time; in the others it withheld at most 16 s.

| Figure | Target | Machine A | Machine B |
|---|---|---|---|
| Node CPU per uplink, enqueue-heavy at 1,100/s, The Things Stack | half | **533 µs** (797) | **514 µs** (768) |
| The same, ChirpStack | half | **789 µs** (929) | **780 µs** (891) |
| 1,000,000 collars at 18,000/s: refusals | none | 0 (0) | 0 (1,429†) |
| Enqueue p99, steady | 80 ms | 47 ms (12) | **152 ms** (21†) |
| Enqueue p99 in the 20 s after a step from idle | 80 ms | 74 ms (189) | **81 ms** (297†) |
| Share of the 16 cores, steady | 70% | 56% (76%) | 59% (76%†) |
| A node killed: time until enqueue p99 stays below 80 ms | 10 s | 1 s (1) | 2 s (1†) |
| Three copies of each uplink: refusals, steady | none | 0 (0) | **6%**† (0) |
| p99 of enqueues; of webhooks, steady | 50 ms | 43; **107 ms** (40; 59) | **449 ms**† (59; 90) |
| Refusals in the 20 s after a step from idle | none | **0.3%** (1.1%) | **2.6%**† (1.0%) |
| A node killed | back in 10 s | Refusals for 2 s; enqueue p99 below 80 ms after 6 s (3) | **Refusals continue**† (for 2 s) |
| Highest rate without a refusal, 8 nodes against 2 | 3.4x | **1.9x**†: 16,056 and 8,427 (2.7x) | **2.6x**†: 24,053 and 9,247 (2.7x) |

The million-collar runs confine 12 nodes, the load balancers and the replicated store to 16 cores, for three phases of 20 s.
On machine A the three use 5.2, 1.5 and 2.3 cores, and the nodes 2,116 bytes per collar. The causes of the misses:

- CPU: the reconciler alone makes 320 calls per uplink, or 470 for ChirpStack, and none takes over 4% of its time
  ([analysis](webhook-cost.md#larger-batches)). An uplink causes 0.61 enqueues on The Things Stack (0.74), and 0.85 on
  ChirpStack (0.63), where reading downlink counters takes another tenth of the node's time.
- Latency: a busy node collects webhooks for up to 30 ms ([`BATCH_INTERVAL_MS`](../docs/reference/operations.md)), and a receipt also waits for its
  commit. After a step from idle, only the first second exceeds 80 ms. Machine B's 152 ms is not explained.
- Three copies take 14 of the 16 cores, which leaves no reserve for a step, a takeover or withheld CPU time.
- Scaling: ranches are hashed to nodes, so the busiest of eight saturates first. The load balancers then admit only 576 webhooks per
  node, against 1,536 for two. A higher limit reached 3.6x, but [prevented recovery from overload](overload.md#a-collapse).
  The release's rates are higher: 27,240 and 10,101 on machine A.

With protocol 2 collars and TLS to the nodes and the store, as in production (`--protocol-1-fraction=0 --tls`), one run each:

| Figure | Result |
|---|---|
| Node CPU per uplink at 1,100/s, with packets of 1,500 bytes: The Things Stack; ChirpStack | 614 µs; 894 µs, with no refusal and an enqueue p99 of 42 and 74 ms |
| 1,000,000 collars, steady, machine B | No refusal, enqueue p99 56 ms, 70% of the cores |
| After a step from idle | **3.6% refused**: each concurrent webhook needs a [handshake](node-tls.md#a-step-from-idle) |
| A node killed | One refusal; enqueue p99 below 80 ms after 3 s |
| The same fleet with packets of 1,500 bytes, machine A† | **It fell to 1,692 uplinks a second, and did not recover within the minute.** The probable cause is timeouts that cause further handshakes. |

| Layer, on an 8-core machine | CPU | Command: `python -m benchmarks.` |
|---|---|---|
| Socket read and write | 11 µs | `webhook_roofline` |
| For comparison: an empty ASGI handler; an empty FastAPI handler | 34 µs; 206 µs | `webhook_roofline` |
| Parsing an uplink and its share of sent events: The Things Stack; ChirpStack | 12 µs; 18 µs | `reconciler_replay` |
| Reconciling them in the enqueue-heavy mix | 146 µs; 199 µs | `reconciler_replay` |

## Isolation

`python -m benchmarks.isolation`: a small ranch sends 60 uplinks a second for 12 s, while other ranches load its node. The target
is an enqueue p99 of 80 ms with no refusal. One run on an 8-core machine that also generates the load; release 0.1.0 is in parentheses.

| Load | Enqueue p99, ms | Refused webhooks | Another ranch's edit p99, ms |
|---|---|---|---|
| None | 4 (5) | 0 | 94 (76) |
| 1,024 webhooks that stall in their body | 5 (12) | 0 (693) | 51 (41) |
| Three imports of 100,000 collars | 7 (2,594) | 0 | 133 (4,967) |
| Five clients that list 50,000 collars | 15 (255) | 0 | 105 (1,477) |
| Edits of 50,000 collars | 15 (63) | 0 | 145 (469) |
| Edits among 1,000 hazards | 5 (1,682) | 0 | 68 (2,278) |
| 3,000 event streams | 9 (1,509) | 0 | 155 (3,292) |
| Forty imports of 16 MiB, which add 275 MiB of memory (1,139); 37 get 429 (20) | 35 (511) | 0 | 101 (1,682) |

## Console

`python -m benchmarks.console_load`, on 32 cores: a ranch of 5,000 collars in 50 herds, with a year of daily moves and 14
planned, in a fleet of 140 ranches. The phone is Chromium with a quarter of the CPU speed, 10 Mbit/s and 50 ms of latency,
over HTTP/1.1. Seconds until the page is usable, as the median (maximum) of three; the target is 2.

| Page | Desktop, empty cache | Phone, empty cache | Phone, later visit | Phone, from the start page |
|---|---|---|---|---|
| Herds | 0.61 (0.91) | 1.62 (1.86) | 1.45 (1.51) | 0.40 (0.58) |
| A herd | 0.53 (0.55) | **2.21** (**2.53**) | 1.61 (1.76) | 0.54 (0.60) |
| Its plan | 0.73 (0.82) | 1.98 (**2.14**) | 1.88 (1.98) | 0.50 (0.52) |
| Its history | 0.69 (0.72) | 1.64 (1.85) | 1.54 (1.56) | 0.36 (0.44) |
| Animals | 0.78 (1.61) | **2.39** (**3.00**) | 1.51 (**2.39**) | 0.40 (0.70) |
| An animal | 0.53 (0.53) | 1.99 (2.00) | 1.37 (1.56) | 0.52 (0.61) |
| Its history | 0.60 (0.68) | 1.55 (1.64) | 1.38 (1.38) | 0.38 (0.41) |
| Emergency release | 0.52 (0.62) | 1.54 (1.56) | 1.15 (1.46) | 0.18 (0.20) |
| Notifications | 0.64 (0.65) | **2.00** (**2.10**) | 1.64 (1.85) | 0.45 (0.47) |
| People | 0.92 (0.98) | 1.43 (1.55) | 1.24 (1.33) | 0.32 (0.33) |
| Dawn, 140 ranches | 0.87 (0.90) | 1.72 (1.75) | 1.73 (1.77) | 0.34 (0.45) |
| Gateways, 420 | 0.86 (0.88) | 1.54 (1.56) | 1.35 (1.36) | 0.23 (0.29) |
| Forecast, 140 ranches | 0.82 (0.89) | 1.62 (1.63) | 1.44 (1.46) | 0.33 (0.34) |

The phone's time is mostly CPU time, so it varies with the host's speed ([other runs](console-load-time.md)).

## Imports

`python -m benchmarks.imports`, with one node on a 32-core AMD EPYC; median (maximum) of three runs, in seconds:

| File | API preview | API save | Command, both |
|---|---|---|---|
| 10 paddocks; the preview is the node's first | 0.9 (1.0) | 0.5 (0.5) | 1.4 (1.5) |
| 2,000 paddocks | 2.7 (3.3) | 3.0 (3.4) | 6.5 (7.5) |
| 100 paddocks of 500 corners | 6.6 (7.0) | 6.7 (7.1) | 14.5 (14.7) |
| 100 collars | 0.3 (0.4) | 0.3 (0.4) | 1.1 (1.1) |
| 5,000 collars | 0.8 (0.8) | 0.7 (0.7) | 2.0 (2.1) |
| 60,000 collars in 140 new ranches | 6.8 (7.1) | 7.7 (9.2) | 15.7 (17.1) |

## Long plans

`python -m benchmarks.long_plan 150`: one herd of 1,000 collars with 365 different 32-corner moves, after 100 edits that kept
them. Three runs through the load balancer on the replicated store, on 8 virtual AMD EPYC cores. Times include the Python
client's parsing. The host was slower during the first run.

| Operation | Target | p50, ms | p99, ms |
|---|---|---|---|
| Save an edit that keeps the plan | p99 100 ms | 76, 59, 48 | **117**, 88, 78 |
| List herds, with all moves, just after an edit | p99 100 ms | 92, 69, 55 | **120, 117**, 90 |
| List herds with `move_limit=1` | | 27, 23, 18 | 34, 33, 30 |
| A node's first edit, three nodes | 100 ms | 56, 72, 57 | 82, 87, 60 |

The [journal](plan-model.md) has the causes and other runs. Saving all 365 moves takes 1.2 to 1.8 s, and postponing them
0.2 to 0.5 s.

## Simulator

On 8 cores, `cuesta simulate dawn` takes 129 to 167 s, against a target of 300. `storm` takes 46 to 60 s, and `field` 94 to 102 s.
