# Selecting RX2 by a delayed enqueue

## Problem

A gateway hears about 6 dB better than a collar, and a collar's data rate suits its best gateway. So neighbouring gateways hear a
herd that they cannot answer in RX1. While the best gateway is full, The Things Stack falls back to them, and the downlink is lost
or has to be withheld. On `field`, no ordering of collars gained more than 6% ([scheduling](scheduling-by-cell.md)), although
removing the limit per minute took p99 from 41 to 29 min: capacity existed, and could not be reached.

## Options

RX2 has 13 dB more power in EU868, and a slower data rate in every region. The API cannot select it.

| Option | Outcome |
|---|---|
| A lower item priority, or a payload above RX1's limit | Not built. At 6 downlinks a minute RX1's allowance is rarely 60% used, and SF7 takes 242 bytes. |
| Timing the next uplink so that a slot frees between the windows | Not built. It works only for a second fragment, on a gateway that is already full. |
| Enqueuing after RX1 can no longer be scheduled | Chosen. The interval is one second wide. |

Release 0.1.0 rejected the last option because it gained 0.2 min on `dawn` and depends on the server's timing. It had not been tried
on shared cells. p99 in minutes, and downlinks per confirmation, in the surrogate of the scheduling entry:

| | dawn | field | storm | Generated |
|---|---|---|---|---|
| The release's scheduler | 51.4, 2.35 | 41.5, 2.05 | 68.4, 2.26 | 34.1, 2.06 |
| With RX2 alone | 50.1, 2.15 | 31.4, 1.81 | 68.4, 2.26 | 31.7, 1.97 |

Requiring a larger gain where RX2 is slow took the generated scenarios from 30.7 to 30.0.

## Risks

The timing comes from the server's source and has not been run against a real server. An early enqueue leaves in RX1. A late one stays
queued for the next uplink. Seven unsent items in a row stop the delays, except for about one in 50.

## What went wrong

- An immediate enqueue overtook a delayed one and took its slot. In one cell of `field`, 26% of downlinks then left through another
  gateway than predicted. Delaying every item that competes with a delayed one reduced that to 11%.
- Keeping the slot of an unsent item, to resynchronize the prediction, changed a tenth of `dawn` from 45.5 to 45.3 min over ten seeds.
  That is within the noise, and it was dropped.
- An accelerated cell would skip past the node's sleep, so `Clock` gained timers. The first cluster run had a p99 of 53 min in that
  cell, because uvloop refused the abstract socket address and every delayed enqueue failed. All collars still converged.
- The delay was counted from the server's timestamp, so a node whose clock was 0.4 to 5 s ahead got RX1 and counted a success. It now counts from the
  webhook's arrival, and an uplink that seems older than 0.9 s is answered at once.
