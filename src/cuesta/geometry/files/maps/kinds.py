"""What each part of a file becomes: the user's choice, else its declared kind, else a guess."""

from collections.abc import Sequence

import numpy as np
import shapely
from shapely import LineString, Point, Polygon

from cuesta.geometry.errors import quote_value
from cuesta.geometry.files.limits import MAX_PADDOCK_COUNT, check_count
from cuesta.geometry.files.maps.features import parse_kind
from cuesta.geometry.files.maps.items import KINDS, MapItem, MapOptions
from cuesta.geometry.files.maps.parts import Part, is_boundary
from cuesta.geometry.files.notes import LEFT_OUT, convert_error, create_note

# Polygons that fill more than this fraction of another polygon subdivide it, as paddocks do a farm's outline.
MAX_INNER_AREA_FRACTION = 0.5


def assign_kinds(items: Sequence[MapItem], parts: Sequence[Part], options: MapOptions) -> None:
    guessed_indices = set()
    # Without any known value, a column named `kind` has another meaning, such as the kind of grass.
    declares_kinds = any(parse_kind(part.feature.declared_kind) for part in parts)
    for index, (item, part) in enumerate(zip(items, parts, strict=True)):
        declared_kind = parse_kind(part.feature.declared_kind)
        item.kind = options.kinds.get(item.number, declared_kind or options.default_kind)
        if part.shape is not None:
            has_area = part.shape.convex_hull.area > 0
            item.available_kinds = list(KINDS) if has_area else ["hazard", "water_point"]
        if item.kind is None and item.number in options.kinds:
            item.leave_out("skipped", LEFT_OUT)
        elif part.error:
            item.leave_out("unusable", convert_error(part.error))
        elif part.shape is None:
            item.leave_out("skipped", create_note("no_geometry", "no geometry"))
        elif item.kind is None and declares_kinds and (text := part.feature.declared_kind):
            message = f"the kind {quote_value(text)} is not one of {', '.join(KINDS)}"
            item.leave_out("unusable", create_note("unknown_kind", message, value=text))
        elif item.kind is None:
            _guess_kind(item, part)
            guessed_indices.add(index)
    check_count(sum(item.kind == "paddock" for item in items), MAX_PADDOCK_COUNT, "paddocks")
    for inner_index, outer_index in _find_inner_boundaries(items, parts).items():
        if inner_index in guessed_indices:
            inner, outer = parts[inner_index].feature, parts[outer_index].feature
            _offer_exclusion_zone(
                items[inner_index], items[outer_index], bool(inner.name) and inner is not outer
            )


def _guess_kind(item: MapItem, part: Part) -> None:
    if is_boundary(part):
        item.kind = "paddock"
    elif isinstance(part.shape, LineString):
        item.suggested_kind = "hazard"
        item.leave_out("skipped", create_note("open_line", "an open line, which can be imported as a hazard"))
    elif isinstance(part.shape, Point):
        item.suggested_kind = "water_point"
        item.leave_out("skipped", create_note("point", "a point, which can be imported as a water point"))


def _find_inner_boundaries(items: Sequence[MapItem], parts: Sequence[Part]) -> dict[int, int]:
    """Return the index of the paddock around each paddock that may be a hole in it."""
    polygons = np.array(
        [
            part.shape if item.kind == "paddock" and isinstance(part.shape, Polygon) else Polygon()
            for item, part in zip(items, parts, strict=True)
        ]
    )
    areas = shapely.area(polygons)
    bounds = shapely.bounds(polygons) * (-1, -1, 1, 1)
    shapely.prepare(polygons)
    outer_indices = {}
    # The smallest polygon around another comes last. Comparing bounds first keeps overlapping layers fast.
    for outer in np.argsort(-areas, kind="stable")[: np.count_nonzero(areas)].tolist():
        indices = np.flatnonzero((areas < areas[outer]) & (bounds <= bounds[outer]).all(axis=1))
        indices = indices[shapely.contains(polygons[outer], polygons[indices])]
        is_subdivided = len(indices) > 1 and areas[indices].sum() > MAX_INNER_AREA_FRACTION * areas[outer]
        for inner in indices.tolist():
            if not is_subdivided or parts[inner].feature is parts[outer].feature:
                outer_indices[inner] = outer
    return outer_indices


def _offer_exclusion_zone(inner: MapItem, outer: MapItem, has_own_name: bool) -> None:
    message = f"lies inside {quote_value(outer.name)}, and can be imported as an exclusion zone of it"
    note = create_note("inner_boundary", message, name=outer.name)
    inner.suggested_kind = "exclusion_zone"
    if has_own_name:
        inner.notes.append(note)
    else:
        inner.leave_out("skipped", note)
