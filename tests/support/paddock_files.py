"""Writers of small paddock files in each import format."""

import io
import json
import zipfile
from pathlib import Path

import numpy as np
import openpyxl
import pyogrio
import pyproj
import pytest
import shapely


def read_input(filename):
    return (Path(__file__).parents[1] / "inputs" / filename).read_bytes()


def read_shared_input(filename):
    path = Path(__file__).parents[3] / "shared" / "inputs" / filename
    if not path.exists():
        pytest.skip(f"needs {filename} in ../shared/inputs")
    return path.read_bytes()


def make_workbook(rows_by_sheet):
    workbook = openpyxl.Workbook(write_only=True)
    output = io.BytesIO()
    for name, rows in rows_by_sheet.items():
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(row)
    workbook.save(output)
    return output.getvalue()


def make_placemark(name, ring, separator=" ", template="{},{},12"):
    coordinates = separator.join(template.format(*position) for position in ring)
    return (
        f"<Placemark><name>{name}</name><Polygon><outerBoundaryIs><LinearRing>"
        f"<coordinates>{coordinates}</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>"
    )


def make_kml(*elements):
    return (
        '<?xml version="1.0" encoding="UTF-8"?>\n<kml xmlns="http://www.opengis.net/kml/2.2">'
        f"<Document>{''.join(elements)}</Document></kml>"
    ).encode()


def make_gpx(name, *segments):
    points = ("".join(f'<trkpt lon="{x}" lat="{y}"/>' for x, y in segment) for segment in segments)
    return (
        '<?xml version="1.0"?><gpx version="1.1" creator="test" xmlns="http://www.topografix.com/GPX/1/1">'
        f"<trk><name>{name}</name><trkseg>{'</trkseg><trkseg>'.join(points)}</trkseg></trk></gpx>"
    ).encode()


def make_geojson(geometries_by_name, **members):
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": geometry}
        for name, geometry in geometries_by_name.items()
    ]
    return json.dumps({"type": "FeatureCollection", "features": features, **members}).encode()


def project_ring(ring, epsg_code):
    return list(pyproj.Transformer.from_crs(4326, epsg_code, always_xy=True).itransform(ring))


def make_shapefile(directory, rings_by_name, epsg_code):
    """Return the contents of a shapefile's parts by file name."""
    polygons = [shapely.Polygon(project_ring(ring, epsg_code)) for ring in rings_by_name.values()]
    pyogrio.raw.write(
        directory / "farm.shp",
        shapely.to_wkb(polygons),
        [np.array(list(rings_by_name), dtype=object)],
        ["PADDOCK"],
        geometry_type="Polygon",
        crs=f"EPSG:{epsg_code}",
    )
    return {path.name: path.read_bytes() for path in directory.glob("farm.*")}


def make_zip(contents_by_name, compression=zipfile.ZIP_DEFLATED):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", compression) as archive:
        for name, content in contents_by_name.items():
            archive.writestr(name, content)
    return output.getvalue()
