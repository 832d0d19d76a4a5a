# Scheduler and poll hints

## Problem

With 2 fragments, greedy has a p99 of about 54 min on dawn (ideal 42) and 84 min on storm (ideal 46). The question was how
much of each gap a backend can close when it chooses only whether to answer an uplink.

## Method

`benchmarks/in_process.py` runs the product's radio cells against the reconciler, at 50 CPU-seconds a storm. That was too
slow for a search, so policies were first searched in a disposable C++ surrogate with the same layouts and simplified
physics, at 0.15 s a storm. It gave 88 min for greedy where the simulator gave 84, and was too pessimistic for the baseline
(227 against 196). Tuning used seeds 2 and 11 to 18. Figures are p99 in minutes.

## What was tried

| Option | Model | Result | Kept |
|---|---|---|---|
| A window of 12 half-received collars | Simulator, storm | 84.4 to 87.8 | As `--scheduler window` |
| One value, exp(age) × success, against a threshold | Simulator, storm | 84.4 to 88.2 | No |
| The same with loss estimated by signal class, and repeated acknowledgements | Simulator, storm | 84.5; maximum 136 to 118 | The loss estimate |
| Strict priority for weak collars | Simulator, storm | 110.8 | No |
| Start all transfers before finishing any | Simulator, storm | 102.1; 93.6 with 120 s hints | No |
| Strict priority for started transfers | Surrogate, dawn | 50.9 to 55.9 | No: a bonus of 120 s |
| Soft first in, first out on the last slots | Surrogate, dawn | 53.1 to 50.9 | Yes |
| A stricter order | Simulator, dawn | 49.8 to 52.1 | No |
| Repeated acknowledgements, per collar, late in the backlog | Surrogate | Storm 85.2 to 81.8; dawn 51.4 to 50.9 | Yes |
| Slower polls for strong collars | Surrogate, storm | 82.1 to 81.8; with 5 fragments 168 to 155 | Yes |
| The same without a congestion test | Surrogate, dawn | About 51 to 55.8 | No |
| Slower acknowledgements | Surrogate, storm | 81.0 to 81.8 | No |
| Refuse a downlink that overlaps another gateway's | Surrogate, storm | 81.8 to 78.5; downlinks 2.32 to 2.15 | Yes |
| The same, only if the collars share gateways | Surrogate, storm | 77.9 | No: more state, within noise |
| Enqueue 4.5 s late to force RX2 on a distant gateway | Surrogate, dawn | 50.9 to 50.7; p50 12.2 to 11.0 | No: it depends on a server's internal timing |
| Hold a slot for an edit's last 20 or 60 collars | Simulator, dawn | 50.1 to 49.8 or 49.3 | Yes, 60 |
| Exponential backoff from collars without progress | Cluster, chaos | Maximum of 222 with a p99 of 62, probably a misjudged weak collar | No: a tenth of the time without progress |

Nine settings of the final structure gave between 78.7 and 81.7 on three storm seeds, so the constants sit on a
plateau.

## Wrong guesses

- **That serving weak collars first would fix the storm.** A gateway's limit is a sliding minute, so an idle slot is
  lost. Keeping one of six free costs about 13% of the capacity, which is more than the weak collars gain. Priorities help
  only as a tie-break on the last slot.
- **That finishing started transfers first is always right.** A started collar returns in 30 s and an unstarted one in
  300 s, so the started one is the cheaper to refuse.
- **That the surrogate's hint rule would transfer.** It slowed a collar by its absolute uplink loss. On the cluster,
  storm with 5 fragments then gained only 1.02 to 1.11 times: congestion made every collar look weak, so all polled
  faster, which added congestion. Measuring loss relative to the cell took uplinks per confirmation from 50 to 30, and
  the gain to 1.15 to 1.23 times. The defect showed on seeds 101 to 103; the fix was tuned on 11 and 12.
- **That downlink loss was fixed.** In storm, 7% of downlinks destroyed each other in RX2, which all gateways share.
  That is predictable from uplink times, and was the largest gain.

The slowest collars of `chaos`, at about 130 min in process, each lost 5 to 12 downlinks in a row to one loss burst,
300 s apart. The backoff then skips some of their uplinks too.

## The limits

**Storm is limited by its uplink.** Idle reports alone, which no hint can slow, lose a third of all uplinks, and
the weakest collars are heard once in four or more attempts. With ten times the downlink rate, the surrogate's p99 is
still 66 min, under greedy and under the tuned policy alike. The ideal of 46 min assumes no loss, and cannot be approached.

**Dawn is limited by small ranches.** Its slowest 1% are on ranches of one to three gateways that move every herd. 220
collars on one gateway need 220 × 2 / 0.95 / 6 = 77 min under any policy. The 5% downlink loss alone puts the limit at
1.05 times the ideal; the rest is slots that idle until the next uplink, and gateways out of a herd's reach, which the
ideal pools.
