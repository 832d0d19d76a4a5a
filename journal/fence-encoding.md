# Fence encoding

## Problem

The baseline's dawn p99 is within 16% of the ideal for 5 fragments, so only fewer fragments can gain much. Two
fragments hold 94 bytes after their headers, and one holds 47.

## The information limit

A scenario's corner is uniform in angle and in radius, and the order follows from the angles. The entropy on the grid
is 32 log2(cells of the annulus) − log2(32!), plus a position on earth and the 32-bit checksum. The position's share
is approximate to about a byte. `python -m benchmarks.encoding`, 1,000 fences a row, in bytes:

| Latitude | Area | Limit | Rice-coded offsets, mean | Maximum | Above 2 fragments |
|---|---|---|---|---|---|
| 0° | 2 ha | 51.8 | 62.4 | 65 | 0 |
| 40° | 2 ha | 53.3 | 63.9 | 67 | 0 |
| 40° | 20 ha | 66.2 | 76.7 | 80 | 0 |
| 40° | 200 ha | 79.0 | 89.7 | 92 | 0 |
| 55° | 200 ha | 80.7 | 91.4 | 94 | 0 |
| 70° | 100 ha | 79.7 | 90.2 | 93 | 0 |
| 70° | 200 ha | 83.6 | 94.2 | 97 | 37% |

The code is 10.6 bytes above the limit everywhere. But the limit is above 47 bytes even for 2 ha, so no lossless code
reaches one fragment, and the fragment count is already optimal except for the largest paddocks near the poles.

## Options

- **Polar coordinates with an arithmetic coder** would recover most of the 10.6 bytes, only for star-shaped fences, and
  would save no fragment. Not built.
- **A grid of 2e-5 degrees** saves 8 bytes. With the polar coder, only paddocks of about 2 ha would fit in one
  fragment. Not built.
- **Header size matters more.** A fixed 28-bit version makes the header 5 bytes and the capacity 92, below the maximum
  at 55° and 200 ha. So versions have a 20-bit and a 28-bit form. A varint was rejected because a simulation's small
  versions would make it look a byte better than production.
- **Even splitting** makes (version, encoding, count) determine every byte, so any node can continue a transfer, and
  leaves room for MAC commands in most fragments.
- **A reference is a delta of one run**, so there is one decoder. A delta is never split, because two nodes may choose
  different bases.

## Report size

An idle report is 16 bytes. It has that size even before the first fence, so that simulated collars, which start
without one, are not cheaper than real ones. Two shorter forms were tried in the surrogate of
[scheduler.md](scheduler.md), on storm:

| Change | p99, min | Baseline's p99 | Decision |
|---|---|---|---|
| 14 bytes: battery in 4 bits, position in mixed radix | 81.8 to 76.5 | 227 to 197 | Rejected. Airtime is quantized, and the 2 bytes save a symbol block only at SF11, where storm happens to be. |
| After a hint, alternate 8-byte state and position reports | 78.4 to 77.3 | | Rejected. It halves the position rate, and on weak collars it doubles the cost of a lost acknowledgement (80.8). |

The first would have lowered storm's latency by 6% and also its ratio to the baseline, from 2.8 to 2.6 in that model.
It is the next thing to try for a fleet that really runs at SF11.
