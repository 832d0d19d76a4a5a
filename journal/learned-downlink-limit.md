# Learning a gateway's downlink limit

## Problem

The default of 6 downlinks a minute described Cuesta's gateways and no real server. Without such a limit it tripled p99. With no
limit configured, the scheduler still has to know when one of Cuesta's gateways is full, because The Things Stack then falls back to a
gateway that the collar may not hear, and reports that as sent.

## Options

| Option | Outcome |
|---|---|
| The highest count of sent items per gateway and minute, or additive increase and multiplicative decrease | Not built. The sent event names no gateway, so a neighbour's downlinks count as the best gateway's. |
| The server's event stream, which names the gateway | Not built. It needs another connection and right for each application. |
| One hypothesis per limit, each replaying the server's choice of gateway | Chosen. Two unexplained refusals select a limit, and evidence decays so that it is tried again. |

## Results

A tenth of `dawn` in process; geometric means of p99 over the seeds, in minutes.

| Network's limit | Scheduler | Seeds | Configured | Learned |
|---|---|---|---|---|
| 3 | Of release 0.1.0 | 1 to 6 | 108.1 | 111.0; seed 6 was 137 against 121 |
| 6 | Of release 0.1.0 | 1 to 6 | 49.8 | 50.1 |

## Items that stay queued

Before a limit is learned, about 15 items per ranch stay unsent. They [are not removed](shared-device-queue.md), and later take
slots without a reservation. The hypotheses did not see those frames. Seeds 1 to 8, as above:

| Variant | Limit 3 | Limit 6 |
|---|---|---|
| Configured | 100.7 | 47.1 |
| Learned | 105.8 | 47.9 |
| Remove such items at the next uplink | 106.1 | 47.9 |
| An unsent item with capacity takes a slot, as if its event were lost | 104.8 | 48.7 |
| Every sent event is an outcome, and is charged to the first gateway with capacity (chosen) | 103.4 | 48.2 |
| The same, with evidence that lasts three times as long | 103.2 | 47.7 |
| The same, where a miss on a full gateway does not count against RX2 | 104.7 | 48.1 |
| The same, also learning from missed RX2 items | 102.9 | 47.2 |

The last was at first rejected: behind a slow API such items always miss, and would teach a false limit.
The median latency stays 11% to 18% above the configured one in every variant.

## A false limit

In a fault run, lost events taught a gateway without a limit a limit of 1. It lasted through four owners, because at one outcome
a minute the decay took hours. Two changes:

- A full gateway is offered a growing excess, until three more of those items are sent than unsent, or one more is unsent. In a
  test with 10% of the events lost, a false limit of 1 ends after 3 minutes.
- An unsent item is known only 8 s later, and frames sent meanwhile counted as its cause. That made every random miss evidence for
  a limit equal to the demand, which the same test showed in three of three seeds.

Seeds 1 to 8 again, with a later scheduler. Each row up to the chosen one includes those above it:

| Variant | Limit 3 | Limit 6 |
|---|---|---|
| Configured | 100.9 | 46.6 |
| The test, after at most 20 minutes | 103.7 | 48.5 |
| Only earlier frames explain a miss | 103.6 | 48.8 |
| Evidence lasts six times as long | 103.6 | 48.4 |
| The test after at most 60 minutes; missed RX2 items count once one has been sent | 103.3 | 48.1 |
| No penalty for a frame within 2 s of a free slot (chosen) | 103.2 | 47.5 |
| The same with hysteresis | 103.3 | 47.7 |

Starting a gateway from the limit that three others agree on gained nothing on a real cluster (seeds 401 to 403, median p99:
82.3 against 81.6, and 41.5 against 40.3). Wrong guess: that the first burst was the main cost. Started at the true limit, an estimate
still moves up and down, because the replay cannot know which gateway sent a frame. Each excursion leaves items queued, and a
confirmation takes 2.24 to 2.27 downlinks instead of 2.13.

`docs/performance.md` has the present scheduler on a real cluster. There, seeds 401 to 403 miss the 5% target, by 9.4% and 6.4%.
Three earlier versions gave 2.2% and 2.8%, 8.3% and 13.5%, and 4.9% and 6.2% on those seeds, so they were seen during tuning. The
first had no active test and a slower configured run.
