# Removing a fragment from a shared queue

## Problem

The Things Stack can list a device's queue, append to it or replace it. It has no deletion, no conditional replacement and, in
Class A, no expiry. Listing and then replacing deleted any item that another service pushed in between.

ChirpStack has no such problem. Every request names the backend's own item id, so neither a race nor a crash between the
deletion and the enqueue can affect another item.

## Options

| Option | Outcome |
|---|---|
| Never replace; a superseded fragment is sent | Built, and dropped. It loses no item, and P2 holds, but the fragment can complete a fence that the farmer undid minutes earlier. An item that lasting MAC commands displace would also block the queue for ever, so fragments had to shrink to 36 bytes with RX2 at SF12. |
| An option that declares the queue exclusive | Built with the first, and dropped with it. It is no default. |
| Repair from `downlink_queued` webhooks | Not built. Every fragment would cause one more webhook, and the server never retries one that overload has refused. |
| Repair from the device's event stream | Chosen. It costs nothing until a superseded fragment is really queued, and a failed subscription is known before the replacement. |

`as.down.data.receive` has the plain payload, but precedes the server's decision. `as.down.data.forward` follows the decision,
with the payload encrypted. The correlation ids pair them.

A removal now takes four requests, and the server reads the queue 200 ms after an uplink. So an item that only lacks gateway
capacity is no longer removed at the next uplink.

## Rollouts

`python -m benchmarks.rollout redraws --in-process --seeds 401 402 403`; p99 in minutes.

| Queue handling | Default | Baseline |
|---|---|---|
| Replace at every update | 44.1, 47.3, 45.7 | 106.5, 120.3, 127.4 |
| Never replace | 45.5, 51.5, 50.3 | 112.9, 131.8, 135.7 |
| Replace for superseded fragments (chosen) | 45.9, 52.0, 48.5 | 106.5, 119.8, 127.4 |

Wrong guess: that superseded fragments were the cost of never replacing. They were for the baseline. The default scheduler pays
mostly for the items that stay queued without capacity.

## The race on the real server

The Things Stack 3.36.2. In each of 50 trials, a second client pushed five items, up to 12 ms apart, during a removal.

| Removal | Items lost, of 250 | Repeated | Trials with a changed order | Median duration, ms |
|---|---|---|---|---|
| List and replace | 36 | 0 | 0 | 24 |
| Push a deleted item again | 0 | 0 | 21 | 55 |
| Insert it by a replacement if a later item is queued | 0 | 0 | 19 and 25 | 45 and 68 |
| Always insert it by a replacement (chosen) | 0 | 0 | 0 | 60 |

A push can be overtaken by the next item. A replacement deletes that item instead, and it is restored in its turn.

The repair is in memory. A node that dies in the milliseconds between a replacement that deleted an item and its repair loses
that item. An item that was transmitted between a listing and its replacement was at first sent twice: 12 of 5,358 in a fault run that
provoked it. `as.down.data.sent.forward` now removes its copy.

## The repair is removed

The repair had three defects that further patches could not close. Its replacement could delete the backend's own new fragment. A crash between a
replacement and its repair lost another service's item. So did an overflow of the server's event stream, which buffers 8 events.

The backend now never replaces a queue, which is the first option above. Its costs are accepted as follows:

| Cost | Handling |
|---|---|
| A superseded fragment can complete its fence | A fragment in flight always could, so plans and readiness must allow for it anyway. |
| MAC commands can block an item | It leaves 15 bytes of the larger window free. Sizing it for RX2 alone would also cover a later drop of the data rate, but would shorten every fragment where RX2 is at SF12. A collar that is blocked in that way is flagged. |
| The baseline is slower | Its earlier figures stay the reference. |
