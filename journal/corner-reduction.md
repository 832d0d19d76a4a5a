# Fitting a boundary into 32 corners without crossing it

## Problem

Imported paddocks have hundreds of corners, and two 32-corner paddocks joined for a transit have about 68.
Douglas-Peucker moves edges to both sides, so it can put a fence on a road or leave part of a herd outside its
transit fence. Imports need a result inside the original; transit fences need one around it.

## Inward: options

1. Douglas-Peucker, then shrink by its tolerance, with the smallest tolerance that gives 32 corners.
2. Greedy one-sided reduction: repeatedly cut a convex corner, or extend an edge past a reflex one, whichever
   costs least area. Douglas-Peucker first thins the input to 160 positions, because this step is quadratic.

Area lost, median / maximum over 60 random shapes of each kind, with radii of 150 to 800 m:

| Shape | Option 1 | Option 2 |
|---|---|---|
| Circle, 360 corners | 2.1% / 2.6% | 1.2% / 1.7% |
| Winding boundary, 500 corners | 5.7% / 7.9% | 2.9% / 3.5% |
| Jagged, 33 to 80 corners | 42% / 81% | 5.3% / 13% |
| Walked track, 7 straight sides, 1.5 m noise | 3.0% / 7.2% | 4.0% / 9.6% |

Option 2 was chosen. It took at most 97 ms of CPU per shape and succeeded on all 240. It is worse on noisy
tracks, probably because its thinning keeps noise peaks as corners and then shrinks by the full noise band.
Option 1's results were not checked for containment; option 2's are, after snapping, in the product.

## Outward: options

Land added to the two paddocks, over 845 random pairs of 4 to 28 corners, from overlapping to 5 radii apart:

| Option | Median | 95th percentile |
|---|---|---|
| Convex hull | 68% | 223% |
| Union, a 50 m corridor, and the same greedy reduction with the rings reversed | 9% | 36% |

## Mistakes

- The first transit fence reduced exclusion zones too. Cutting a corner off a pond is cheap by area, so the
  greedy step opened part of the pond. Outward reduction now changes only the outer ring.
- Growing and then shrinking with mitred joins was assumed to contain its input. It does not at needle-like
  tips, and 3 of the 845 pairs were refused. Adding a plain outward buffer brought that to 0.
- A faster path for stored hazards used `numpy.unwrap`, whose rounding left a ring across the antimeridian
  unclosed. The browser tests caught the resulting 500, because their ranch lies on the antimeridian.

## Real boundaries

On real fields, option 2 refused polygons with over seven holes, and its uniform margin cost small paddocks several
percent. The tuning sample was 117 crop fields and 8 grazing paddocks of over 32 corners. Area lost:

| Change | Grazing, median / p95 | Fields, median / p95 | Fields refused | CPU per shape |
|---|---|---|---|---|
| Option 2 | 1.3% / 5.2% | 1.6% / refused | 10 | 37 ms |
| A tangent move, and merging holes | 1.3% / 5.2% | 1.6% / 42% | 0 | 84 ms |
| Then expansion on the grid, 3 by 3 candidates | 0.5% / 1.7% | 0.8% / 38% | 0 | 114 ms |
| Instead 5 by 5 candidates | 0.5% / 1.5% | 0.7% / 37% | 0 | 235 ms |
| Instead thinning to 320 positions | 0.5% / 1.7% | 0.8% / 39% | 0 | 162 ms |
| Instead 40 passes | 0.5% / 1.7% | 0.8% / 37% | 0 | 133 ms |
| Chosen: 3 by 3, larger steps, and a stop at 1% loss | 0.9% / 1.7% | 1.0% / 37% | 0 | 100 ms |

The machine was loaded, so times are rough. The last row was measured with a coarser first thinning, which saved 7% of
the time and was dropped because it made a circle lose 1.0% instead of under 0.96%.

**The target of 5% at p95 is missed.** The 137 proposals for held-out grazing files lose 0.4% at the median and 12.5% at
p95. On their 131 valid polygons, option 2 lost 19.4% at p95 and this loses 12.1%. Of the 15 worst, 13 come from one
file that was traced from raster cells: narrow paddocks with staircase edges. An exact search for the best 32 corners among
the grid points beside the boundary's own corners reached only 10.5%, at up to 0.6 s a shape, so it was not adopted. The worst
crop fields are corners around centre pivots, joined by very narrow necks, and fields with 10 to 20 large holes.

- `make_valid(method="structure")` was assumed to return all that a ring encloses. A property test found a proposal that
  opened part of a tangled hole. Holes are now every face of their noded edges; 3,000 random polygons then passed.
- Keeping the tiny inner loops of a noisy 50,000-point track as holes raised its import from 2 s to 13 s. Thinning the
  polygon before merging them gained nothing, so a line's loops of under 25 m² are dropped.

## Maps with many holes

A map of 200 pastures with 25 holes each exceeded the 20 s limit: each pasture took ten corner reductions, one per number of
holes. These are means over eight of them, in CPU time on a machine at four times its capacity, so times vary by a third.

| Option | Time | Lost area |
|---|---|---|
| Release 0.2.0 | 325 ms | 34.5% |
| Rank the candidates by a Douglas-Peucker estimate, and price a merger without an overlay | 163 ms | 38.1% |
| Then only 3 passes of expansion | 64 ms | 48.3% |
| Instead cheaper validation in the expansion, larger merge batches, and no pass for a settled ring | 116 ms | 35.3% |
| Chosen: no estimate, and a search from no holes upwards; the cheaper mergers and validation; the first reductions validated together; expansion that stops relative to the loss | 107 ms | 35.7% |

The estimate was the wrong guess: it was off by up to 120 points, and ranked the candidates almost at random. Larger batches and
settled rings failed the tests of lost area. Mitred instead of bevelled corners gained nothing measurable.

No option fits 200 such pastures into 20 s with slack, so the worker also repairs on up to 8 cores. An effort that depends on the
file's size or on the clock was rejected, because the save must reproduce the preview, and a paddock must get the same fence in any file.

On an idle AMD EPYC, that map is now read in 4.2 s on 8 cores and 10.4 s on 2 (medians of three runs).
