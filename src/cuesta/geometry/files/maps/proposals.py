"""The geometry to save for each item: the file's own where it is valid, otherwise a proposal."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.maps.items import MapItem, Simplification
from cuesta.geometry.files.maps.parallel import simplify_polygons
from cuesta.geometry.files.maps.parts import Part, create_repair_note, enclose_area
from cuesta.geometry.files.notes import Note, convert_error, create_note
from cuesta.geometry.geojson import MAX_INPUT_POSITION_COUNT, format_geometry, measure_area_ha
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.geometry.polygons import (
    build_fence_polygon,
    check_extent,
    measure_polygon_area_ha,
    select_largest_polygon,
    snap_polygon,
    snap_rings,
)
from cuesta.geometry.projection import LocalProjection
from cuesta.geometry.repair import fill_faces
from cuesta.geometry.simplification import thin_geometry
from cuesta.protocol.fence import MAX_CORNERS, Fence

LARGE_LOSS_FRACTION = 0.05
OUTLINE_MARGIN_DEG = 1e-6  # At most 11 cm.
SLIVER_CODES = ("zero_area", "cannot_simplify")


class _Repair(NamedTuple):
    """A paddock whose own corners make no fence."""

    item: MapItem
    part: Part
    area: BaseGeometry
    polygon: Polygon  # The largest part of `area`.


class _Zone(NamedTuple):
    item: MapItem
    area: BaseGeometry
    is_repaired: bool


def propose_geometries(items: Sequence[MapItem], parts: Sequence[Part]) -> None:
    """Complete `items`, whose kinds are assigned. An item that cannot be saved becomes unusable."""
    pairs = list(zip(items, parts, strict=True))
    zones: list[_Zone] = []
    for item, part in pairs:
        if item.kind == "exclusion_zone":
            with _capture_errors(item):
                zones.append(_build_zone(item, part))
    repairs = []
    for item, part in pairs:
        with _capture_errors(item):
            if item.kind == "paddock":
                if repair := _propose_paddock(item, part, zones):
                    repairs.append(repair)
            elif item.kind in ("hazard", "water_point") and part.shape is not None:
                _propose_landmark(item, part, part.shape)
            elif item.kind == "boundary":
                _propose_landmark(item, part, enclose_area(part))
    _complete_repairs(repairs)
    for item, part in pairs:
        item.notes += part.notes
        if item.geometry is None and part.shape is not None:
            item.geometry = format_geometry(part.shape)
    for zone, _, _ in zones:
        if zone.status != "merged":
            note = create_note("zone_outside_paddocks", "the exclusion zone overlaps no paddock of this file")
            zone.leave_out("unusable", note)
    _skip_slivers(pairs)


@contextmanager
def _capture_errors(item: MapItem) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        item.leave_out("unusable", convert_error(error))


def _build_zone(item: MapItem, part: Part) -> _Zone:
    """An invalid zone excludes all land that any reading of its outline encloses."""
    polygon = enclose_area(part)
    if part.original is None:
        return _Zone(item, polygon, False)
    return _Zone(item, polygon | fill_faces(part.original.exterior), True)


def _propose_paddock(item: MapItem, part: Part, zones: Sequence[_Zone]) -> _Repair | None:
    area: BaseGeometry = enclose_area(part)
    zones = [zone for zone in zones if area.intersects(zone.area) and not area.touches(zone.area)]
    for zone in zones:
        area -= zone.area
        zone.item.status = "merged"
        message = f"an exclusion zone of {quote_value(item.name)}"
        zone.item.notes.append(create_note("exclusion_zone", message, name=item.name))
    largest = select_largest_polygon(area)
    if largest is None:
        raise InputError("zero_area", "its exclusion zones cover all of it")
    # Formats differ in winding; the same paddock gives the same fence in each.
    polygon = shapely.orient_polygons(largest)
    check_extent(polygon)
    fence = _snap_unchanged(item, polygon)
    if (
        fence is None
        or part.original
        or any(zone.is_repaired for zone in zones)
        or not isinstance(area, Polygon)
    ):
        return _Repair(item, part, area, polygon)
    _set_fence(item, fence)
    return None


def _complete_repairs(repairs: Sequence[_Repair]) -> None:
    for repair, result in zip(
        repairs, simplify_polygons([repair.polygon for repair in repairs]), strict=True
    ):
        if isinstance(result, Note):
            repair.item.leave_out("unusable", result)
        else:
            _complete_repair(repair, result)


def _complete_repair(repair: _Repair, fence: Fence) -> None:
    item, part, area, polygon = repair
    if part.small_pieces:
        area |= part.small_pieces
    area_ha = measure_polygon_area_ha(area)
    lost_fraction = max(0.0, 1 - build_fence_polygon(fence).area / area.area)
    original = part.original or (part.shape if isinstance(part.shape, Polygon) else polygon)
    _mark_repaired(item, original, sum(map(len, snap_rings(original))), round(lost_fraction * area_ha, 4))
    if lost_fraction > LARGE_LOSS_FRACTION:
        message = f"the proposal loses {lost_fraction:.1%} of the area; consider dividing the paddock"
        item.notes.insert(0, create_note("large_loss", message, fraction=round(lost_fraction, 4)))
    _set_fence(item, fence)


def _set_fence(item: MapItem, fence: Fence) -> None:
    item.geometry, item.area_ha = format_geometry(build_fence_polygon(fence)), measure_area_ha(fence)


def _snap_unchanged(item: MapItem, polygon: Polygon) -> Fence | None:
    """Return the fence with the corners of `polygon`, or add a note that says why there is none."""
    try:
        return snap_polygon(polygon)
    except InputError as error:
        if error.code == "too_many_corners":
            count = sum(map(len, snap_rings(polygon)))
            message = f"reduced from {count:,} corners to the {MAX_CORNERS} that a collar holds"
            item.notes.append(create_note("reduced_corners", message, count=count))
        else:
            item.notes.append(create_repair_note(error))
        return None


def _propose_landmark(item: MapItem, part: Part, shape: BaseGeometry) -> None:
    if part.original and part.small_pieces is not None:
        # A loop or spike that is too small to graze can be a stretch of road.
        outline = part.original.exterior.buffer(OUTLINE_MARGIN_DEG, join_style="bevel")
        shape = select_largest_polygon(shape | part.small_pieces | outline) or shape
    position_count = int(shapely.get_num_coordinates(shape))
    thinned = shape
    if position_count > MAX_INPUT_POSITION_COUNT:
        projection = LocalProjection(shape)
        metres, deviation_m = thin_geometry(projection.project_geometry(shape), MAX_INPUT_POSITION_COUNT)
        thinned = projection.unproject_geometry(metres)
        message = f"thinned from {position_count:,} positions, which moves it by up to {deviation_m:.1f} m"
        item.notes.append(create_note("thinned", message, deviation_m=round(deviation_m, 1)))
    item.geometry = parse_landmark_geometry(format_geometry(thinned))
    if part.original or thinned is not shape:
        _mark_repaired(item, part.original or shape, position_count, 0.0)


def _mark_repaired(item: MapItem, original: BaseGeometry, corner_count: int, lost_area_ha: float) -> None:
    item.status = "repaired"
    item.simplification = Simplification(corner_count, format_geometry(original), lost_area_ha)


def _skip_slivers(pairs: Sequence[tuple[MapItem, Part]]) -> None:
    """A sliver beside a usable part of the same feature is a digitising artefact, not a lost paddock."""
    usable_feature_ids = {id(part.feature) for item, part in pairs if item.kind}
    for item, part in pairs:
        is_sliver = item.status == "unusable" and item.notes[0].code in SLIVER_CODES
        if is_sliver and id(part.feature) in usable_feature_ids:
            item.notes.clear()
            item.leave_out("skipped", create_note("sliver", "a part that is too narrow for a fence"))
