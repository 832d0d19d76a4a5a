"""Map features as GeoJSON and KML, and tables as CSV. Users' text stays text in each format."""

import csv
import io
import re
from collections.abc import Iterable, Sequence
from typing import Any
from xml.etree.ElementTree import Element, SubElement, indent, tostring

import msgspec
import numpy as np
import shapely
from shapely.geometry import shape

from cuesta.geometry.files.maps.matching import SavedFeature
from cuesta.geometry.files.tables.formulas import escape_formula
from cuesta.geometry.geojson import format_geometry
from cuesta.geometry.projection import unwrap_longitudes

KML_NAMESPACE = "http://www.opengis.net/kml/2.2"

_INVALID_IN_XML = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")


def export_geojson(features: Iterable[SavedFeature]) -> bytes:
    members = [
        {
            "type": "Feature",
            "properties": {"name": feature.name, "kind": feature.kind, "area_ha": feature.area_ha},
            "geometry": format_counterclockwise(feature.geometry),
        }
        for feature in features
    ]
    return msgspec.json.encode({"type": "FeatureCollection", "features": members})


def export_kml(features: Iterable[SavedFeature]) -> bytes:
    root = Element("kml", xmlns=KML_NAMESPACE)
    document = SubElement(root, "Document")
    for feature in features:
        placemark = SubElement(document, "Placemark")
        SubElement(placemark, "name").text = clean_xml_text(feature.name)
        data = SubElement(SubElement(placemark, "ExtendedData"), "Data", name="kind")
        SubElement(data, "value").text = feature.kind
        geometry = format_counterclockwise(feature.geometry)
        element = SubElement(placemark, geometry["type"])
        coordinates = geometry["coordinates"]
        if geometry["type"] == "Polygon":
            for ring_index, ring in enumerate(coordinates):
                boundary = SubElement(element, "innerBoundaryIs" if ring_index else "outerBoundaryIs")
                _add_coordinates(SubElement(boundary, "LinearRing"), ring)
        else:
            _add_coordinates(element, [coordinates] if geometry["type"] == "Point" else coordinates)
    indent(root)
    return bytes(tostring(root, encoding="utf-8", xml_declaration=True))


def export_csv(header: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    """Return CSV in which no string is a spreadsheet formula. Pass numbers as numbers to keep their sign."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(header)
    writer.writerows(
        [escape_formula(cell) if isinstance(cell, str) else cell for cell in row] for row in rows
    )
    # Without the byte order mark, Excel decodes the file with the system's legacy code page.
    return output.getvalue().encode("utf-8-sig")


def clean_xml_text(text: str) -> str:
    return _INVALID_IN_XML.sub("\N{REPLACEMENT CHARACTER}", text)


def _add_coordinates(parent: Element, positions: Iterable[Sequence[float]]) -> None:
    tuples = (
        ",".join(np.format_float_positional(value, trim="-") for value in position) for position in positions
    )
    SubElement(parent, "coordinates").text = " ".join(tuples)


def format_counterclockwise(geometry: dict[str, Any]) -> dict[str, Any]:
    """Both RFC 7946 and KML ask for a counterclockwise outer ring."""
    return format_geometry(shapely.orient_polygons(shapely.transform(shape(geometry), unwrap_longitudes)))
