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
