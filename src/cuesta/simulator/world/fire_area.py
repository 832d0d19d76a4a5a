"""Draws the area of a release across ranches, so that its herds do not depend on where animals stand."""

from collections.abc import Sequence

import shapely

from cuesta.protocol.fence import Point, Ring

FOOTPRINT_MARGIN_UNITS = 200  # About 200 m. An animal strays less than this from its herd and its fences.


def draw_fire_area(footprints: Sequence[Sequence[Point]], fraction: float) -> tuple[Ring, set[int]]:
    """Return an area that covers about the western `fraction` of the land, and the indexes of its herds.

    A herd's footprint has the points that it can reach. The area contains or avoids each footprint whole.
    """
    boxes = [
        shapely.MultiPoint(points).envelope.buffer(FOOTPRINT_MARGIN_UNITS, join_style="mitre").envelope
        for points in footprints
    ]
    tree = shapely.STRtree(boxes)
    west, south, east, north = shapely.total_bounds(boxes)
    area = shapely.box(west, south, round(west + fraction * (east - west)), north)
    indexes: set[int] = set()
    while new_indexes := set(tree.query(area.buffer(1), "intersects").tolist()) - indexes:
        indexes |= new_indexes
        united = shapely.union_all([area, *(boxes[index].buffer(1).envelope for index in new_indexes)])
        area = shapely.Polygon(shapely.get_exterior_ring(united.buffer(1, join_style="mitre")))
    return tuple(
        (round(x), round(y)) for x, y in shapely.get_coordinates(area.simplify(0))[:-1].tolist()
    ), indexes
