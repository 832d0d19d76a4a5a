"""An imported item is matched with the saved feature that it came from."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cuesta.geometry.files.export import export_geojson, export_kml
from cuesta.geometry.files.maps.items import MapOptions
from cuesta.geometry.files.maps.matching import match_items
from cuesta.geometry.files.maps.worker import read_map
from cuesta.geometry.geojson import format_fence, parse_fence
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.storage.ranches.features import FeatureRecord
from tests.support.shapes import ORIGIN, make_fence, make_polygon, make_rectangle, make_star

KINDS = ["paddock", "hazard", "water_point"]
EXPORTERS = {"a.geojson": export_geojson, "a.kml": export_kml}
NAMES = st.sampled_from(
    ["A", "a", "A (2)", " A  b ", " ", "x" * 200, "x" * 199 + "y", "n\u0303", '</name>"&]]>']
) | st.text(st.characters(exclude_categories=["Cc", "Cs"]), min_size=1, max_size=200)


@st.composite
def draw_feature(draw):
    kind = draw(st.sampled_from(KINDS))
    generator = random.Random(draw(st.integers(0, 3)))
    radius_m = draw(st.sampled_from([100, 400, 5000]))
    rings = [make_star(generator, draw(st.integers(5, 28)), radius_m)[:: draw(st.sampled_from([1, -1]))]]
    rings += draw(st.sampled_from([[], [make_rectangle(-10, -10, 10, 10)]]))
    geometry = make_polygon(*rings, origin=draw(st.sampled_from([ORIGIN, (180, -16), (0, 0), (-58, -35)])))
    if kind == "paddock":
        return kind, draw(NAMES), format_fence(parse_fence(geometry))
    ring = geometry["coordinates"][0]
    others = [("Point", ring[0]), ("LineString", ring), ("LineString", ring[:3])]
    geometries = [geometry, *({"type": name, "coordinates": value} for name, value in others)]
    return kind, draw(NAMES), parse_landmark_geometry(draw(st.sampled_from(geometries)))


def import_export(exported, saved, filename="a.geojson"):
    items = read_map(EXPORTERS[filename](exported), MapOptions(filename)).items
    for kind in KINDS:
        match_items(
            [item for item in items if item.kind == kind], [each for each in saved if each.kind == kind]
        )
    return items


def make_paddock(index, name, height_m=100):
    fence = make_fence(make_rectangle(200 * index, 0, 200 * index + 100, height_m))
    return FeatureRecord(str(index), "paddock", name, format_fence(fence), None)


@pytest.mark.parametrize("filename", EXPORTERS)
@settings(derandomize=True, deadline=None, max_examples=100)
@given(st.lists(draw_feature(), min_size=1, max_size=8))
def test_importing_an_export_changes_nothing(filename, features):
    saved = [FeatureRecord(str(index), *values, None) for index, values in enumerate(features)]
    items = sorted(import_export(saved, saved, filename), key=lambda item: item.id or "")
    assert [item.status for item in items] == ["unchanged"] * len(saved)
    assert [FeatureRecord(item.id, item.kind, item.name, item.geometry, None) for item in items] == saved


def test_reshaped_paddocks_with_equal_names_are_not_swapped():
    saved = [make_paddock(0, "Flat"), make_paddock(1, "Flat (2)")]
    items = import_export([make_paddock(index, "Flat", 120) for index in (2, 1, 0)], saved)
    expected = [(None, "Flat (3)", "new"), ("1", "Flat (2)", "changed"), ("0", "Flat", "changed")]
    assert [(item.id, item.name, item.status) for item in items] == expected
