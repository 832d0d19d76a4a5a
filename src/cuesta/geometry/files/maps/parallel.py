"""Simplifies the boundaries of one map on several cores. Only the import worker imports this module."""

import multiprocessing
import os
from collections.abc import Sequence

from shapely import Polygon

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.notes import Note, convert_error
from cuesta.geometry.simplification import simplify_inward
from cuesta.protocol.fence import Fence

MAX_PROCESS_COUNT = 8
MIN_POLYGONS_PER_PROCESS = 8


def simplify_polygons(polygons: Sequence[Polygon]) -> list[Fence | Note]:
    """Return the fence of each polygon, or why it has none. The result does not depend on the cores."""
    core_count = len(os.sched_getaffinity(0))
    process_count = min(MAX_PROCESS_COUNT, core_count, len(polygons) // MIN_POLYGONS_PER_PROCESS)
    if process_count < 2:
        return list(map(_simplify_polygon, polygons))
    # Forked processes inherit the worker's resource limits, and exit when its end closes their task queue.
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        return pool.map(_simplify_polygon, polygons, chunksize=1)


def _simplify_polygon(polygon: Polygon) -> Fence | Note:
    try:
        return simplify_inward(polygon)
    except InputError as error:
        return convert_error(error)
