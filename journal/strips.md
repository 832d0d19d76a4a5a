# Strips of bent paddocks

Release 0.2.0 intersected a paddock with parallel bands. A band across a U or a jagged edge fell into parts and was refused. A cut
along the inner edge of an L left a sliver, which snapping folded over, so the farmer read "Two edges cross".

| Option | Result |
|---|---|
| Keep each band's largest part | Not built: the other parts are never grazed. |
| Give a stray part to a neighbouring strip | Not built: it has none in the last strip, and the areas become unequal. |
| Graze one branch after the other | Not built: the last strip of a branch does not join the first of the next, so the herd walks unfenced. |
| Chosen: a front that opens only connected land, and a back fence that stays behind where it must | Each strip opens an equal area, and joins the previous one. |

The cost is that a strip beside a bend includes grazed land. The tests cut an L, a U and a paddock around a pond in eight
directions, with and without a back fence, and twelve jagged paddocks.
