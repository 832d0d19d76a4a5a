"""Splits a feature into valid points, lines and polygons. A defect affects only the part that has it."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
import shapely
from shapely import LineString, Point, Polygon
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.antimeridian import join_cut_polygons
from cuesta.geometry.coordinates import (
    check_position_count,
    get_ring_name,
    parse_path,
    require_array,
    split_geometry,
)
from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.files.limits import MAX_BOUNDARY_POSITION_COUNT
from cuesta.geometry.files.maps.features import Feature
from cuesta.geometry.files.notes import Note, create_note
from cuesta.geometry.polygons import build_polygon, measure_polygon_area_ha
from cuesta.geometry.projection import Coordinates, LocalProjection
from cuesta.geometry.repair import MAX_LOOP_AREA_FRACTION, fill_ring, list_main_pieces, repair_rings

SINGLE_TYPES = ("Point", "LineString", "Polygon")
# Parts west of this continue beyond 180 degrees, so that a farm on the antimeridian stays together.
MIN_LONGITUDE_DEG = -179
# A drawn line is a boundary if the gap between its ends is at most this fraction of its length.
MAX_DRAWN_GAP_FRACTION = 0.05
# A route that lists only the corners of a triangle or a long rectangle leaves a gap near half its length.
MAX_RECORDED_GAP_FRACTION = 0.75
# A line that encircles less than this has position noise, not an exclusion zone.
MAX_NOISE_LOOP_AREA_HA = 0.0025


@dataclass(slots=True)
class Part:
    feature: Feature
    # The coordinates are in degrees, with continuous longitudes.
    shape: Point | LineString | Polygon | None = None
    error: InputError | None = None
    original: Polygon | None = None  # The invalid polygon of which `shape` is a repair.
    # Only the largest piece of a repair has this: the land of the pieces that are too small to be parts.
    small_pieces: BaseGeometry | None = None
    notes: list[Note] = field(default_factory=list)


def split_feature(feature: Feature) -> list[Part]:
    """Return at least one part. A feature without a geometry has one part without a shape."""
    if feature.error:
        return [Part(feature, error=feature.error)]
    parts = []
    for geometry in _iterate_single_geometries(feature.geometry):
        try:
            parts += _parse_geometry(feature, geometry)
        except InputError as error:
            parts.append(Part(feature, error=error))
    polygons = [part.shape for part in parts if isinstance(part.shape, Polygon) and not part.original]
    if len(polygons) == len(parts) > len(joined := join_cut_polygons(polygons)):
        return [Part(feature, joined[0])]
    for part in parts:
        if part.shape is not None and part.shape.bounds[0] < MIN_LONGITUDE_DEG:
            part.shape = translate(part.shape, xoff=360)
            part.original = part.original and translate(part.original, xoff=360)
            part.small_pieces = part.small_pieces and translate(part.small_pieces, xoff=360)
    return parts or [Part(feature)]


def is_boundary(part: Part) -> bool:
    """Return whether `part` is a polygon, or a line whose ends are close enough to mean one."""
    if not isinstance(part.shape, LineString):
        return isinstance(part.shape, Polygon)
    gap_m, length_m = _measure_gap(part.shape)
    is_recorded = part.feature.is_boundary_line
    return gap_m <= length_m * (MAX_RECORDED_GAP_FRACTION if is_recorded else MAX_DRAWN_GAP_FRACTION)


def enclose_area(part: Part) -> Polygon:
    """Return the polygon of `part`. A line is closed, which adds to the part's notes."""
    if isinstance(part.shape, Polygon):
        return part.shape
    if not isinstance(part.shape, LineString):
        raise InputError("zero_area", "a point has no area")
    path = np.array(part.shape.coords)
    if gap_m := round(_measure_gap(part.shape)[0], 1):
        message = f"the line was closed with a straight edge of {gap_m:,} m"
        part.notes.append(create_note("closed_line", message, gap_m=gap_m))
    try:
        return build_polygon([path])
    except InputError as error:
        area = fill_ring(path)
        pieces = list_main_pieces(area)
        if not pieces or pieces[0].area < (1 - MAX_LOOP_AREA_FRACTION) * area.area:
            raise
        part.original = Polygon(path)
        part.notes.append(create_repair_note(error))
        min_hole_area = MAX_NOISE_LOOP_AREA_HA * area.area / measure_polygon_area_ha(area)
        holes = [ring for ring in pieces[0].interiors if Polygon(ring).area > min_hole_area]
        return Polygon(pieces[0].exterior, holes)


def create_repair_note(error: InputError) -> Note:
    return create_note("repaired", f"repaired: {error}", cause=error.code, **error.parameters)


def _measure_gap(line: LineString) -> tuple[float, float]:
    """Return the distance between the ends of `line`, and its length, in metres."""
    metres = LocalProjection(line).project_geometry(line)
    return Point(metres.coords[0]).distance(Point(metres.coords[-1])), metres.length


def _iterate_single_geometries(geometry: object) -> Iterator[object]:
    match geometry:
        case None | {"coordinates": [] | [[]]}:
            return
        case {"type": "GeometryCollection", "geometries": [*members]}:
            for member in members:
                yield from _iterate_single_geometries(member)
        case {"type": "MultiPoint" | "MultiLineString" | "MultiPolygon" as name, "coordinates": [*members]}:
            for member in members:
                yield from _iterate_single_geometries(
                    {"type": name.removeprefix("Multi"), "coordinates": member}
                )
        case _:
            yield geometry


def _parse_geometry(feature: Feature, geometry: object) -> list[Part]:
    geometry_type, coordinates = split_geometry(geometry, SINGLE_TYPES)
    if geometry_type != "Polygon":
        check_position_count(len(coordinates), MAX_BOUNDARY_POSITION_COUNT)
        path = parse_path([coordinates] if geometry_type == "Point" else coordinates)
        return [Part(feature, Point(path[0]) if len(path) == 1 else LineString(path))]
    rings = _parse_unchecked_rings(coordinates)
    try:
        return [Part(feature, build_polygon(rings))]
    except InputError as error:
        area = repair_rings(rings)
        if not (pieces := list_main_pieces(area)):
            raise
        original = Polygon(rings[0], [ring for ring in rings[1:] if len(ring) > 2])
        parts = [
            Part(feature, piece, original=original, notes=[create_repair_note(error)]) for piece in pieces
        ]
        parts[0].small_pieces = area - shapely.union_all(pieces)
        return parts


def _parse_unchecked_rings(coordinates: Sequence[object]) -> list[Coordinates]:
    """Return open rings that may be degenerate. An unclosed ring counts as closed, as maps draw it."""
    rings: list[Coordinates] = []
    for ring_index, positions in enumerate(coordinates):
        if ring_index and positions == []:
            continue
        with prefix_errors(get_ring_name(ring_index)):
            path = parse_path(require_array(positions, "it"))
        if rings:
            path[:, 0] -= 360 * round((path[0, 0] - rings[0][0, 0]) / 360)
        rings.append(path[:-1] if len(path) > 1 and (path[0] == path[-1]).all() else path)
    check_position_count(sum(map(len, rings)), MAX_BOUNDARY_POSITION_COUNT)
    return rings
