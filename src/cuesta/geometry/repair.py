"""The land that invalid rings enclose under every usual interpretation."""

from collections.abc import Sequence

import shapely
from shapely import LinearRing, Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.polygons import list_polygons
from cuesta.geometry.projection import Coordinates
from cuesta.protocol.fence import MIN_RING_CORNERS

# Position noise and overshot corners make small loops. A larger loop is a separate piece of land.
MAX_LOOP_AREA_FRACTION = 0.02


def fill_ring(ring: Coordinates) -> BaseGeometry:
    """Return the land that `ring` winds around, however often and in whichever direction."""
    if len(ring) < MIN_RING_CORNERS:
        return Polygon()
    return shapely.make_valid(Polygon(ring), method="structure", keep_collapsed=False)


def fill_faces(ring: LinearRing) -> BaseGeometry:
    """Return every face that the edges of `ring` enclose. make_valid can drop a lobe of a tangled ring."""
    return shapely.union_all(list_polygons(shapely.polygonize([shapely.union_all([ring])])))


def repair_rings(rings: Sequence[Coordinates]) -> BaseGeometry:
    """Return the valid area inside the first of `rings` and outside all the others."""
    shell = fill_ring(rings[0])
    holes = [fill_faces(LinearRing(ring)) for ring in rings[1:] if len(ring) >= MIN_RING_CORNERS]
    if shell.is_empty:
        return shell
    # Mapping programs draw land that the outer ring encircles twice as a hole (the even-odd rule).
    even_odd = shapely.union_all(list_polygons(shapely.make_valid(Polygon(rings[0]), method="linework")))
    return shapely.union_all(list_polygons(shell & even_odd)) - shapely.union_all(holes)


def list_main_pieces(area: BaseGeometry) -> list[Polygon]:
    """Return the polygons of `area` that are not small loops, the largest first."""
    pieces = sorted(list_polygons(area), key=lambda piece: -piece.area)
    return [piece for piece in pieces if piece.area > MAX_LOOP_AREA_FRACTION * pieces[0].area]
