"""Which parts of a feature are paddock boundaries: its polygons, and lines that enclose an area."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import shapely
from shapely import LineString, Polygon

from cuesta.geometry.coordinates import check_position_count, parse_path, parse_rings
from cuesta.geometry.files.limits import MAX_BOUNDARY_POSITION_COUNT
from cuesta.geometry.geojson import parse_polygons
from cuesta.geometry.polygons import build_polygon
from cuesta.geometry.projection import Coordinates, LocalProjection
from cuesta.geometry.simplification import select_largest_polygon

# A drawn line is a boundary if the gap between its ends is at most this fraction of its length.
MAX_DRAWN_GAP_FRACTION = 0.05
# A route that lists only the corners of a triangle or a long rectangle leaves a gap near half its length.
MAX_RECORDED_GAP_FRACTION = 0.75
# Position noise and walking past the start make small loops. A larger loop is a different shape.
MAX_LOOP_AREA_FRACTION = 0.02


@dataclass(frozen=True, slots=True)
class Boundary:
    polygon: Polygon
    gap_m: float = 0.0  # The length of the edge that was added to close a line.
    has_removed_loops: bool = False


def extract_boundaries(geometry: object, is_boundary_line: bool) -> Iterator[Boundary]:
    """Yield the boundaries in unvalidated GeoJSON. Points, open lines and empty geometries have none."""
    match geometry:
        case None | {"type": "Point" | "MultiPoint"} | {"coordinates": []}:
            return
        case {"type": "GeometryCollection", "geometries": [*parts]}:
            for part in parts:
                yield from extract_boundaries(part, is_boundary_line)
        case {"type": "MultiLineString", "coordinates": [*lines]}:
            for line in lines:
                yield from extract_boundaries({"type": "LineString", "coordinates": line}, is_boundary_line)
        case {"type": "LineString", "coordinates": [*positions]}:
            max_gap_fraction = MAX_RECORDED_GAP_FRACTION if is_boundary_line else MAX_DRAWN_GAP_FRACTION
            if boundary := _close_line(positions, max_gap_fraction):
                yield boundary
        case _:
            yield from map(Boundary, parse_polygons(geometry, MAX_BOUNDARY_POSITION_COUNT))


def _close_line(positions: Sequence[object], max_gap_fraction: float) -> Boundary | None:
    check_position_count(len(positions), MAX_BOUNDARY_POSITION_COUNT)
    path = parse_path(positions)
    if len(path) < 3:
        return None
    metres = LocalProjection(LineString(path)).project_coordinates(path)
    gap_m = float(np.linalg.norm(metres[-1] - metres[0]))
    if gap_m > max_gap_fraction * LineString(metres).length:
        return None
    [ring] = parse_rings([[*positions, positions[0]]], MAX_BOUNDARY_POSITION_COUNT)
    if polygon := _remove_small_loops(ring):
        return Boundary(polygon, gap_m, has_removed_loops=True)
    return Boundary(build_polygon([ring]), gap_m)


def _remove_small_loops(ring: Coordinates) -> Polygon | None:
    """Return the main loop of a ring that crosses itself, if all other loops are negligible."""
    line = shapely.LinearRing(ring)
    if line.is_simple:
        return None
    loops = shapely.polygonize([shapely.union_all([line])])
    main_loop = select_largest_polygon(loops)
    if main_loop and main_loop.area >= (1 - MAX_LOOP_AREA_FRACTION) * loops.area:
        return Polygon(main_loop.exterior)
    return None
