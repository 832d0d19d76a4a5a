"""Each format's quirks, read in this process. test_paddock_worker.py covers the subprocess."""

import random
import zipfile
from itertools import permutations

import pytest
import shapely

from cuesta.geometry.errors import InputError
from cuesta.geometry.files.maps.items import MapOptions
from cuesta.geometry.files.maps.worker import read_map
from tests.support.paddock_files import (
    make_geojson,
    make_gpx,
    make_kml,
    make_placemark,
    make_shapefile,
    make_workbook,
    make_zip,
    project_ring,
)
from tests.support.shapes import close_rings, make_polygon, make_rectangle, make_star, make_track

NORTH = [[172.6, -43.5], [172.61, -43.5], [172.61, -43.49], [172.6, -43.49], [172.6, -43.5]]
SOUTH = [[172.6, -43.52], [172.61, -43.52], [172.605, -43.51], [172.6, -43.52]]
BOW_TIE = [NORTH[index] for index in (0, 2, 1, 3, 0)]
RINGS = {"North": NORTH, "Cañada": SOUTH}
EXPECTED = {name: close_rings(ring[:-1]) for name, ring in RINGS.items()}
NEW_ZEALAND_GRID = 2193
PROJECTED = {name: close_rings(project_ring(ring, NEW_ZEALAND_GRID)) for name, ring in RINGS.items()}


def read_items(content, filename):
    """Return the file's items, or raise the cause of the first unusable one."""
    items = read_map(content, MapOptions(filename)).items
    for item in items:
        if item.status == "unusable":
            raise InputError(item.notes[0].code, f"{item.source}: {item.notes[0].message}")
    return items


def read_geometries(content, filename):
    return {item.name: item.geometry for item in read_items(content, filename) if item.status == "new"}


def make_farm_kml(*extra_elements, **options):
    folders = (
        f"<Folder><name>{name} block</name>{make_placemark(name, ring, **options)}</Folder>"
        for name, ring in RINGS.items()
    )
    return make_kml(*folders, *extra_elements)


def make_corner_csv(header, format_row):
    rows = [format_row(name, *position) for name, ring in RINGS.items() for position in ring[:-1]]
    return "\r\n".join([header, *rows]).encode()


def format_sexagesimal(degrees):
    minutes, seconds = divmod(round(abs(degrees) * 3600), 60)
    return f"{minutes // 60}°{minutes % 60}'{seconds}\""


PLAIN_CSV = make_corner_csv("name,lon,lat", "{},{},{}".format)
EQUIVALENT_FILES = {
    "folders.kml": make_farm_kml(),
    "spaces in tuples.KML": make_farm_kml(template="{}, {}, 0", separator="\n\t"),
    "no altitudes.kml": make_farm_kml(template="{},{}"),
    "unclosed.kml": make_kml(*(make_placemark(name, ring[:-1]) for name, ring in RINGS.items())),
    "nested.kml": make_kml(
        f"<Folder>{make_placemark('North', NORTH)}<Folder>{make_placemark('Cañada', SOUTH)}</Folder></Folder>"
    ),
    "equal folder names.kml": make_farm_kml().replace("Cañada block".encode(), b"North block"),
    "farm.kmz": make_zip({"doc.kml": make_farm_kml(), "files/icon.png": b"\x89PNG"}),
    "farm.geojson": make_geojson(EXPECTED),
    "byte order mark.json": b"\xef\xbb\xbf" + make_geojson(EXPECTED),
    "legacy crs.geojson": make_geojson(
        PROJECTED, crs={"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::2193"}}
    ),
    "tracks.zip": make_zip(
        {"a.gpx": make_gpx("North", NORTH[:2], NORTH[2:4]), "b.gpx": make_gpx("Cañada", SOUTH)}
    ),
    "kmz.zip": make_zip({"farm.kmz": make_zip({"doc.kml": make_farm_kml()}), "readme.txt": b"Farm map"}),
    "table.zip": make_zip({"corners.csv": PLAIN_CSV, "metadata.json": b"{}"}),
    "web map.geojson": b"var paddocks = " + make_geojson(EXPECTED) + b";\n",
    "utf-16.kml": make_farm_kml().decode().replace("UTF-8", "UTF-16").encode("utf-16"),
    "comment.kml": make_farm_kml(separator=" <!-- corner --> "),
    "spanish.xlsx": make_workbook(
        {
            name: [["Nombre", "Longitud", "Latitud"], *([name, *each] for each in ring)]
            for name, ring in RINGS.items()
        }
    ),
    "plain.csv": PLAIN_CSV,
    "mixed case.csv": PLAIN_CSV.replace(b"North,172.61", b"NORTH,172.61"),
    "merged cells.csv": make_corner_csv(
        "name,lon,lat", lambda name, x, y: f"{name if [x, y] == RINGS[name][0] else ''},{x},{y}"
    ),
    "latitude first.tsv": make_corner_csv("Latitude (deg)\tLongitude (deg)\tPaddock", "{2}\t{1}\t{0}".format),
    "decimal commas.csv": make_corner_csv("Farm map;;\n\nName;X;Y", "{};{};{}".format).replace(b".", b","),
    "hemispheres.csv": make_corner_csv("name,lon,lat", lambda name, x, y: f"{name},E{x},{-y}° s"),
    "sexagesimal.csv": make_corner_csv(
        "name,lon,lat", lambda name, x, y: f"{name},{format_sexagesimal(x)}E,{format_sexagesimal(y)}S"
    ),
    "wkt.csv": "\n".join(
        ["WKT,name", *(f'"{shapely.Polygon(ring).wkt}",{name}' for name, ring in RINGS.items())]
    ).encode(),
}


@pytest.mark.parametrize("filename", EQUIVALENT_FILES)
def test_variant_gives_the_clean_result(filename):
    assert read_geometries(EQUIVALENT_FILES[filename], filename) == EXPECTED


@pytest.mark.parametrize("epsg_code", [4326, NEW_ZEALAND_GRID, 32759, 3857])
def test_shapefile_in_a_subdirectory_with_extra_members(tmp_path, epsg_code):
    parts = make_shapefile(tmp_path, RINGS, epsg_code)
    members = {f"export/maps/{name.upper()}": content for name, content in parts.items()}
    members |= {"__MACOSX/export/maps/._farm.shp": b"\0\5", "export/maps/farm.shp.xml": b"<metadata/>"}
    assert read_geometries(make_zip(members), "farm.zip") == EXPECTED


@pytest.mark.parametrize("suffix", [".prj", ".shx", ".dbf"])
def test_missing_shapefile_part_is_named(tmp_path, suffix):
    parts = make_shapefile(tmp_path, RINGS, NEW_ZEALAND_GRID)
    del parts["farm" + suffix]
    with pytest.raises(InputError, match=rf"'farm\.shp': the \{suffix} file, .* is missing"):
        read_items(make_zip(parts), "farm.zip")


@pytest.mark.parametrize("suffix", [".shp", ".shx", ".dbf"])
def test_truncated_shapefile_imports_nothing(tmp_path, suffix):
    parts = make_shapefile(tmp_path, RINGS, NEW_ZEALAND_GRID)
    parts["farm" + suffix] = parts["farm" + suffix][:-8]
    with pytest.raises(InputError, match="damaged"):
        read_items(make_zip(parts), "farm.zip")


INVALID_FILES = {
    "joined pairs.kml": (make_farm_kml(template="{},{}", separator=","), "'North'.* not commas, between"),
    "decimal commas.kml": (make_farm_kml().replace(b"172.6", b"172,6"), "'North'.* not decimal commas"),
    "truncated.kml": (make_farm_kml()[:-30], "not valid XML.* line 2"),
    "entities.kml": (b'<!DOCTYPE kml [<!ENTITY a "b">]><kml>&a;</kml>', "DOCTYPE"),
    "renamed.kml": (make_gpx("North", NORTH), "root element is 'gpx'"),
    "no crs.geojson": (make_geojson(PROJECTED), r"feature 1 \('North'\).* projected coordinates"),
    "unknown crs.json": (make_geojson(PROJECTED, crs={"properties": {"name": "EPSG:99999"}}), "99999"),
    "farm.dxf": (b"0\nSECTION", "'.dxf' is not a supported format"),
    "topology.json": (b'{"type": "Topology"}', "TopoJSON is not a supported format"),
    "esri.json": (b'{"spatialReference": {}, "features": []}', "Esri JSON is not a supported format"),
    "drawing.zip": (make_zip({"farm.dwg": b"AC"}), "'farm.dwg' was not read"),
    "undeclared.kml": (make_farm_kml().decode().encode("cp1252"), "not valid XML.* encoding"),
    "ampersand.kml": (make_kml(make_placemark("A & B", NORTH)), "not valid XML"),
    "text.gpkg": (b"not a database", "damaged"),
    "one damaged member.zip": (make_zip({"a.kml": make_farm_kml(), "b.kml": b"<kml>"}), "'b.kml'.* XML"),
    "figure of eight.gpx": (make_gpx("Walk", BOW_TIE), "'Walk'.* self-intersection"),
    "decimal commas.gpx": (make_gpx("North", NORTH).replace(b"172.", b"172,"), "'North'.* decimal commas"),
    "no header.csv": (b"172.6,-43.5\n", "no header row .* latitude and longitude, or wkt"),
    "swapped.csv": (make_corner_csv("name,lat,lon", "{},{},{}".format), "line 2: .* swapped"),
    "blank name.csv": (PLAIN_CSV.replace("Cañada".encode(), b"", 1), "line 6: the paddock name is missing"),
    "mistyped name.csv": (PLAIN_CSV.replace(b"North", b"Nort", 1), "line 2 .*'Nort'.* zero area"),
    "unquoted.csv": (b"lon,lat\n172,6,-43,5\n", "line 2 has 4 values"),
    "two signs.csv": (b"lon,lat\n172.6,-43.5 S\n", "line 2: latitude '-43.5 S'"),
    "wrong hemisphere.csv": (b"lon,lat\n43.5 S,72.6 E\n", "line 2: longitude '43.5 S'"),
    "bad wkt.csv": (b'wkt\n\n"POLYGON ((1 2, 3"\n', "line 3: the WKT is invalid"),
    "legacy.csv": ("name,lon,lat\nCañada,1,2".encode("cp1252"), "line 2 is not UTF-8"),
    "farm.shp": (b"\0\0\x27\x0a", "put a shapefile in a ZIP archive"),
    "text.zip": (b"not an archive", "not a valid ZIP"),
    "nested.zip": (make_zip({"a.zip": make_zip({"b.zip": b""})}), "'a.zip': archives are nested"),
    "bzip2.kmz": (make_zip({"doc.kml": make_farm_kml()}, zipfile.ZIP_BZIP2), "use Deflate"),
    "many.zip": (make_zip({f"{index}.txt": b"" for index in range(1001)}), "1,000 archive members"),
}


@pytest.mark.parametrize("filename", INVALID_FILES)
def test_error_names_the_cause(filename):
    content, message = INVALID_FILES[filename]
    with pytest.raises(InputError, match=message):
        read_items(content, filename)


def test_corner_rows_follow_the_order_column():
    rows = [f"{index},{NORTH[index][0]},{NORTH[index][1]}" for index in (2, 0, 3, 1)]
    content = "\n".join(["corner,lon,lat", *rows]).encode()
    assert read_geometries(content, "North.csv") == {"North": EXPECTED["North"]}


def test_only_a_boundary_over_the_corner_limit_gets_a_simplification():
    geometries = {str(count): make_polygon(make_star(random.Random(1), count, 500)) for count in (32, 33)}
    exact, simplified = read_items(make_geojson(geometries), "farm.geojson")
    original, proposed = map(shapely.geometry.shape, (geometries["33"], simplified.geometry))
    assert exact.simplification is None
    assert original.covers(proposed)
    assert simplified.simplification.original_corner_count == 33
    expected_fraction = 1 - proposed.area / original.area
    lost_area_ha = simplified.simplification.lost_area_ha
    assert lost_area_ha / (simplified.area_ha + lost_area_ha) == pytest.approx(expected_fraction, abs=1e-4)


def test_noisy_track_that_passes_its_start_needs_approval():
    track = make_track(random.Random(1), make_rectangle(0, 0, 800, 500), step_m=1, noise_m=1)
    [paddock] = read_items(make_gpx("Walk", track + track[:20:3]), "walk.gpx")
    assert paddock.area_ha == pytest.approx(40, rel=0.04)
    assert paddock.simplification.lost_area_ha > 0
    assert paddock.notes[-1].code == "repaired"


@pytest.mark.parametrize(
    ("units", "sign"),
    [
        *((each, -1) for each in ["W;S", "°W;°S", "W, decimal;WGS84, S", "grados oeste;degrees South"]),
        *(
            (each, 1)
            for each in ["degrees;decimal degrees", "o;o", "E/W;N/S", "west negative;-S", "D M S;D M S"]
        ),
        ("SW corner;se mide con GPS", 1),
        *(
            (f"w/ sign;{each}", 1)
            for each in ["DDMMSS.S", "DD MM SS.S", "DD:MM:SS.SS", "D M S.S", "D M S.SS", "DMS.S"]
        ),
        *((f"deg;{each}", 1) for each in ["use - for south", "- for S", "south is -"]),
        ("DD MM SS.S W;D M S.S S", -1),
    ],
)
def test_only_a_header_that_names_one_hemisphere_gives_a_sign(units, sign):
    content = "Longitude ({});Latitude ({})\n5;40\n5.01;40\n5;40.01".format(*units.split(";")).encode()
    assert [5 * sign, 40 * sign] in read_geometries(content, "a.csv")["a"]["coordinates"][0]


@pytest.mark.parametrize(
    "header",
    [
        "LATITUDE,N/S,LONGITUDE,E/W",
        "lat,Hemisphere,lon,Hemisphere",
        "y,hem1,x,hem2",
        "lat,lat_dir,lon,Longitude Ref",
    ],
)
@pytest.mark.parametrize(
    ("row", "position"),
    [("40,N,5,W", [-5, 40]), ("40,south,5,e", [5, -40]), ("-40,S,5 W,O", [-5, -40]), ("40,A113,5,", [5, 40])],
)
def test_a_hemisphere_column_gives_the_sign(header, row, position):
    options = MapOptions("a.csv", default_kind="hazard")
    [item] = read_map(f"{header}\n{row}".encode(), options).items
    assert list(item.geometry["coordinates"]) == position


@pytest.mark.parametrize(
    "row", ["40,N,-5,E", "40,N,5 E,W", "40,W,5,N", "40,N,5,W\n41,N,5,", "40,N,5,W\n41,N,5,#N/A"]
)
def test_a_missing_or_contradictory_hemisphere_is_refused(row):
    with pytest.raises(InputError, match="hemisphere"):
        read_map(f"lat,N/S,lon,E/W\n{row}".encode(), MapOptions("a.csv"))


@pytest.mark.parametrize(
    ("cells", "position"),
    [
        ({"lat": "40", "lon": "5", "Hemisphere": "S"}, [5, -40]),
        ({"lat": "-40", "lon": "5", "Hemisphere": "S"}, [5, -40]),
        ({"lat": "40", "lon": "-5", "Hemisphere": "N"}, [-5, 40]),
        ({"lat": "40", "lon": "5", "Hemisferio": "O"}, [-5, 40]),
        ({"lat": "40", "lon": "5", "Hemisphere": "Southern hemisphere"}, [5, -40]),
        ({"lat": "40", "lon": "5", "Hemisphere": "SW"}, [-5, -40]),
        ({"lat": "40", "lon": "5", "Hemisferio": "noroeste"}, [-5, 40]),
        ({"lat": "40", "lon": "5", "E/W": "W", "Hemisphere": "S"}, [-5, -40]),
        ({"lat": "40", "lon": "5", "N/S": "south", "Hemisphere": "S"}, [5, -40]),
        ({"lat": "40", "lon": "5", "N/S": "A113", "Hemisphere": "S"}, [5, -40]),
        ({"lat": "40", "lon": "5", "Hembra": "S", "EW": "no"}, [5, 40]),
        ({"lat": "40", "lon": "5", "Hemlock": "NO", "Hemp": "S"}, [5, 40]),
        *(
            ({"lat": "40", "lng": "5", name: "W"}, [-5, 40])
            for name in [
                "hem_lng",
                "HemLng",
                "Hem W/E",
                "Hem O/E",
                "HemWE",
                "Hemisp.",
                "Hemisphère",
                "Hem. of fix",
            ]
        ),
    ],
)
def test_the_values_of_a_hemisphere_column_select_its_axis_in_any_column_order(cells, position):
    for header in permutations(cells):
        content = f"{','.join(header)}\n{','.join(cells[name] for name in header)}".encode()
        [item] = read_map(content, MapOptions("a.csv", default_kind="hazard")).items
        assert list(item.geometry["coordinates"]) == position, header


@pytest.mark.parametrize(
    "content",
    [
        "lat,lon,Hemisphere\n-40,5,N",
        "lat,lon,Hemisphere\n40,5,S\n41,5,W",
        "lat,lon,hem1,hem2\n40,5,N,S",
        "lat,lon,N/S,Hemisphere\n40,5,N,S",
        "lat,Hemisphere,lon,Hemisphere\n40,W,5,N",
    ],
)
def test_contradictory_hemisphere_columns_are_refused(content):
    with pytest.raises(InputError, match="hemisphere"):
        read_map(content.encode(), MapOptions("a.csv"))


@pytest.mark.parametrize(
    ("header", "values", "default_kind", "is_closed", "types"),
    [
        ("name", ["Trough"] * 3, "water_point", False, ["Point"] * 3),
        ("remark", "abc", "water_point", False, ["Point"] * 3),
        ("kind", ["water_point", "", ""], None, False, ["Point"] * 3),
        ("corner", "ABC", "water_point", False, ["Polygon"]),
        ("order", "123", "water_point", False, ["Polygon"]),
        ("name", ["Pond"] * 4, "water_point", True, ["Polygon"]),
        ("kind", ["hazard"] * 3, "water_point", False, ["Polygon"]),
    ],
)
def test_rows_of_water_are_an_outline_only_if_ordered_or_closed(
    header, values, default_kind, is_closed, types
):
    positions = SOUTH if is_closed else SOUTH[:-1]
    rows = "".join(f"\n{x},{y},{value}" for (x, y), value in zip(positions, values, strict=True))
    items = read_map(f"lon,lat,{header}{rows}".encode(), MapOptions("a.csv", default_kind=default_kind)).items
    assert [item.geometry["type"] for item in items if item.kind] == types


@pytest.mark.parametrize(
    "remark", ["W, WGS 84", "W, NAD83", "O, ETRS89", "DMS W", "dec. deg. W", "degrees_west"]
)
def test_a_header_with_a_datum_or_a_notation_gives_its_sign(remark):
    content = f"Longitude ({remark});lat\n5;40\n5.01;40\n5;40.01".encode()
    assert [-5, 40] in read_geometries(content, "a.csv")["a"]["coordinates"][0]


@pytest.mark.parametrize("remark", ["South Dakota", "S, from the survey", "degrees - South"])
def test_an_unclear_header_is_refused_only_with_unsigned_angles(remark):
    template = "lon;Latitude ({0})\n5;{1}40\n5.01;{1}40\n5;{1}40.01"
    with pytest.raises(InputError, match="leaves the hemisphere of '40' unclear"):
        read_items(template.format(remark, "").encode(), "a.csv")
    assert [5, -40] in read_geometries(template.format(remark, "-").encode(), "a.csv")["a"]["coordinates"][0]


def test_a_hemisphere_in_only_the_first_row_is_refused_unless_it_changes_no_sign():
    template = "Hemisphere,lat,lon\n{},40,-5\n,40.01,-5\n,40.01,-5.01"
    assert [-5, 40.01] in read_geometries(template.format("N").encode(), "a.csv")["a"]["coordinates"][0]
    with pytest.raises(InputError, match="hemisphere"):
        read_items(template.format("S").encode(), "a.csv")
