"""Reduces a polygon's number of holes by excluding the land between them."""

import numpy as np
import shapely
from shapely import Polygon

from cuesta.geometry.polygons import select_largest_polygon

# Rings that merely touch stay separate, so a link to the outer ring reaches this far past it.
LINK_OVERLAP_M = 1


def merge_holes(polygon: Polygon, merge_count: int) -> Polygon | None:
    """Join about `merge_count` holes to their nearest hole or to the outside, where that costs least area.

    `polygon` is in metres and has a hole. The result lies inside it, and is None if nothing remains.
    """
    holes = np.asarray(shapely.polygons(shapely.get_rings(polygon)[1:]))
    exits = shapely.get_point(shapely.shortest_line(holes, polygon.exterior), 1)
    links = shapely.buffer(exits, LINK_OVERLAP_M, quad_segs=1)
    neighbours = shapely.STRtree(holes).query_nearest(holes, exclusive=True, all_matches=False)
    hole_pairs = holes[np.unique(np.sort(neighbours, axis=0), axis=1).T]
    pairs = shapely.geometrycollections(np.concatenate([np.column_stack([holes, links]), hole_pairs]))
    hulls = np.asarray(shapely.convex_hull(pairs))
    costs = shapely.area(hulls) - shapely.area(pairs)
    cheapest = hulls[np.argsort(costs, kind="stable")[:merge_count]]
    return select_largest_polygon(polygon - shapely.union_all(cheapest))
