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
