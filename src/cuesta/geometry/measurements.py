"""Corner angles and corridor widths of a polygon in metres."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely import LinearRing, Polygon

from cuesta.geometry.polygons import extract_rings
from cuesta.geometry.projection import Coordinates

# Two boundary points face each other across a corridor if the path along the boundary is this many
# times their distance. Across a corner of 60 degrees or more, the ratio is at most 2.
MIN_CORRIDOR_DETOUR_RATIO = 3


class Corner(NamedTuple):
    ring_index: int
    corner_index: int
    x: float
    y: float


def compute_cross_products(left: Coordinates, right: Coordinates) -> NDArray[np.float64]:
    return left[:, 0] * right[:, 1] - left[:, 1] * right[:, 0]


def measure_corner_angles(polygon: Polygon) -> Iterator[tuple[Corner, float]]:
    """Yield every corner with its angle in degrees, on the side where the animals are."""
    for ring_index, ring in enumerate(extract_rings(polygon)):
        incoming = ring - np.roll(ring, 1, axis=0)
        outgoing = np.roll(incoming, -1, axis=0)
        turns = np.arctan2(compute_cross_products(incoming, outgoing), np.vecdot(incoming, outgoing))
        is_interior_on_left = LinearRing(ring).is_ccw == (ring_index == 0)
        angles = 180 - np.degrees(turns if is_interior_on_left else -turns)
        for corner_index, angle in enumerate(angles.tolist()):
            yield Corner(ring_index, corner_index, *ring[corner_index]), angle


def find_narrow_corners(polygon: Polygon, min_width_m: float) -> Iterator[tuple[Corner, float]]:
    """Yield each corner that faces an edge less than `min_width_m` away across the interior."""
    rings = extract_rings(polygon)
    starts = np.concatenate(rings)
    edges = np.concatenate([np.roll(ring, -1, axis=0) for ring in rings]) - starts
    ring_indices = np.repeat(np.arange(len(rings)), [len(ring) for ring in rings])
    lengths = np.linalg.norm(edges, axis=1)
    offsets = np.cumsum(lengths) - lengths
    perimeters = np.bincount(ring_indices, lengths)[ring_indices]

    # Each matrix has a row per corner and a column per edge.
    fractions = (np.vecdot(starts[:, None] - starts, edges) / lengths**2).clip(0, 1)
    gaps = starts + fractions[..., None] * edges - starts[:, None]
    widths = np.linalg.norm(gaps, axis=2)
    paths = np.abs(offsets + fractions * lengths - offsets[:, None])
    paths = np.where(ring_indices[:, None] == ring_indices, np.minimum(paths, perimeters - paths), np.inf)
    # The 1 m term excludes a corner's own edges, where both distances are 0 up to rounding.
    is_narrow = (widths < min_width_m) & (paths > MIN_CORRIDOR_DETOUR_RATIO * widths + 1)
    midpoints = (starts[:, None] + gaps / 2)[is_narrow]
    is_narrow[is_narrow] = shapely.contains_xy(polygon, midpoints[:, 0], midpoints[:, 1])

    for index in np.flatnonzero(is_narrow.any(axis=1)).tolist():
        ring_index = int(ring_indices[index])
        corner_index = index - int(np.searchsorted(ring_indices, ring_index))
        yield Corner(ring_index, corner_index, *starts[index]), float(widths[index, is_narrow[index]].min())
