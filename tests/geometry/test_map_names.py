"""The names of features whose file has no conventional name column."""

import json

import pytest
from shapely.geometry import shape

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.maps.items import MapOptions
from cuesta.geometry.files.maps.worker import read_map
from tests.support.paddock_files import make_zip, read_shared_input
from tests.support.shapes import make_polygon, make_rectangle

GEOMETRIES = [make_polygon(make_rectangle(west, 0, west + 100, 100)) for west in (0, 200)]
NAMES = ["Top Flat", "Swamp"]


def make_layer(**columns):
    features = [
        {"geometry": geometry, "properties": {name: values[index] for name, values in columns.items()}}
        for index, geometry in enumerate(GEOMETRIES)
    ]
    return json.dumps({"features": features}).encode()


def read_names(content, filename="farm.json", **options):
    return [item.name for item in read_map(content, MapOptions(filename, **options)).items]


@pytest.mark.parametrize(
    "columns",
    [
        {"LEASE_NAME": ["Ridge", "Creek"], "PDK_NO": [1, 2], "PDK_NM": NAMES},
        {"FARM_NAME": ["Ridge", "Ridge"], "BLOCK_NAME": NAMES},
        {"OBJECTID": [1, 2], "NOM_RECINTO": NAMES},
        {"created": ["2030-01-01T00:00", "2030-01-02T00:00"], "Bezeichnung": NAMES},
    ],
    ids=["paddock header", "distinct values", "Spanish", "unknown header"],
)
def test_name_column_is_inferred_and_reported(columns):
    result = read_map(make_layer(**columns), MapOptions("farm.json"))
    assert [item.name for item in result.items] == NAMES
    assert [column.name for column in result.columns if column.field] == list(columns)[-1:]
    assert [note.code for note in result.notes] == ["inferred_name_column"]


def test_styles_and_identifiers_are_not_names():
    content = make_layer(fill=["red", "blue"], GlobalID=["abcdef12-3456", "fedcba98-7654"], acres=[1.5, 2])
    assert read_names(content) == ["farm", "farm"]


def test_choice_of_no_column_is_respected():
    assert read_names(make_layer(PDK_NM=NAMES), columns={"name": ""}) == ["farm", "farm"]


def test_each_layer_and_table_has_its_own_column():
    rows = [f'{name},"{shape(geometry).wkt}"' for name, geometry in zip(NAMES, GEOMETRIES, strict=True)]
    members = {
        "a.json": make_layer(name=["A", "B"]),
        "b.json": make_layer(PDK_NM=["C", "D"]),
        "c.csv": "\n".join(["UNIT_NAME,WKT", *rows]).encode(),
    }
    assert read_names(make_zip(members), "farm.zip") == ["A", "B", "C", "D", *NAMES]


def test_pastures_of_an_allotment_have_their_own_names():
    assert read_names(read_shared_input("allotment-pastures.zip"), "a.zip") == ["Upper Bench", "Willow Draw"]


def test_corner_rows_are_grouped_by_the_inferred_column():
    rows = [
        f"Ridge,Post {index},{name},{longitude},{latitude}"
        for name, geometry in zip(NAMES, GEOMETRIES, strict=True)
        for index, (longitude, latitude) in enumerate(geometry["coordinates"][0][:-1])
    ]
    content = "\n".join(["Farm name,Point name,Block name,lon,lat", *rows]).encode()
    assert read_names(content, "farm.csv") == NAMES


def test_a_failed_formula_is_not_a_name():
    content = f'name,wkt\n#N/A,"{shape(GEOMETRIES[0])}"\nSwamp,"{shape(GEOMETRIES[1])}"'.encode()
    failed, named = read_map(content, MapOptions("farm.csv")).items
    assert (failed.status, failed.notes[-1].code, named.status) == ("unusable", "formula_error", "new")


def test_a_failed_formula_matters_only_in_a_column_that_is_read():
    corners = "".join(f"Swamp,{east},{north},\n" for east, north in GEOMETRIES[0]["coordinates"][0])
    content = f"name,longitude,latitude,area\n{corners}"
    assert read_names(f"{content},,,#N/A".encode(), "farm.csv") == ["Swamp"]
    with pytest.raises(InputError, match="a formula failed"):
        read_names(content.replace("Swamp", "#N/A", 1).encode(), "farm.csv")
