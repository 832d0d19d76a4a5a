"""What the features of imperfect maps become."""

import json

import pytest
import shapely
from hypothesis import given, settings
from hypothesis import strategies as st
from shapely import Point, Polygon
from shapely.geometry import shape

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.maps.items import MapOptions
from cuesta.geometry.files.maps.worker import read_map
from cuesta.geometry.geojson import parse_fence
from tests.support.paddock_files import make_geojson, make_shapefile, make_zip, read_input
from tests.support.shapes import convert_offset, make_polygon, make_rectangle


def read_items(filename, **options):
    return read_map(read_input(filename), MapOptions(filename, **options)).items


def read_geometries(*geometries, **options):
    return read_map(make_geojson(dict(enumerate(geometries))), MapOptions("a.json", **options)).items


def assert_opens_no_excluded_land(item, source):
    shell, *holes = (shapely.make_valid(Polygon(ring + 2 * ring[:1])) for ring in source["coordinates"])
    proposal = shape(item.geometry)
    parse_fence(item.geometry)
    assert (proposal - shell).area + sum((proposal & hole).area for hole in holes) < 1e-9 * proposal.area


@pytest.mark.parametrize(
    "filename",
    [
        "overlay-box.kml",
        "inner-boundary.kml",
        "one-point-line.kml",
        "linear-ring.kml",
        "prefix-xsi.kml",
        "zipped-json.zip",
        "farm.gpkg",
    ],
)
def test_north_is_the_only_paddock(filename):
    [north] = [item for item in read_items(filename) if item.kind]
    assert (north.name, north.kind, north.status, round(north.area_ha, 2)) == (
        "North",
        "paddock",
        "new",
        5.67,
    )


def test_every_ring_of_an_inner_boundary_element_is_an_exclusion_zone():
    [north] = read_items("two-inner-rings.kml")
    holes = [hole.bounds for hole in shape(north.geometry).interiors]
    assert holes == [(-3.999, 40.001, -3.997, 40.003), (-3.995, 40.005, -3.993, 40.007)]


def test_polygon_inside_a_paddock_is_offered_as_its_exclusion_zone():
    _, inner, _ = read_items("inner-boundary.kml")
    assert (inner.suggested_kind, inner.notes[0].parameters) == ("exclusion_zone", {"name": "North"})
    north, zone, _ = read_items("inner-boundary.kml", kinds={inner.number: "exclusion_zone"})
    assert (north.status, zone.status) == ("new", "merged")
    assert Polygon(north.geometry["coordinates"][1]).equals(shape(inner.geometry))


def test_inner_boundary_is_found_across_the_antimeridian():
    rings = [make_rectangle(-300, 0, 300, 300), make_rectangle(50, 50, 90, 90)]
    _, pond = read_geometries(*(make_polygon(ring, origin=(180, -16)) for ring in rings))
    assert pond.suggested_kind == "exclusion_zone"


def test_exclusion_zone_outside_every_paddock_is_unusable():
    squares = (make_polygon(make_rectangle(west, 0, west + 100, 100)) for west in (0, 200))
    assert [item.status for item in read_geometries(*squares, kinds={2: "exclusion_zone"})] == [
        "new",
        "unusable",
    ]


def test_declared_encoding_is_used():
    assert [item.name for item in read_items("declared-encoding.kml")] == ["Cañada"]


def test_name_column_is_recognised_in_spanish_or_chosen():
    assert [item.name for item in read_items("name-spanish.geojson")] == ["La Vega", "El Alto"]
    content = read_input("name-spanish.geojson").replace(b"nombre", b"paraje")
    assert [(each.name, each.field) for each in read_map(content, MapOptions("a.json")).columns] == [
        ("paraje", "name")
    ]
    assert read_map(content, MapOptions("a.json", {"name": "Paraje"})).items[0].name == "La Vega"
    with pytest.raises(InputError, match="'sitio'; the columns are 'paraje'"):
        read_map(content, MapOptions("a.json", {"name": "sitio"}))


@pytest.mark.parametrize(
    "filename", ["snap-spike.geojson", "loop-corner.geojson", "sliver-hole.kml", "holes-nine.geojson"]
)
def test_defect_gets_a_proposal_and_leaves_other_paddocks_unchanged(filename):
    north, other = read_items(filename)
    assert (north.name, north.simplification, round(north.area_ha, 2)) == ("North", None, 5.67)
    assert other.status == "repaired"
    assert other.simplification.lost_area_ha < 0.01 * other.area_ha
    assert_opens_no_excluded_land(other, other.simplification.original_geometry)


OFFSETS = st.tuples(st.integers(0, 400), st.integers(0, 400))


@settings(derandomize=True, deadline=None, max_examples=80)
@given(st.lists(st.lists(OFFSETS, min_size=1, max_size=9), min_size=1, max_size=4))
def test_arbitrary_rings_get_safe_proposals_or_a_cause(rings):
    source = make_polygon(*rings)
    for item in read_geometries(source):
        assert item.status == "new" or item.notes
        if item.status == "repaired":
            assert_opens_no_excluded_land(item, source)


@pytest.mark.parametrize("direction", [1, -1])
def test_hole_drawn_as_part_of_the_outer_ring_stays_excluded(direction):
    pond = [*make_rectangle(100, 100, 200, 200), (100, 100)][::direction]
    [paddock] = read_geometries(make_polygon([*make_rectangle(0, 0, 500, 500), (0, 0), *pond]))
    assert paddock.area_ha == pytest.approx(24, rel=0.02)
    assert not shape(paddock.geometry).intersects(Point(convert_offset(150, 150)))


def test_large_loss_is_the_first_note():
    teeth = [(x + dx, y) for x in range(0, 2000, 100) for dx, y in [(0, 50), (0, 400), (50, 400), (50, 50)]]
    [comb] = read_geometries(make_polygon([*teeth, (2000, 0), (0, 0)]))
    lost_ha = comb.simplification.lost_area_ha
    assert comb.notes[0].code == "large_loss"
    assert comb.notes[0].parameters["fraction"] == pytest.approx(lost_ha / (comb.area_ha + lost_ha), abs=1e-3)


def test_each_part_of_a_multipolygon_is_an_item():
    rings = [
        make_rectangle(0, 0, 90, 90),
        make_rectangle(100, 0, 190, 90),
        make_rectangle(200, 0, 200.01, 90),
    ]
    geometry = {"type": "MultiPolygon", "coordinates": [make_polygon(ring)["coordinates"] for ring in rings]}
    items = read_map(json.dumps(geometry).encode(), MapOptions(r"C:\maps\Flats.geojson")).items
    assert [(item.name, item.status) for item in items] == [
        ("Flats", "new"),
        ("Flats", "new"),
        ("Flats", "skipped"),
    ]


def test_long_road_is_thinned_on_approval():
    positions = [convert_offset(index, index % 2 / 100) for index in range(5000)]
    [road] = read_geometries({"type": "LineString", "coordinates": positions}, default_kind="hazard")
    assert (road.status, len(road.geometry["coordinates"])) == ("repaired", 2)


@pytest.mark.parametrize(
    ("epsg_code", "expected_codes"), [(23030, ["datum_accuracy"]), (25830, []), (32630, [])]
)
def test_accuracy_of_an_old_datum_is_stated(tmp_path, epsg_code, expected_codes):
    ring = [[-4.5, 40.2], [-4.497, 40.2], [-4.497, 40.202], [-4.5, 40.2]]
    content = make_zip(make_shapefile(tmp_path, {"North": ring}, epsg_code))
    notes = read_map(content, MapOptions("farm.zip")).notes
    assert [note.code for note in notes] == expected_codes
    assert all("ED50" in note.message and 1 < note.parameters["accuracy_m"] <= 10 for note in notes)
