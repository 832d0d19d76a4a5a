# Accelerating a large fleet

## Problem

An accelerated `dawn` took two minutes by unicast, and three to seven with groups and their two hours of warm-up. The target was half of that,
with the same results. Its progress line also read `Confirmed at minute -24: 27896/30000`: the minute was that of the slowest cell, and the count
that of all cells, of which most had finished.

That line was also the diagnosis. Three nodes were 90% busy, and 48 cells queued at them. A cell sends one webhook after another, so the largest waited for
a queue of small ones at every uplink, and then finished alone. The profiles of a node and of a simulator process were flat.

## Options

| Option | Result |
|---|---|
| Send the uplinks of idle collars together, at most 3 s late | Kept. The Things Stack's RX1 is 5 s after the uplink, so the backend can still answer each. It does nothing behind ChirpStack, which reads its queue after 100 ms. |
| The same for transmit events, at most 1 s late | Kept. Every decision follows a webhook or a timer, and both send the held events first. |
| The same for pending collars, at most 1 s late | **Rejected, because it changes the results.** See below. |
| No cell runs more than 600 s ahead of the slowest | Kept. The small cells' load spreads over the whole run. |
| One node for every two simulator processes, unless the scenario says otherwise or has faults | Kept: 8 on 32 cores. |
| Each process checks its own segment of the history | Kept. It was [needed for several hosts](simulation-on-several-hosts.md) anyway. |
| No idle waits at the end | Kept. A replay without webhooks slept for 4 s, and the slowest of 128 status readers for about 3 s. |
| Shorten the warm-up | Not by default, because it changes the scenario. `fast_warmup` does it on request. |

The kept options were not timed one by one.

## A wrong guess: one second is harmless

I expected a delay of up to 1 s, far inside RX1, to add half a second to each latency. On 32 cores it took unicast `dawn` from 123 s to 70 s.
But in all three runs the p50 rose from 581 s to 660 s, and the downlinks per confirmation from 2.14 to 2.26. Single runs of 3,000 collars separate the causes:

| Held back | p50, s | Downlinks per confirmation |
|---|---|---|
| Idle collars' uplinks | 817 | 2.13 |
| Those, and transmit events | 809 | 2.12 |
| Those of idle and of pending collars | 879 | 2.26 |

So the backend itself delivers worse when webhooks arrive up to a second late and in bunches. A real network server can do that. I did not trace why.

## Results

`cuesta simulate dawn --seed 802` by unicast, alternating with commit 014a94c4 on an otherwise idle machine of 32 cores. Each cell has three runs.

| Code | Wall time, s | That of 014a94c4 | p50, s | p99, s |
|---|---|---|---|---|
| 014a94c4 | | | 580 to 582 | 2,807 to 2,833 |
| Idle uplinks together, the lead of 600 s, 8 nodes and parallel checks | 91, 95, 104 | 119, 126, 143 | 579 to 582 | 2,800 to 2,811 |
| Those, the shorter end, and the rejected delay of pending collars | 69, 70, 72 | 122, 123, 134 | **658 to 662** | 2,861 to 2,887 |

The final code lies between those two rows, and was not timed. **So unicast misses the target**, at 0.57 to 0.75 times its former time. The read-back fell from 9 s to 4.

What stands in the way: the run still takes about 1,100 CPU seconds, spread flatly over the simulator, the nodes, the store and the ingress. The webhooks of pending collars
must go one at a time, and start and end take 20 s.

The run with groups gains more, because three quarters of its uplinks are in the warm-up, where no collar is pending. It has only single runs on a machine that other work
overloaded: 452 s before, and 264 s with the idle uplinks together and six nodes. With the kept deferral of uplinks, a fleet of 12,000 had a p99 of 6.9 minutes, where the full one had 6.8 before.

## Against release 0.4.2

The rule that selected 8 nodes is removed. The packaged `dawn` defines each default, and a scenario should not depend on the machine. The comparison above was also unfair, with 8 nodes against 3.
With three nodes each, in three alternating runs on 32 idle cores:

| | Release 0.4.2 | Commit 5a74bcac |
|---|---|---|
| Wall time, s | 122, 124, 134 | 94, 96, 101 |
| CPU time, s | 1,057 to 1,094 | 869 to 942 |
| Start; registration and rollout; read-back; check and report, in the median run | 7; 94; 10; 12 | 7; 74; 4; 11 |
| p99, minutes | 46.7 to 47.1 | 46.9 to 47.0 |

**So the target of half is missed, at 0.78.** Three nodes gave the same time as eight had, so more nodes are no remedy by themselves. At a fifth of the size, the three nodes used 84 CPU seconds against 118, the simulator 101 against 118,
and the ingress 30 against 48. In a sampled profile of the nodes and their API workers, the reconciler had 7% of the samples, and the whole handling of webhook batches 10%. No other part of the nodes' Python had more than 6%.
Half of 124 s would leave 40 s for the rollout, which only larger batches could reach, and [those change the results](#a-wrong-guess-one-second-is-harmless).
