# Group frames through gateways without GPS

## Problem

A group window is 44 ms wide, and only gateways with GPS time were trusted to hit it. With none, a tenth of `dawn` fell back to unicast: a p99 of 45 minutes
behind The Things Stack, and 46 behind ChirpStack. The target was 10.

## What the servers do

Read in the sources of The Things Stack (3.38, unreleased), Gateway Bridge 4.1.2 and Basics Station 2.0.6. No real server was run for this work.

| Fact | Where | The simulator before |
|---|---|---|
| The Things Stack sets a gateway's clock by the arrival of each uplink, and subtracts half the median round trip. | `gatewayserver/io/io.go`, `scheduling/scheduler.go` | It drew a new delay for each frame, so the two frames of a round were independent. That was too kind. |
| The median is that of the last 20 round trips, of which five must be under 30 minutes old. A new connection has none. | `io/rtts.go` | It used the exact median, and kept it through a restart. That was too kind. |
| Basics Station needs no earlier downlink. Its configuration carries `MuxTime`, and each later uplink returns `RefTime`. Kerlink gateways are excepted. | `pfconfig/lbslns/lbslns.go`, `lbslns/upstream.go`; `s2e.c` | Correct, but unverified |
| A reception's token has the arrival time, and its `received_at` is half the median earlier. | `io/io.go` | Placeholders. A captured webhook confirms the token's layout. |
| Gateway Bridge adds a delay to the counter in a command's `context`. For Basics Station it truncates the delay to whole seconds. | `pull_resp.go`, `downlink_message.go` | Random bytes. The counter now drifts, wraps and restarts. |

## Options

Members report at known times, so every burst gives up to 128 samples of any gateway clock, with no change to the collar.

Behind ChirpStack, the median sample gives the concentrator's counter at the window. The backend shifts the context itself, and always asks for a delay of
1 s. That gave a p99 of 6.6 minutes at the usual tolerance, so nothing competed with it. The same samples correct a GPS time that a gateway derives from its server.

Behind The Things Stack, the error is the delay of whichever uplink arrived last. The rows are four runs in process, or two where marked: 2,150 collars
on 15 gateways with a jitter of 50 ms, and one generated workload.

| Option | p99, minutes | mAh a day |
|---|---|---|
| No wider window. Cancel the delay of the latest uplink that the node has seen. | 9.6 to 42 | 0.227 |
| The same, and a window for 80% of the delays (two runs) | 8.8, 9.4 | 0.258 |
| For 90% | 6.7 to 10.1 | 0.281 |
| **For 95%** | 6.6 to 6.9 | 0.301 |
| For 98% | 6.6 to 6.9 | 0.327 |
| One member triggers a Class A downlink to a shared address | Not built | |

One rule combines the first two ideas: start the window at the smallest delay, and move it only as far as the latest uplink needs. The wide window
alone was not measured. The Class A trigger would have cost a second session in every collar, and its lost uplink loses the frame for all. The wide window
already equals GPS in latency, so the trigger could have gained only energy.

**The cost** is 1.6 times unicast's radio energy on such a ranch, against 1.2 with GPS. No option met both 10 minutes and 1.3.

A packet forwarder also needs five acknowledged downlinks within 30 minutes, which an idle night lacks. Members now get a byte that they ignore, until their
best gateway has sent seven frames in 20 minutes. Priming it only after an edit would lose the first burst, and so a cycle.

## Wrong guesses

- **Cancelling the latest delay would suffice**, because the server schedules a frame six seconds after its burst. Probably other groups' uplinks arrive in the half second
  between the last webhook and the scheduling. All members then miss the frame together, and three such tests exclude a gateway for a day.
- **The members' median always corrects GPS time.** With clock errors of 100 ms it made 44% of the members pass their tests by chance, so the ranch kept its useless
  groups. The offset now applies only if the members agree.
- The benchmark's uplinks carried the GPS time of their start. Nothing had read it, and its groups then missed every frame.

## Not covered

- The simulated delays are exponential and independent, and so is the backend's model. A cellular link has longer tails.
- The tolerance is chosen when a group is formed. A gateway that loses its GPS later serves a narrow group with the first option's results.
- The Things Stack needs a second between the *requested* times of a session's frames. Two gateways whose offsets differ by over 0.2 s can lose the second frame.

## Release 0.5.0 at full size

One run each of `dawn` with no GPS gateway, on a cluster with the source of commit e1b43744. None had a violation or an unconfirmed collar.

| Collars; seed | The Things Stack: p99; last collar, minutes | ChirpStack |
|---|---|---|
| 6,000; 931 | 6.7; 10.1 | 6.9; 9.9 |
| 60,000; 934 | 7.3; 11.8 | 6.8; 11.0 |
