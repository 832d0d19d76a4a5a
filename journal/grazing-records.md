# Grazing records

## Problem

A record must stay true through undo, pens, releases, regrouping, transfers, prune and restores, and cover the time before the upgrade.
A year must take at most 2 s to read, and an edit has no CPU time to spare.

## Where the records come from

Only the last option was built.

| Option | Why not |
|---|---|
| A ledger that each operation writes | Scheduled moves, ends of pens and a dozen operations would each have to write it. Earlier history would need a derivation as well, so the logic would exist twice. |
| Positions | They last 30 days, and collars out of coverage have none. |
| Each collar's confirmations | A year of 430 collars has 157,000, and a herd's move would become 43 records that differ by minutes. |
| Derive from periods and versions on each read | Chosen. Both are immutable once past, and every release has them. |

A prune deletes versions, so it first stores the stays up to its cutoff, in the transaction that raises `pruned_until`. That column is then the
border between stored and derived stays. In review I found that the split at this border could change a paddock: the second half of a stay was
matched with a later map. A stay that continues another now inherits its match, and the test of pruning deletes a paddock in mid-stay.

Following the due fence has a price. A mistaken move that is undone after a minute would end the other paddock's rest of 40 days. So an undone move
counts only if a collar has acknowledged it. That needs receipts only for undone versions.

A test applies 40 random operations with prunes, and compares each day's records with the collars' plans on that day. Thirty seeds passed at the first attempt.

## Which paddock a fence belongs to

Setting the edit's `paddock_id` for a redraw was the obvious design. But that field means "a copy of this outline", so each pending redraw would warn
`paddock_changed`. It would also add geometry to each edit, and leave earlier edits without an id. Matching therefore happens on each read. To keep ids stable, a
change of the map stores the outline that it replaces.

Half of a paddock has 0.5 of its union with it, and a side that moves 50 m into a square of 200 m leaves 0.75. The threshold is 0.6. A fence is compared with a paddock's first outline
and not with its latest, since a strip that advances by a tenth each day would otherwise make the whole ranch one paddock.

## Speed

The hard case is a ranch without a map that draws a new fence of 24 corners for each of ten herds each day. These are the CPU times of matching its
3,650 fences, each pair measured alternately on a busy machine:

| Change | Before | After |
|---|---|---|
| Skip the outlines whose bounds rule out a match | 1.49 s | 1.31 s |
| Compare with the bounds of the 120 outlines, instead of querying a tree of all fences | 1.02 to 1.07 s | 0.67 to 0.91 s |

I expected the first to remove most of the time, and it removed an eighth. What remains is building 3,650 polygons and one intersection for each. It grows with
all years of such drawings, because an id depends on every earlier fence. A stored id for each distinct fence would end that growth, and is not built.
A ranch that moves between the paddocks of its map has only 120 distinct fences.
