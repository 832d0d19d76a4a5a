"""Counts positions in square cells, for a map of where animals were."""

import math
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.polygons import unwrap_grid_longitudes
from cuesta.geometry.projection import MEAN_EARTH_RADIUS_M, wrap_longitude
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE

MAX_CELL_COUNT = 2000
_MIN_CELL_HEIGHT = 18  # 20 m in grid units. Smaller cells would show the GPS error.
_METRES_PER_UNIT = math.radians(MEAN_EARTH_RADIUS_M) / GRID_UNITS_PER_DEGREE
_ROW_COUNT = 2**24  # This exceeds the number of rows between the poles.


class Density(NamedTuple):
    cell_size_m: float
    cell_width_deg: float
    cell_height_deg: float
    cells: list[tuple[float, float, int]]  # Each has its centre's longitude and latitude, and its count.


def count_positions(points: NDArray[np.int64], area: BaseGeometry | None = None) -> Density:
    """Use the smallest cells of which at most MAX_CELL_COUNT have one of `points` in `area`.

    `points` are in grid units, and `area` is in degrees.
    """
    longitudes, latitudes = points.T
    if area is not None:
        longitudes = unwrap_grid_longitudes(longitudes, round(area.bounds[0] * GRID_UNITS_PER_DEGREE))
        degrees = longitudes / GRID_UNITS_PER_DEGREE, latitudes / GRID_UNITS_PER_DEGREE
        is_inside = shapely.intersects_xy(area, *degrees)
        longitudes, latitudes = longitudes[is_inside], latitudes[is_inside]
    latitude = float(np.median(latitudes)) / GRID_UNITS_PER_DEGREE if len(latitudes) else 0
    height = _MIN_CELL_HEIGHT
    width = round(height / max(math.cos(math.radians(round(latitude))), 0.01))
    if len(longitudes):
        longitudes = unwrap_grid_longitudes(longitudes, longitudes[0])
    columns, rows = longitudes // width, latitudes // height + _ROW_COUNT // 2
    keys, counts = np.unique(columns * _ROW_COUNT + rows, return_counts=True)
    columns, rows = keys // _ROW_COUNT, keys % _ROW_COUNT - _ROW_COUNT // 2
    while len(counts) > MAX_CELL_COUNT:
        width, height = 2 * width, 2 * height
        cells, indexes = np.unique([columns // 2, rows // 2], axis=1, return_inverse=True)
        (columns, rows), counts = cells, np.bincount(indexes.ravel(), counts).astype(int)
    width_deg, height_deg = width / GRID_UNITS_PER_DEGREE, height / GRID_UNITS_PER_DEGREE
    centres = wrap_longitude((columns + 0.5) * width_deg).round(6), ((rows + 0.5) * height_deg).round(6)
    result = list(zip(*(array.tolist() for array in (*centres, counts)), strict=True))
    return Density(round(height * _METRES_PER_UNIT), width_deg, height_deg, result)
