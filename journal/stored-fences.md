# Stored fences, or paddocks sent ahead

In an established rotation most herds return to a paddock or advance a strip. Two designs make that one fragment: the
collar keeps its recent fences, or the backend sends a ranch's saved paddocks in idle hours.

Rotation, one run each, in process, seed 101. Sending ahead was not built. Its best case is the same scenario with
every new paddock replaced by one that the collars hold.

| Design | p50 / p99, min | Downlinks per confirmation |
|---|---|---|
| Compact encoding, greedy | 13.0 / 46.7 | 2.44 |
| Recent fences and deltas, greedy | 5.8 / 26.1 | 1.29 |
| The same, default scheduler | 5.8 / 23.7 | 1.26 |
| Every paddock sent ahead, default scheduler | 5.6 / 22.8 | 1.17 |

Sending ahead gains at most 4% more. It costs a whole transfer, 2.4 downlinks, per collar and paddock, used or not, and
a collar's 8 slots hold few of a ranch's paddocks. A farmer who knows the next paddock can schedule the move, which
needs no downlink at dawn at all. So only recent fences are kept.

The backend does not track a collar's slots. It assumes the last 4 distinct fences with a receipt, of the 8 that the
collar keeps, and a wrong assumption costs one downlink.
