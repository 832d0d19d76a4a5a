# The speed of the simulated cells

## Problem

A user should be able to ask what one more gateway would change, and wait for the answer. The cells of a
tenth-size dawn took 10.8 s for 70,615 webhooks, about 150 µs each, before any socket or backend.

## Simulating less

Cells are independent, so a question about one ranch needs one cell. `fleet.only_ranches` plans the whole fleet
and then keeps that cell. For `ranch-001` of dawn, with a real cluster on a heavily loaded 8-core machine, the runs
with 2 and 3 gateways took 24 s and 21 s, and gave a p99 of 31.3 and 25.5 minutes.

## Making an uplink cheaper

The sampled profile was flat: the event loop had 13% of the samples, and no
other function more than 6%. Four changes keep every output byte the same. All five versions ran interleaved in one
process, on the loaded machine. CPU seconds for the start of one cell, three repetitions:

| Version (cumulative) | dawn | storm |
|---|---|---|
| Start | 1.47, 1.45, 2.05 | 0.71, 0.70, 0.63 |
| Per-frame constants outside the gateway loops; a heap of demodulators | 1.33, 1.32, 1.69 | 0.62, 0.69, 0.60 |
| No decoding of the collar's own complete report | 1.38, 1.34, 1.72 | 0.58, 0.61, 0.62 |
| Structs instead of named tuples | 1.27, 1.20, 1.61 | 0.54, 0.63, 0.62 |
| Device identifiers encoded once per session | 1.24, 1.15, 1.52 | 0.55, 0.60, 0.56 |

The second change is within the noise, although cProfile had attributed about 5% to that decoding: it overstates
short calls.

`python -m benchmarks.simulator_world`, alternating on an idle 32-core AMD EPYC, one core in use. Seconds, three
runs each. The digests of all outputs and measurements were equal in all six runs.

| Workload | Before | After |
|---|---|---|
| dawn, tenth size | 10.51, 10.85, 10.75 | 9.12, 9.33, 8.90 |
| storm, one cell | 4.94, 5.11, 5.13 | 4.36, 4.16, 3.99 |
| chaos, one cell | 5.26, 5.26, 5.60 | 4.54, 4.24, 4.06 |
| dawn, one cell, US915, Protobuf | 1.64, 1.65, 1.66 | 1.68, 1.54, 1.54 |

The median total fell by 16%. Extrapolated, the cells of a full dawn cost about 90 CPU seconds, or 12 s on 8 cores.

## Not tried

- NumPy over gateways: a typical cell has three, too few to repay a call.
- Skipping idle uplinks: they collide with the others and load the backend, so results would change.
- A compiled extension: installation would need a compiler or binary wheels, to save part of those 12 s.
