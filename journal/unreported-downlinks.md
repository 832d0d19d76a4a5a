# Downlinks that no event reports

## Problem

ChirpStack sends no event for a frame without a payload. The backend estimated them from gaps in the `fCntDown` of its own sent
events, of which SF12 permits about 26 an hour. That was wrong in both directions:

- Too low: 114 downlinks exceeded the duty cycle in the runs below.
- Too high: `interop` behind the real ChirpStack stalled at 275 of 400 confirmations, with the gateways at 44%. The probable cause is
  that the MAC commands after each join were taken for a lasting rate. The stall ended with the estimate.

Devices that were not registered collars were not counted at all, and LoRaWAN 1.1 counts such frames apart from `fCntDown`.

## Options

From the source of ChirpStack 4.20.2:

| Source | Outcome |
|---|---|
| A conservative prior, and a durable rate | Not built. At SF12, sent events reveal about 100 uplinks in the first hour. By calculation, a 95% bound leaves 78% of four hours' airtime on a network without MAC traffic. No rate covers a burst. |
| `GatewayService.GetMetrics` | Not built. It covers other tenants, but has only counts by clock hour, 30 s late, without lengths. |
| `InternalService.StreamGatewayFrames` | Not built. It is exact, but an internal API with little history, so every gateway would need a permanent stream that repeats all uplinks. |
| `DeviceService.GetActivation` at the next uplink | Not built. A burst would be seen 300 s late. |
| `GetActivation` 7 s after each uplink | Chosen. It gives the number of frames, and the uplink gives their sub-band and data rate. They become ordinary durable charges. |

It costs one gRPC call for each uplink without a `txack`, and only where the backend keeps the duty cycle.

## Results

In process, seeds 1 to 10, at most 12 hours. Each cell has the downlinks beyond the duty cycle, and in parentheses the unconfirmed
collars of all ten runs.

| Network | Uplinks with a MAC command | Estimate | Counters |
|---|---|---|---|
| SF12, 30 collars, 1 gateway | 1% / 5% / 10% | 1 / 7 / 18 (64) | 0 / 0 / 0 |
| SF12, 60 collars, 3 gateways | | 2 / 2 / 4 | 0 / 0 / 0 (9) |
| SF11, 50 collars, 1 gateway | | 0 / 24 / 29 (8) | 0 / 0 / 0 (19) |
| SF11, 120 collars, 3 gateways | | 0 / 3 / 24 (51) | 0 / 0 / 0 (424) |

On a real cluster, `benchmarks.duty_cycle faults` at SF12 had no violation and no unconfirmed collar in 20 runs: 10 with MAC
commands after 3% of the uplinks; 5 with 2%, lost `txack`s, API errors and rejoins; and 5 with 1%, another service and 45 unregistered
devices. In the runs that were read for it, up to 12 of the server's own frames came after the allowance was spent.

The table's last cell is the price of a bound. The counter shows neither a frame's length nor which gateway sent it. There, 15 bytes of
commands for each frame and three standard deviations fill both sub-bands, although the simulated commands have 5 bytes.

In a first hour, fragments take the allowance within minutes, and the server's later frames come on top: up to 1.6 times the
allowance at 10%, with either method. From then on the previous hour's frames hold their share.

## The frame log

Equal shares of 15 bytes were wrong in both directions again. ChirpStack weights its choice by each gateway's `downlink_priority`, and sends longer commands on port 0.
And after a join, the answers to uplinks that no node had seen were charged to the gateways that heard the collar later: on the real server, collars waited at 96% accounted and 70% used.

| Option | Outcome |
|---|---|
| Read each gateway's priority | Not built. It gives neither the length nor the gateway of an unseen answer. |
| 51 bytes to every candidate | A true bound, but about twice the airtime on three times the gateways. It is the fallback. |
| `StreamDeviceFrames`, only when the counter shows a frame | Chosen. The stream begins with the device's last 10 or more frames, each with its gateway, channel and decoded content. The variance and its margin are gone. |

The API is internal, so an entry that cannot be parsed selects the fallback. Wrong guess in the first table: that the frame streams were useless for lack of history.
That is true of a gateway's, but a device has only a frame or two between two reads.

Fewer reads would make a node much cheaper. But an unread uplink must count as answered. At 1,100 uplinks a second, each heard by three of 420 gateways, that fills a sub-band in about 75 s,
by calculation. Deferring would therefore save at most half of the reads at the peak. Sampling would give no bound. So the reads stay, and are batched.

These charges were at first reported with the next periodic exchange, up to 60 s later. No lease covers them, and in one run at SF12 all nodes were killed within that time. The next owner
took the gateway to 37.5 s of 36. They are now reported within half a second.

Another run reached 36.4 s without a crash. A new owner's first read became its baseline, although it could already include the answer to that uplink. From SF10 on, the next read now also consults
the frame log. Doing so at every data rate would open a stream for each collar after a takeover, so a faster frame can still go uncharged there, within the 4.5% that is never leased.

With `interop` at SF10 on ChirpStack 4.20.2, stopped after 15 minutes, the four sub-bands that the backend counted as full had really carried 89%, 89%, 90% and 93% of their allowances.
