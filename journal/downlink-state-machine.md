# One state machine for downlinks

## Problem

Six modules each kept part of a belief about one queue item, and a command named only its collar. So a late result acted on whichever item was
current. A fragment that waited for a lease was enqueued after its own removal, and an old failure released a newer fragment's airtime. Group
frames would have added a second kind of item to each of the six.

## Design

| Question | Options | Choice |
|---|---|---|
| What does a writer hold across a wait? | A command that is checked afterwards, or nothing | Nothing. It asks for the next request again. Listing or deleting is a request of its own, because an edit can arrive between that and the push. |
| Where does a sent event's id come from? | An item id per downlink, a correlation id, or the time | The Things Stack returns a correlation id. ChirpStack needs one item id per device, or a replaced item breaks its frame counter. Its events, and those of an older webhook filter, are matched on the server's own clock. |
| Which failed write frees airtime? | One that failed within a second, as before, or one that was answered | An answered one. A reset connection also fails quickly, and can follow the write. |
| When is a webhook late? | When it is older than the ranch's previous one, as before, or than the collar's | The collar's. Of a burst of 200 late webhooks, the first rule recognized one, and this one recognizes all. A wrong clock costs each collar one uplink. |
| How do group frames get precedence? | Evicting unicast reservations, or reserving earlier | Reserving earlier. It needed a count of the busiest minute around a time, because counting all future frames would block the gateway for two minutes. |

Four mechanisms were dropped: the repair of a replaced queue, the removal of an item that only lacks capacity, a new reservation for an item that waits
for the next uplink, and the predicted charge of a join accept where the network enforces the duty cycle. They were measured only together.

## What the simulation found

| Finding | Change |
|---|---|
| Behind a Things Stack that enforces no duty cycle, only the predicted gateway was charged. Four of the first 100 seeds showed it. | Every gateway and window of the uplink is charged. With 150 collars at SF9 on three gateways, the last confirmation moved from 15 to 18 minutes to 75. |
| After a lost acknowledgement, ChirpStack sends a long-lived item again. Six of 10,000 seeds had a frame without a charge of its own. | The reservation stays if the collar's report shows the first frame. Otherwise nothing reveals that frame, and no reservation can cover every uplink of 700 s. The simulation now counts such repetitions, and checks them only against the leases and the allowance. |
| Four seeds had not converged after three hours. | None in the backend. We blamed SF12 and the first row's charges, and raised the limit to six hours. The review below found another cause. |

### Review of the two loosened checks

Seeds 0 to 10,001 were run again, recording the recovery time and the result of the original check of charges.

Seeds 3488, 7327, 8757 and 9130 need 3.5 to 3.6 hours, and all others at most 2.8. All four have a Things Stack without a duty cycle, the webhook filter of release 0.2.0,
and a server clock that is 0.6 s behind. Each sent event then lacks its id and seems to precede the write, so even on a healthy network every fragment keeps its SF12 reservation.
A webhook that is 0.6 s late, with an earlier item in the queue, gives the same timestamps. Releasing the reservation would therefore be unsafe, and the backend is right.
The limit is three hours again, and four for that configuration alone.

The check of repeated frames is weaker than the original, and the six failures were real: seeds 959, 1376, 3001, 4867, 5353 and 8790 each send a frame that has no charge.
Of all seeds, 154 had a repetition, and none exceeded the leases or the allowance. The original check cannot be met while an item outlives its uplink, because the webhook
of the uplink that repeats it can be lost too. Charging a frame for each heard uplink that finds the item unreported would narrow the gap, but would charge every late item twice.
That was not built. The manual states the gap.

## Size

The goal was a smaller `reconciler/`, and it was missed. The commit that introduced the machine took it from 4,337 lines to 4,611. With the delivery trace and the work on
escapes, handovers and estimates, it has about 5,000 lines and 157 numeric constants, without the modules for groups. Release 0.2.0 had 3,947 and 151, at the same line length.

Wrong guess: that one machine would be shorter than the beliefs that it replaced. They were short because they left cases undecided.

Both proofs of a storage loss stay. The probe cannot reach a collar that ignores its version. The challenge alone would make a healthy collar discard a
partial transfer whenever an old report is replayed ([one-clock.md](one-clock.md#collars-that-ignore-the-probe)).

## The scheduler's constants in the simulator

The [surrogates](scheduling-by-cell.md) that set them no longer exist, so each was removed in the simulator:
`python -m benchmarks.sweep dawn-tenth:1-12 storm:1-6 field:1-3 generated:1-11 --variants ...`. The figures are geometric means of p99 in minutes.
Variants that should not matter differ by up to about 0.3, 0.5, 1.4 and 0.4.

| Without | A tenth of dawn | storm | field | Generated | Worth keeping |
|---|---|---|---|---|---|
| Nothing | 45.8 | 58.4 | 28.6 | 27.0 | |
| Selecting RX2 | 46.6 | 58.3 | 38.0 | 29.7 | Yes |
| Avoiding a neighbour's frame | 45.9 | 65.5 | 30.7 | 28.4 | Yes |
| Yielding a slot | 48.8 | 60.3 | 31.4 | 29.3 | Yes |
| `SUCCESS_WEIGHT_S` | 45.7 | 60.6 | 28.0 | 27.1 | Yes |
| Naming a free slot | 46.6 | 58.2 | 27.6 | 28.1 | Yes |
| `_REPEAT_BACKLOG_S` | 46.5 | 58.2 | 28.2 | 26.8 | Yes |
| `STRAGGLER_BONUS_S` | 46.4 | 58.6 | 28.2 | 27.9 | Yes |
| `ENDING_PENALTY_S` | 46.1 | 58.6 | 28.5 | 27.3 | Yes |
| `CONGESTED_STARTED_BONUS_S` | 45.8 | 58.9 | 28.6 | 27.0 | Yes: it saves 10% of storm's uplinks |
| The bonus for a rarely heard collar | 45.8 | 58.3 | 28.6 | 27.0 | No |
| The last four together | 46.1 | 58.3 | 28.7 | 27.4 | |
| The cost of an idle slot, and `MAX_LEAD_S` | 45.9 | 58.8 | 27.2 | 27.1 | Only the second, which bounds the lead of an edit that is days old |

The table's last column was our first reading. We then ran real clusters, and kept every term. These are the medians of p99 over seeds 101 to 105, in seconds:

| | dawn | storm | field |
|---|---|---|---|
| Release 0.2.0 | 2,899 | 3,632 | 1,698 |
| The state machine alone | 2,894 | 3,511 | 1,665 |
| A later commit, without the four bonuses and the cost of an idle slot | Not finished | 3,626 | Not finished |
| Without only the bonus for a rarely heard collar and that cost | 2,902 | 3,597 | 1,850 |
| With all terms (chosen) | 2,943 | 3,660 | 1,754 |

The chosen row misses the target of at most 3% above the release on `field`, by 0.3 points. Five seeds cannot resolve that: one of them gave 1,651 to 1,901 s in these rows.
Over 24 seeds in process, the geometric mean for `field` was 28.9 minutes for the release, 29.1 without the two terms, and 28.8 with the cost of an idle slot.
So both remain candidates for removal, given a comparison with more seeds.

## Real servers

Behind ChirpStack 4.20.2, `interop` confirmed all 400 assignments with each of seeds 1 to 3, with a p99 of 10.4, 11.8 and 10.8 minutes. Behind The Things Stack 3.36.2,
one run confirmed all, with 12.1.
