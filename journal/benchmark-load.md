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

## Group traffic

The usual load compresses the fleet's clock to reach a rate. That would shrink the 1.5 s that a node has for a group frame by the same
factor, and Poisson arrivals would erase the bursts. So with groups the load runs in real time. Forming the groups took 90 minutes of the fleet's time
behind The Things Stack, so the warm-up runs in steps of 0.5 s that each wait for all webhooks and timers. For 60,000 collars that takes 9 to 14 minutes.

One run each of 600 s with 60,000 collars, at commit dcb59a5, with the cluster on 6 cores. Unicast ran at `--rate 240`, and on another machine than groups.

| | Uplinks | Confirmations | Node CPU per uplink | Webhook p99 | Bytes per collar |
|---|---|---|---|---|---|
| The Things Stack, unicast | 144,467 | 6,543 | 1.79 ms | 12 ms | 4,770 |
| The Things Stack, groups | 147,236 | 12,956 | 1.60 ms | 27 ms | 6,613 |
| ChirpStack, unicast | 143,538 | 4,312 | 2.35 ms | 15 ms | 4,993 |
| ChirpStack, groups | 144,604 | 11,562 | 2.53 ms | 26 ms | 7,027 |

At so low a rate, the CPU per uplink includes a large share of fixed costs, such as the benchmark's emergency release every second. Bursts double the
webhook p99. The memory figures are not like for like, because only the runs with groups had a warm-up. In a 120 s profile of one node behind The Things Stack,
the code of groups had 66 of 1,311 samples. That is roughly 4 ms for each group frame, its share of the uplinks included, so nothing was optimized.
The saturation point with groups was not measured.
