"""Conversion of a file's features to named, valid paddocks. One invalid boundary fails the import."""

from collections.abc import Iterable

import shapely

from cuesta.geometry.errors import InputError, prefix_errors, quote_value
from cuesta.geometry.files.boundaries import Boundary, extract_boundaries
from cuesta.geometry.files.features import Feature
from cuesta.geometry.files.limits import MAX_FEATURE_COUNT, MAX_NAME_LENGTH, MAX_PADDOCK_COUNT, check_count
from cuesta.geometry.files.paddocks import ImportedPaddock, PaddockImport, Simplification
from cuesta.geometry.geojson import format_geometry, measure_area_ha
from cuesta.geometry.polygons import build_fence_polygon, measure_polygon_area_ha, snap_polygon, snap_rings
from cuesta.geometry.simplification import simplify_inward
from cuesta.protocol.fence import MAX_CORNERS, Fence


def propose_paddocks(features: Iterable[Feature], default_name: str) -> PaddockImport:
    boundaries: list[tuple[Feature, Boundary]] = []
    skipped = []
    for feature_count, feature in enumerate(features, start=1):
        check_count(feature_count, MAX_FEATURE_COUNT, "features")
        with prefix_errors(feature.source):
            extracted = list(extract_boundaries(feature.geometry, feature.is_boundary_line))
        if not extracted:
            cause = "not a polygon or a closed line" if feature.geometry else "no geometry"
            skipped.append(f"{feature.source}: {cause}")
        boundaries += [(feature, boundary) for boundary in extracted]
        check_count(len(boundaries), MAX_PADDOCK_COUNT, "paddocks")
    if not boundaries:
        detail = f"; features skipped: {len(skipped)}, starting with {skipped[0]}" if skipped else ""
        raise InputError("no_paddocks", f"the file has no polygon, track or closed line{detail}")

    used_names: set[str] = set()
    paddocks = []
    for feature, boundary in boundaries:
        name = _reserve_name(feature.name or default_name, used_names)
        with prefix_errors(feature.source):
            paddocks.append(_propose_paddock(name, feature, boundary))
    return PaddockImport(paddocks, skipped)


def _reserve_name(requested_name: str, used_names: set[str]) -> str:
    """Return a name within the length limit that is not in `used_names`, and add it there."""
    base_name = " ".join(requested_name.split())
    name, number = base_name[:MAX_NAME_LENGTH], 1
    while name.casefold() in used_names:
        number += 1
        suffix = f" ({number})"
        name = base_name[: MAX_NAME_LENGTH - len(suffix)] + suffix
    used_names.add(name.casefold())
    return name


def _propose_paddock(name: str, feature: Feature, boundary: Boundary) -> ImportedPaddock:
    notes = []
    if feature.name and name.split() != feature.name.split():
        notes.append(f"Renamed from {quote_value(feature.name)}, which is repeated or too long.")
    if boundary.gap_m:
        notes.append(f"The line was closed with a straight edge of {boundary.gap_m:,.1f} m.")
    if boundary.has_removed_loops:
        notes.append("Small loops were removed where the line crosses itself.")
    fence, simplification = _fit_fence(boundary)
    geometry = format_geometry(build_fence_polygon(fence))
    return ImportedPaddock(name, feature.source, geometry, measure_area_ha(fence), notes, simplification)


def _fit_fence(boundary: Boundary) -> tuple[Fence, Simplification | None]:
    # Formats differ in winding; the same paddock gives the same fence in each.
    polygon = shapely.orient_polygons(boundary.polygon)
    corner_count = sum(map(len, snap_rings(polygon)))
    if corner_count <= MAX_CORNERS and not boundary.has_removed_loops:
        return snap_polygon(polygon), None
    fence = simplify_inward(polygon)
    lost_area_ha = measure_polygon_area_ha(polygon) - measure_area_ha(fence)
    return fence, Simplification(corner_count, format_geometry(polygon), round(lost_area_ha, 4))
