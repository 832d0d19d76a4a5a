# Recovering from timestamps in the future

## Problem

An uplink is new only if its timestamp is above the collar's latest, and the ranch clock follows the newest
timestamp. A black-box test against a three-node cluster showed two consequences:

- Four timestamps a year ahead stopped delivery to that collar. Its last contact was stored, so a restart would
  not have helped.
- One timestamp 800 s ahead made a move that was due in 600 s count as past. Twenty seconds later, an edit with
  `scheduled_moves: "keep"` dropped that move.

The wrong guess was that a second timestamp near the first proves a step to be right. A server with a wrong
clock corroborates itself.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Refuse timestamps ahead of the node's clock | A server whose clock stays ahead would get no delivery at all. An accelerated simulation is such a server. |
| Accept an older timestamp with a higher frame counter | A replay from before a rejoin has both. |
| Accept any timestamp that matches the node's clock | When the server's clock is ahead, a few replayed uplinks match by chance. |
| Rewind after three such timestamps, over 5 s apart, with none ahead in between | A shuffled replay keeps resetting the count. Chosen. |

The owner clamps the stored contact and confirmation times, and reloads the ranch. The reload also discards the
gateway budgets and backoffs, which hold future times too.

## One wrong timestamp

The rewind alone left the second consequence open for 10 s or more. The time that the API uses is therefore the
lower of the clocks that the two newest uplinks imply. Timestamps within 1 s count as copies of one uplink, and a
stored contact supports nothing. In an accelerated simulation this time lags by one uplink. Delivery still follows
the newest timestamp.

## What remains

Two or more wrong timestamps are indistinguishable from an accelerated simulation.
Until the rewind, the ranch clock is wrong, and an edit saved in that interval can still drop a move. The interval
is three uplinks of the ranch after the last wrong timestamp, and at least 10 s.
