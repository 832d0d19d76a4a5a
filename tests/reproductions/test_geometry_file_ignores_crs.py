"""P6: each collar gets the fence that the operation means. IMP2: a conversion that can be over 1 m off is
stated.

Steps: a GeoJSON file declares ED50 (EPSG:4230) in its `crs` member, as QGIS and ogr2ogr write it. `cuesta
paddocks import` converts it. The same file is given to `cuesta move --geometry`, `cuesta paddocks save`
and `cuesta hazards save`.
Expected: the same boundary as the import's, or a refusal, or a warning.
Bug: exit status 0 with no warning, and a boundary about 175 m away.
Control: the file declares WGS 84.
"""

import json
import math

from tests.reproductions.support.commands import run_command, write_file
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

CRS_NAME = "urn:ogc:def:crs:OGC:1.3:CRS84" if IS_CONTROL else "urn:ogc:def:crs:EPSG::4230"


def measure_offset_m(first_geometry, second_geometry):
    first, second = (min(geometry["coordinates"][0]) for geometry in (first_geometry, second_geometry))
    return 111_195 * math.hypot(
        (first[0] - second[0]) * math.cos(math.radians(first[1])), first[1] - second[1]
    )


def find_violations(cluster):
    ranch = Ranch(cluster)
    path = write_file(
        ranch,
        "field.geojson",
        {
            "type": "FeatureCollection",
            "crs": {"type": "name", "properties": {"name": CRS_NAME}},
            "features": [{"type": "Feature", "properties": {"name": "Field"}, "geometry": build_paddock(0)}],
        },
    )
    expected = json.loads(run_command(ranch, "paddocks", "import", path, "--dry-run", "--json").stdout)[
        "features"
    ][0]["geometry"]
    for arguments in (
        ["move", "cows", "--geometry", path],
        ["paddocks", "save", "Field", path],
        ["hazards", "save", "Bog", path],
    ):
        result = run_command(ranch, *arguments, "--json")
        if result.returncode == 2:
            continue
        output = json.loads(result.stdout)
        is_warned = any(
            word in result.stderr + json.dumps(output["warnings"])
            for word in ("ED50", "4230", "crs", "CRS", "WGS")
        )
        if (offset_m := measure_offset_m(expected, output["geometry"])) > 3 and not is_warned:
            yield (
                f"{' '.join(arguments[:2])}: the saved boundary is {offset_m:.0f} m from the imported "
                "one, with no warning of that"
            )


def test_geometry_file_ignores_crs(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
