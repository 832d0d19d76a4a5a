"""Maps in which many boundaries need simplification."""

import random

from cuesta.geometry.files import sandbox
from cuesta.geometry.files.maps.items import MapOptions, import_map
from cuesta.geometry.files.maps.worker import read_map
from tests.support.paddock_files import make_geojson, read_shared_input
from tests.support.shapes import make_polygon, make_star


def test_proposals_of_a_large_map_equal_those_of_single_paddocks():
    generator = random.Random(1)
    rings = [make_star(generator, 50, 100, 0.05, (300 * index, 0)) for index in range(20)]
    geometries = {f"Paddock {index}": make_polygon(ring) for index, ring in enumerate(rings)}
    options = MapOptions("farm.json")
    expected = [read_map(make_geojson({"": each}), options).items[0].geometry for each in geometries.values()]
    assert [item.geometry for item in import_map(make_geojson(geometries), options).items] == expected


def test_map_of_pastures_with_holes_is_repaired_within_the_memory_limit(monkeypatch):
    """The duration depends on the machine, so only benchmarks/imports.py measures it."""
    monkeypatch.setattr(sandbox, "WORKER_TIMEOUT_S", 86_400)
    items = import_map(read_shared_input("pastures-with-holes.zip"), MapOptions("a.zip")).items
    assert [item.status for item in items] == ["repaired"] * 200
