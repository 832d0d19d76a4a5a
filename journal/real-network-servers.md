# Does the simulated network server predict the real ones?

The server models were written from reading source code. Every rollout figure depends on them, so the same scenario had
to run behind the real servers. The target was agreement within 15% on latency and downlinks per confirmation.

## Method

`cuesta simulate-udp` keeps the simulated air, collars, farmers and checker, and swaps only the server. Its webhooks pass
through the simulator. Sending them straight to the load balancer would leave the history without the acknowledgements
that P3 is checked against. Collars join before time 0 through extra gateways, so join accepts spend none of the
scenario's duty cycle.

Both servers were built from source and ran on loopback, on an 8-core machine that other work kept at load averages of up to 45.

- The Things Stack 3.36.2. Three of the vendor's Go modules were unavailable, so the build omits the features that import
  them: managed gateways, the vendor's gateway protocol and location inference. The Network Server is unchanged.
- ChirpStack 4.20.2, unoptimised, with Gateway Bridge 4.1.2 and `rx2_dr = 3`. Two locked crates were unavailable, so it has
  newer dependencies and one added line that selects a TLS provider.

## Results

Scenario `interop`: ranches of 200 collars on 3 gateways. Each entry is real / simulated, from one run each, on the same
commit; rows differ in commit. Every run in the table confirmed every collar and had no violation.

| Server | Ranches | p50, s | p99, s | Downlinks per confirmation |
|---|---|---|---|---|
| The Things Stack | 1 | 225 / 230 | 838 / 589 | 1.56 / 1.51 |
| The Things Stack, repeated | 1 | 253 / 227 | 796 / 746 | 1.53 / 1.53 |
| The Things Stack | 5 | 220 / 216 | 654 / 663 | 1.51 / 1.50 |
| The Things Stack, SF11 and above | 3 | 425 / 369 | 1,348 / 1,137 | 1.51 / 1.42 |
| ChirpStack | 1 | 235 / 239 | 717 / 876 | 1.53 / 1.52 |
| ChirpStack, repeated | 1 | 278 / 260 | 982 / 719 | 1.51 / 1.50 |
| ChirpStack | 5 | 260 / 226 | 815 / 684 | 1.54 / 1.52 |
| ChirpStack, pinned to 4 cores | 3 | 229 / 240 | 681 / 815 | 1.50 / 1.51 |
| ChirpStack, RX1 delay 1 s | 5 | 295 / 232 | 949 / 716 | 1.47 / 1.50 |

- Downlinks per confirmation agree within 7% everywhere. Late enqueues did not multiply them in the last row.
- One ranch cannot settle p99. Eight simulated runs of the first row without the fault, differing only in the third decimal
  of `interval_jitter`, gave 626 to 735 s.
- **ChirpStack's p99 misses the target in every unpinned run, and its p50 in the last.** The server lacked CPU. It has 0.7 s between
  reading the queue and RX1, and used more than 0.5 s of that for 1% of downlinks in the first run and 14% in the five-ranch
  run. The model has no processing time. It was not fitted to an overloaded, unoptimised server.
- In the pinned run none of 1,810 downlinks was that late (median 0.04 s, maximum 0.40 s), although the machine's load average
  was 5 to 37. Its p50 agrees within 5%. **Its p99 still misses the target**, by 16%, with the real server the faster one.
- A second five-ranch ChirpStack run, with Protobuf webhooks, met an even busier machine (30% of downlinks that late). It was
  stopped unchecked after 27 minutes with 1,998 of 2,000 confirmed; its simulated counterpart finished in 20.
- **The SF11 run misses it too**, by 15% and 19%. The next section gives the probable cause.

## The SF11 run: pending MAC commands

At that commit, activation ended after one unanswered uplink. A rerun that logged every frame showed a DevStatusReq still
pending for 331 of the 593 collars that were sent a downlink. Of 1,670 downlinks, 68 carried that command and no fragment.
The command is 1 byte and fits beside a fragment, so size is not the cause. In the model, a pending command makes the server
read the queue after 200 ms, and a later enqueue misses that downlink.

| Three ranches, real / simulated | Duration, s | Downlinks with a MAC command | p50, s | Confirmed by 600 s |
|---|---|---|---|---|
| Original run | 2,004 | Not logged | 425 / 369 | 731 / 821 |
| Same commit, frames logged | 900 | 465 of 1,670 | 400 / 369 | 778 / 821 |
| Same commit, DevStatusReq disabled | 780 | 0 of 1,589 | 376 / 369 | 816 / 821 |
| Later commit: paced activation that ends after two unanswered uplinks | 600 | 0 of 1,379 | 378 / 368 | 812 / 831 |

`max_duration_s` ended the three reruns in mid-rollout, so they report P4 violations and **p99 at SF11 was not measured again**.

| Simulated only, original commit | p50, s | p99, s | Downlinks per confirmation |
|---|---|---|---|
| Four runs, `interval_jitter` 0.100 to 0.103 | 365 to 376 | 1,067 to 1,230 | 1.42 to 1.45 |
| `mac_command_probability = 0.05` | 367 | 1,098 | 1.43 |
| `queue_api_delay_s = 0.25` | 367 | 1,225 | 1.41 |
| Both | 393 | 1,354 | 1.52 |
| `tx_ack_loss_probability = 0.2` | 363 | 1,226 | 1.41 |

Only the combination exceeds the noise; its values were chosen once, not measured. The last row was a wrong guess: the
original run had sent events for only 1,385 of its 1,807 downlinks.

## Single behaviours

| Assumption from the source | Observed |
|---|---|
| The Things Stack: enqueue within 4.47 s for RX1, 5.47 s for RX2 | RX1 at 4.27 s; RX2 at 4.44 and 4.74 s; missed at 5.47 s |
| ChirpStack: within 0.1 s, or 4.1 s with RX1 delay 5 | Sent at 0.10 and 4.08 s; missed at 0.16 and 4.24 s |
| Zero values omitted; error codes for oversized items and refused transmissions | Confirmed |
| ChirpStack emits `join` with the first uplink after a join | **Wrong**: with the join accept. The model was corrected. |
| ChirpStack's API shows its version and regions | **Wrong** for API keys. The check reads the region file instead. |
| A webhook field mask always keeps the device ids | **Wrong**: `end_device_ids` must be listed. |
| PULL_ACK means that the gateway is connected | **Wrong** for The Things Stack, which can drop the uplink that follows at once. |

Not modelled: after a rejoin, ChirpStack uses an RX1 delay of 1 s until its RXTimingSetupReq is answered.

## Wrong guesses about activation

Starting a join every 0.3 s per gateway made 154 join accepts unschedulable for 200 collars. Starting all gateways of five
ranches at once overloaded ChirpStack, and a collar failed 16 attempts. At 5 collars a second over all gateways, 1,000 joined.

## Mixed herds

Scenario `mixed`, one run each: 100 collars, half of them on protocol 1, get a fence, a move and a plan of two moves. The servers
were built again as above, ChirpStack with SQLite and no added line. The machine's load average reached 40.

| Server | Confirmed | Violations | Downlinks per confirmation | Scheduled moves within 5 s | Handovers completed |
|---|---|---|---|---|---|
| The Things Stack | 400 of 400 | 0 | 1.88 | 94% | 19 |
| ChirpStack | 400 of 400 | 0 | 1.86 | 92.5% | 19 |

A tenth of the protocol 2 collars have no valid time, and a protocol 1 collar has only 500 s to receive the second move, so not
every move can be punctual. The moves also follow each other faster than the animals walk, so most handovers merge into the next.

## With shared queues and counter reads

One run each, in the order of the rows for each server and scenario, on successive commits. No finished run had a violation.

| Server | Scenario | Confirmed, of 400 | p50 / p99 / maximum, s | Downlinks per confirmation | Moves within 5 s |
|---|---|---|---|---|---|
| The Things Stack | `interop` | 400 | 194 / 656 / 1,358 | 1.50 | |
| | | 400 | 179 / 596 / 651 | 1.51 | |
| | `mixed` | 400 | 588 / 1,383 / 1,396 | 1.85 | 95% |
| | | 400 | 588 / 1,367 / 1,532 | 1.86 | 96.5% |
| ChirpStack | `interop`, with the [former MAC estimate](unreported-downlinks.md) | **275** after 13 minutes; stopped unchecked | | | |
| | `interop` | 400 | 198 / 781 / 929 | 1.55 | |
| | | **399** from minute 36 to 52; stopped unchecked | | | |
| | `mixed` | 400 | 605 / 1,385 / 2,327 | 1.95 | 93% |
| | | 400 | 600 / 1,478 / 2,569 | 1.97 | 90% |

Behind ChirpStack, the last collars waited while their gateway's account stood at 96%, in the two runs where it was read. In the
last `mixed` run, the busiest sub-band really carried 70%. The probable cause of the difference is that the fleet has just joined:
the backend charges those MAC commands to the gateways that hear the collars, but the simulator sent them through extra ones.
