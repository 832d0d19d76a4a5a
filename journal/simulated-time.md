# Accelerating time without hiding the backend's latency

The baseline's dawn lasts 3.4 simulated hours. It has to run in minutes against real processes, and a slow
enqueue must still miss its receive window.

| Option | Verdict |
|---|---|
| Real time | Kept as `--clock real-time`, and as the reference. |
| A fixed speed-up | Multiplies the backend's latency by the same factor: at 30x, 4 ms would miss ChirpStack's 100 ms. Used only by the interactive demo, which measures nothing. |
| Stopping the clock during each request | Not built: latency and outages would cost nothing. |
| One clock that skips idle time and runs at wall speed during requests | Not built: with 200 or more uplinks a second, it could overlap almost no requests. |
| The same with one clock per radio cell | Chosen. |

At most 16 cells per node have requests outstanding; the others wait with stopped clocks. The cell that is
furthest behind goes first, because a cell's requests are nearly serial and the largest cell would otherwise finish
alone. Neither choice was tuned.

## Both clocks give the same result

`python benchmarks/system_runs.py clocks`: 320 collars, greedy scheduler, 32-core virtual machine under other load.
Latency p50 / p99 / maximum in seconds.

| Seed | Accelerated | Real time | Wall time |
|---|---|---|---|
| 1 | 82 / 219 / 320 | 82 / 219 / 320 | 12 s against 350 s |
| 2 | 82 / 202 / 222 | 82 / 202 / 222 | 13 s against 239 s |
| 3 | 82 / 202 / 214 | 82 / 201 / 214 | 12 s against 239 s |
| 4 | 85 / 180 / 208 | 85 / 180 / 208 | 12 s against 231 s |
| 5 | 82 / 205 / 206 | 82 / 205 / 206 | 13 s against 241 s |

Downlinks per confirmation were identical on every seed. The clocks differ by at most 1 s, and the seeds' p99 by
39 s. This is The Things Stack's dialect; ChirpStack's shorter deadline is more sensitive to an overloaded host.

## Few large cells over days

`season` and `week` took 20 to 35 minutes, and left half of 8 cores idle. They have four cells. The largest sends 0.5 to 1.1 million
uplinks, which are about 0.3 simulated seconds apart, so each webhook is answered before the next is sent. A run is one chain of round trips from the
simulator through nginx to a node. Reading back, checking 1.8 million events and the report took 22 s of a 16-minute `week`.

The first guess was the nodes' 8 ms batch interval, but accelerated runs already disable it. One idle cell of 1,019 collars, on an 8-core
virtual machine, two alternating samples of 30 s:

| Option | Simulated minutes | |
|---|---|---|
| As it is | 132, 185 | 0.8 to 1.1 ms per uplink: 55% simulator, 31% node, 14% nginx |
| Every process on the same two cores | 158, 136 | No gain |
| 1 status read a second on each node, not 25 | 175, 160 | No gain |
| Send the webhooks of 2 simulated seconds together | 304, 319 | Rejected: it adds up to 2 s to the backend's latency |

Keeping idle cores awake did not help either: 82 s against 87 s for one rollout. The simulator's profile is flat. The radio model has 57%
of it, and no single function has more than 6%. The host matters more than any option: two machines ran the same first
hours of `week` at 70 and 185 simulated minutes a minute. Batching only while no collar is pending was not built. It would apply to
about half of `season`, and would assume that the backend is idle then, which is part of what a run checks.

Profiling an idle cell had hidden a second cause. Progress was slowest while collars confirmed, so each webhook was timed by kind. A receipt took 22 ms
instead of 4: nodes leave 25 ms of wall time between commits, and acceleration brings receipts that are seconds apart that close together. A batch
interval of 0 now disables that interval too.

| Wall time, s, each pair on one machine | With the interval | Without |
|---|---|---|
| 304 collars, two moves and a plan of two: waiting for receipts; the simulated period | 25.7; 94 | 8.2; 74 |
| `season`, seed 403, 4 cores | 1,107 | 952 |
| `week` with all gateways down, the same | 1,089 | 849 |
| `dawn`, 8 cores, alternating | 221, 181 | 209, 164 |
| 30% of `dawn` behind ChirpStack, 4 cores, alternating | 122, 122 | 118, 136 |

The first three rows are single runs, and the second and third also differ by unrelated commits. No p99 moved by more than 1.5%.

## Faults

Cells run in real time until the standbys have caught up and the probes succeed, not only for the fault's duration.
Otherwise acceleration would turn two faults that are five simulated minutes apart into a double fault.

## The interactive demo

The demo first ran at a fixed multiple of the wall clock. Its test took 15 s alone but 180 s in a full run on two busy
cores: at 30x, a latency of 150 ms already misses the receive window, and the uplinks keep coming. It now uses the
accelerated clock in steps, with `--speed` as a cap. A ranch's cells advance together, because they share one ranch clock.

The three tests of the demo, run at the same time on one core of a machine under other load, once each:

| Test | Fixed speed | Capped acceleration |
|---|---|---|
| A user's collars confirm (60x) | timed out, 184 s | 65 s |
| The README's walk-through | timed out, 199 s | 112 s |
| Redraw in the browser | 233 s | 76 s |
