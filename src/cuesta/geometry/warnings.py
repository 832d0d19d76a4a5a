"""Reasons to look again at the drawing of a valid fence. Each code appears at most once."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, TypeAlias

import numpy as np
import shapely
from shapely import Point, Polygon

from cuesta.geometry.coordinates import get_ring_name
from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.measurements import Corner, find_narrow_corners, measure_corner_angles
from cuesta.geometry.polygons import build_fence_polygon
from cuesta.geometry.projection import LocalProjection, Position, measure_distances_m
from cuesta.protocol.fence import Fence

WarningCode: TypeAlias = Literal["far_from_herd", "no_water", "acute_corner", "narrow_corridor"]

# In a sharp corner or a narrow corridor, an animal that turns away from one boundary meets the next.
# The angle is below 90 degrees so that roughly rectangular paddocks pass.
MIN_CORNER_ANGLE_DEG = 60
MIN_CORRIDOR_WIDTH_M = 25
# This distance is beyond a morning's walk, and far below the displacement that swapped axes usually cause.
MAX_HERD_DISTANCE_M = 10_000
MAX_LISTED_ITEM_COUNT = 5


@dataclass(frozen=True, slots=True)
class FenceWarning:
    code: WarningCode
    message: str
    locations: list[Position] = field(default_factory=list)
    parameters: dict[str, object] = field(default_factory=dict)


def find_warnings(
    fence: Fence,
    positions: Mapping[str, Position],
    water_points: Sequence[Landmark],
) -> list[FenceWarning]:
    """Return the warnings for `fence`, most serious first.

    `positions` has the latest positions of a sample of the targeted collars, by DevEUI.
    """
    if not fence.rings:
        return []
    degrees = build_fence_polygon(fence)
    projection = LocalProjection(degrees)
    polygon = projection.project_geometry(degrees)
    shapely.prepare(polygon)
    warnings = [
        _check_herd_distance(polygon, projection, positions),
        _check_water(polygon, projection, water_points),
        _check_corners(polygon, projection),
        _check_corridors(polygon, projection),
    ]
    return [warning for warning in warnings if warning is not None]


def _check_herd_distance(
    polygon: Polygon, projection: LocalProjection, positions: Mapping[str, Position]
) -> FenceWarning | None:
    if not positions:
        return None
    degrees = np.array(list(positions.values()))
    # The median ignores stray animals and collars in storage.
    metres = projection.project_coordinates(degrees)
    # These distances give a cheap upper bound.
    corner_distances_m = np.linalg.norm(metres - polygon.exterior.coords[0], axis=1)
    if (
        np.median(corner_distances_m) <= MAX_HERD_DISTANCE_M
        or np.median(shapely.distance(polygon, shapely.points(metres))) <= MAX_HERD_DISTANCE_M
    ):
        return None
    distance_km = np.median(measure_distances_m(projection.origin, degrees)) / 1000
    return FenceWarning(
        "far_from_herd",
        f"The centre of the fence is {distance_km:,.0f} km from where the animals were last seen. "
        "Check that longitude and latitude are not swapped.",
        parameters={"distance_km": round(float(distance_km))},
    )


def _check_water(
    polygon: Polygon, projection: LocalProjection, water_points: Sequence[Landmark]
) -> FenceWarning | None:
    shapes = [point.build_shape() for point in water_points]
    # A ranch that has recorded no water points would otherwise get this warning on every edit.
    if not shapes or any(polygon.intersects(projection.project_geometry(shape)) for shape in shapes):
        return None
    return FenceWarning("no_water", "None of the ranch's water points is inside this fence.")


def _check_corners(polygon: Polygon, projection: LocalProjection) -> FenceWarning | None:
    angles = {
        corner: angle for corner, angle in measure_corner_angles(polygon) if angle < MIN_CORNER_ANGLE_DEG
    }
    if not angles:
        return None
    return FenceWarning(
        "acute_corner",
        f"An animal can be trapped in a corner sharper than {MIN_CORNER_ANGLE_DEG:g}°: "
        f"{_describe_corners(angles, '°')}.",
        _locate_corners(angles, projection),
    )


def _check_corridors(polygon: Polygon, projection: LocalProjection) -> FenceWarning | None:
    if polygon.buffer(-MIN_CORRIDOR_WIDTH_M / 2).is_empty:
        location = projection.unproject_point(polygon.representative_point())
        return FenceWarning(
            "narrow_corridor", f"The whole fence is narrower than {MIN_CORRIDOR_WIDTH_M:g} m.", [location]
        )
    widths = dict(find_narrow_corners(polygon, MIN_CORRIDOR_WIDTH_M))
    if not widths:
        return None
    return FenceWarning(
        "narrow_corridor",
        f"A corridor is narrower than {MIN_CORRIDOR_WIDTH_M:g} m at {_describe_corners(widths, ' m')}.",
        _locate_corners(widths, projection),
    )


def _locate_corners(values: Mapping[Corner, float], projection: LocalProjection) -> list[Position]:
    return [projection.unproject_point(Point(corner.x, corner.y)) for corner in values]


def _describe_corners(values: Mapping[Corner, float], unit: str) -> str:
    descriptions = []
    for corner, value in values.items():
        ring = f" of {get_ring_name(corner.ring_index)}" if corner.ring_index else ""
        descriptions.append(f"corner {corner.corner_index + 1}{ring} ({int(value)}{unit})")
    return join_items(descriptions)


def join_items(items: Sequence[str]) -> str:
    omitted_count = len(items) - MAX_LISTED_ITEM_COUNT
    return ", ".join(items[:MAX_LISTED_ITEM_COUNT]) + (
        f" and {omitted_count} more" if omitted_count > 0 else ""
    )
