# Recovering from timestamps in the future

[one-clock.md](one-clock.md) has replaced this design.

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

## Several wrong timestamps

Timestamps alone cannot distinguish a wrong server from an accelerated simulation. Three timestamps 800 s ahead
still made an edit drop a kept move. The same clock gave a newly registered collar, or one that lost its storage,
the move without the current fence. Only the last option was built.

| A move is past if | Assessment |
|---|---|
| The database's clock says so | In an accelerated simulation no move would end, and `keep` would reissue it over every later edit. |
| A collar of the ranch has confirmed a move at or after that time | One collar with a wrong clock would end the moves of every herd, with no rewind. A silent herd's move would never end. |
| The ranch clock says so, and so does the database's clock or such a confirmation | Chosen: the view `plan_times`. It reads receipts only for moves between the two clocks, normally none. |

An edit still treats a move as past once one of its own collars has confirmed it, because the stored ranch clock lags.

A second wrong guess was that delivery could follow the newest timestamp. It sends only the newest assignment that
is due, so one timestamp 800 s ahead made it skip the fence before a move. A collar that stores the move ignores
that fence afterwards. Delivery now skips an assignment only if the node's clock agrees.

A step of over 900 s needs a second timestamp more than 1 s from the first. It was compared with the previous one
instead, so a ranch whose uplinks were under 1 s apart never followed the step, and got no delivery.

## Cost

Where the ranch clock is legitimately ahead, a move stays pending until its first confirmation, and a collar that
missed several moves receives each of them in turn. While the clock is wrong, a new move whose time seems to have
passed is refused with 422.
