"""GeoJSON test shapes, described in metres east and north of an origin."""

import math

from cuesta.geometry.geojson import parse_fence

ORIGIN = (172.6, -43.5)
METRES_PER_DEGREE = 111_200


def convert_offset(east_m, north_m, origin=ORIGIN):
    longitude = origin[0] + east_m / METRES_PER_DEGREE / math.cos(math.radians(origin[1]))
    return [(longitude + 180) % 360 - 180, origin[1] + north_m / METRES_PER_DEGREE]


def close_rings(*rings):
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]] for ring in rings]}


def make_polygon(*rings, origin=ORIGIN):
    return close_rings(*([convert_offset(*offset, origin) for offset in ring] for ring in rings))


def make_fence(*rings, origin=ORIGIN):
    return parse_fence(make_polygon(*rings, origin=origin))


def make_rectangle(west, south, east, north):
    return [(west, south), (east, south), (east, north), (west, north)]


def make_star(generator, corner_count, radius_m, variation=0.3, centre=(0, 0)):
    """Return a simple ring whose corners have independent radii within `variation` of `radius_m`."""
    corners = []
    for index in range(corner_count):
        angle = math.tau * (index + generator.uniform(0, 0.4)) / corner_count
        distance_m = radius_m * generator.uniform(1 - variation, 1 + variation)
        corners.append((centre[0] + distance_m * math.cos(angle), centre[1] + distance_m * math.sin(angle)))
    return corners


def make_track(generator, corners, step_m, noise_m):
    """Return the noisy positions that a receiver records on a walk around `corners`."""
    track = []
    for start, end in zip(corners, corners[1:] + corners[:1], strict=True):
        step_count = round(math.dist(start, end) / step_m)
        for step in range(step_count):
            exact = (a + (b - a) * step / step_count for a, b in zip(start, end, strict=True))
            track.append(convert_offset(*(value + generator.gauss(0, noise_m) for value in exact)))
    return track
