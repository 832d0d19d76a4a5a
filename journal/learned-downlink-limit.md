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

`docs/performance.md` has the present scheduler on a real cluster.
