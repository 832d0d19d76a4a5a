"""Converts the API's times and shapes."""

import math
from datetime import datetime


def parse_time(text):
    """Return Unix seconds. A null end of a period is infinity."""
    return datetime.fromisoformat(text).timestamp() if text else math.inf


def convert_position(position):
    """Return [longitude, latitude] in 1e-5 degrees."""
    return [round(position["longitude"] * 1e5), round(position["latitude"] * 1e5)]


def convert_geometry(geometry):
    """Return the open rings of a GeoJSON polygon in 1e-5 degrees. No fence has no rings."""
    rings = geometry["coordinates"] if geometry else []
    return [[[round(x * 1e5), round(y * 1e5)] for x, y in ring[:-1]] for ring in rings]
