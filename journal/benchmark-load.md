# The benchmark's load

## Problem

In release 0.1.0, two thirds of the benchmark's webhooks were copies, 97% caused no I/O, and a default run ended before the
first acknowledgement. Its mix came from an assumption: half of the collars report every 30 s.

## What a simulated dawn sends

A tenth of `dawn`, in process, on release 0.1.0; the five minutes with the most uplinks.

| Limit per gateway | Uplinks per collar and second | From pending collars | Enqueues per uplink | Receipts per uplink | Receptions per uplink |
|---|---|---|---|---|---|
| 6 a minute | 0.0035 | 50% | 0.15 | 0.06 | 3.4 |
| None | 0.0037 | 38% | 0.26 | 0.11 | 3.3 |
| The old benchmark | 0.018 | 91% | | | 3 |

The assumption was wrong. A pending collar polls quickly only once it has a fragment, so the peak has a fifth of the assumed
uplinks, and each is more expensive. The targets keep the assumed rate, so a million collars at 18,000 uplinks a second are
about five such dawns at once.

## Design

Collars now report when their firmware says so, and the fleet's clock is set to each uplink's time. The mix is therefore a
result of the backend's decisions, and no constant scales it. Only the backlog at the start and the rate of edits are given.
With the limit, runs have 0.09 to 0.18 enqueues per uplink, depending on the phase.

The price is that two commits do not make exactly the same enqueues, so the reports show them. The warm-up was removed: reports
that are spread over 300 s stagger the gateways by themselves.
