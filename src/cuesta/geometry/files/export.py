"""Paddocks as GeoJSON and KML, and tables as CSV. Users' text stays text in each format."""

import csv
import io
import re
from collections.abc import Iterable, Sequence
from typing import Any
from xml.etree.ElementTree import Element, SubElement, indent, tostring

import msgspec
import shapely

from cuesta.geometry.geojson import format_geometry, measure_area_ha
from cuesta.geometry.polygons import build_fence_polygon
from cuesta.protocol.fence import Fence

KML_NAMESPACE = "http://www.opengis.net/kml/2.2"

_FORMULA_START = re.compile(r"[\t\r\n]|\s*[=+\-@\uff1d\uff0b\uff0d\uff20]")  # Full-width forms count too.
_INVALID_IN_XML = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")


def export_geojson(paddocks: Iterable[tuple[str, Fence]]) -> bytes:
    features = [
        {
            "type": "Feature",
            "properties": {"name": name, "area_ha": measure_area_ha(fence)},
            "geometry": _format_counterclockwise(fence),
        }
        for name, fence in paddocks
    ]
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})


def export_kml(paddocks: Iterable[tuple[str, Fence]]) -> bytes:
    root = Element("kml", xmlns=KML_NAMESPACE)
    document = SubElement(root, "Document")
    SubElement(document, "name").text = "Paddocks"
    for name, fence in paddocks:
        placemark = SubElement(document, "Placemark")
        SubElement(placemark, "name").text = _INVALID_IN_XML.sub("\N{REPLACEMENT CHARACTER}", name)
        polygon = SubElement(placemark, "Polygon")
        for ring_index, ring in enumerate(_format_counterclockwise(fence)["coordinates"]):
            boundary = SubElement(polygon, "innerBoundaryIs" if ring_index else "outerBoundaryIs")
            coordinates = SubElement(SubElement(boundary, "LinearRing"), "coordinates")
            coordinates.text = " ".join(f"{longitude:.5f},{latitude:.5f}" for longitude, latitude in ring)
    indent(root)
    return bytes(tostring(root, encoding="utf-8", xml_declaration=True))


def export_csv(header: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    """Return CSV in which no string is a spreadsheet formula. Pass numbers as numbers to keep their sign."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(header)
    writer.writerows([_escape_formula(value) for value in row] for row in rows)
    # Without the byte order mark, Excel decodes the file with the system's legacy code page.
    return output.getvalue().encode("utf-8-sig")


def _escape_formula(value: object) -> object:
    return f"'{value}" if isinstance(value, str) and _FORMULA_START.match(value) else value


def _format_counterclockwise(fence: Fence) -> dict[str, Any]:
    """Both RFC 7946 and KML ask for a counterclockwise outer ring."""
    return format_geometry(shapely.orient_polygons(build_fence_polygon(fence)))
