"""Times fence validation, warnings, transit fences and file imports on small and large inputs.

Run from the repository root: python -m benchmarks.geometry
"""

import json
import random
import statistics
import timeit
from functools import partial

from cuesta.geometry.files.collars.items import CollarOptions, import_collar_list
from cuesta.geometry.files.maps.items import MapOptions, import_map
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.transit import build_transit_fence
from cuesta.geometry.warnings import find_warnings
from tests.support.paddock_files import make_gpx, make_kml, make_placemark
from tests.support.shapes import convert_offset, make_fence, make_polygon, make_star, make_track

RUN_COUNT = 3


def make_farm_kml(generator, paddock_count, corner_count):
    rings = (
        make_polygon(make_star(generator, corner_count, 500, 0.02, (index % 50 * 1100, index // 50 * 1100)))[
            "coordinates"
        ][0]
        for index in range(paddock_count)
    )
    return make_kml(*(make_placemark(f"Paddock {index}", ring) for index, ring in enumerate(rings)))


def list_cases(generator):
    geometry = make_polygon(make_star(generator, 32, 500))
    fence = parse_fence(geometry)
    positions = {
        str(index): convert_offset(generator.gauss(0, 300), generator.gauss(0, 300)) for index in range(1000)
    }
    hazards = [
        json.dumps(make_polygon(make_star(generator, 200, 50, centre=(200 * index, 0))))
        for index in range(100)
    ]
    names = [str(index) for index in range(len(hazards))]
    yield "validate 32 corners", partial(parse_fence, geometry)
    yield "warnings, 1,000 collars", partial(find_warnings, fence, positions, [])
    yield (
        "load and search 100 hazards of 200 corners",
        lambda: HazardIndex(names, hazards).find_near_fence(fence),
    )
    destination = make_fence(make_star(generator, 32, 500, centre=(1500, 0)))
    yield "transit fence", partial(build_transit_fence, fence, destination)
    for paddock_count, corner_count in [(1, 8), (2000, 32), (100, 500)]:
        content = make_farm_kml(generator, paddock_count, corner_count)
        yield (
            f"KML, {paddock_count:,} x {corner_count} corners",
            partial(import_map, content, MapOptions("farm.kml")),
        )
    track = make_track(generator, make_star(generator, 7, 8000), step_m=1, noise_m=1)
    yield (
        f"GPX, {len(track):,} noisy points",
        partial(import_map, make_gpx("Walk", track), MapOptions("walk.gpx")),
    )
    rows = "".join(f"{index:016X},herd-{index % 500},{index}\n" for index in range(60_000))
    yield (
        "CSV, 60,000 collars",
        partial(import_collar_list, f"dev_eui,herd,tag\n{rows}".encode(), CollarOptions()),
    )


if __name__ == "__main__":
    for name, run_case in list_cases(random.Random(1)):
        times_s = timeit.repeat(run_case, number=1, repeat=RUN_COUNT)
        print(
            f"{name}: median {1000 * statistics.median(times_s):.1f} ms, maximum {1000 * max(times_s):.1f} ms"
        )
