"""Features from KML and GPX. journal/paddock-import.md says why GDAL does not read them."""

import re
from collections.abc import Iterator, Mapping
from typing import Any

from lxml import etree
from lxml.etree import _Element as Element

from cuesta.geometry.errors import InputError, quote_value
from cuesta.geometry.files.maps.features import Feature, Reading
from cuesta.geometry.files.notes import create_note
from cuesta.geometry.projection import Position

KML_GEOMETRY_TAGS = ("Point", "LineString", "LinearRing", "Polygon", "Track", "MultiGeometry", "MultiTrack")
KML_IGNORED_TAGS = ("GroundOverlay", "PhotoOverlay", "NetworkLink")

_NUMBER = r"[+-]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][+-]?\d+)?"
_COORDINATE_TUPLE = re.compile(rf"({_NUMBER}),({_NUMBER})(?:,{_NUMBER})?", re.ASCII)


def read_kml_features(content: bytes, reading: Reading) -> Iterator[Feature]:
    root = _parse_xml(content, "kml")
    if root.find(".//NetworkLink") is not None and root.find(".//Placemark") is None:
        raise InputError(
            "no_paddocks", "the KML only links to other files, which are not fetched; export the data itself"
        )
    for element in root.iter(*KML_IGNORED_TAGS):
        name = element.findtext("name", "")
        message = f"{element.tag!s} {quote_value(name)} is an image or a link, and was not read"
        reading.notes.append(create_note("ignored_overlay", message, name=name))
    for number, placemark in enumerate(root.iter("Placemark"), start=1):
        feature = reading.create_feature(f"placemark {number}", _read_kml_properties(placemark))
        feature.is_boundary_line = placemark.find(".//Track") is not None
        with feature.capture_errors():
            feature.geometry = _read_kml_geometry(placemark)
        yield feature


def read_gpx_features(content: bytes, reading: Reading) -> Iterator[Feature]:
    for number, element in enumerate(_parse_xml(content, "gpx").iterchildren("wpt", "rte", "trk"), start=1):
        properties = {str(child.tag): child.text for child in element.iterchildren("name", "desc", "cmt")}
        feature = reading.create_feature(f"feature {number}", properties)
        feature.is_boundary_line = True
        with feature.capture_errors():
            # Segments are joined: a receiver starts a new one after losing its fix.
            positions = [
                _parse_tuple(f"{point.get('lon', '').strip()},{point.get('lat', '').strip()},0")
                for point in element.iter("wpt", "rtept", "trkpt")
            ]
            feature.geometry = {"type": "LineString", "coordinates": positions}
        yield feature


def _parse_xml(content: bytes, root_name: str) -> Element:
    """Parse XML that declares no entities, and remove the namespaces from its element names."""
    parser = etree.XMLParser(
        recover=True, resolve_entities=False, remove_comments=True, remove_pis=True, collect_ids=False
    )
    try:
        root = etree.fromstring(content.lstrip(), parser)
    except etree.XMLSyntaxError as error:
        raise InputError(
            "malformed_file", f"the file is not valid XML: {error}", line_number=error.lineno
        ) from None
    # Recovery from any other error can drop content.
    for entry in parser.error_log.filter_from_errors():
        if entry.domain_name != "NAMESPACE":
            code = "wrong_encoding" if "ENCODING" in entry.type_name else "malformed_file"
            raise InputError(
                code,
                f"the file is not valid XML: line {entry.line}: {entry.message.strip()}",
                line_number=entry.line,
            )
    if root.getroottree().docinfo.doctype:
        raise InputError("malformed_file", "the XML has a DOCTYPE declaration, which is not allowed")
    for element in root.iter():
        element.tag = str(element.tag).rpartition("}")[2].rpartition(":")[2]
    if root.tag != root_name:
        raise InputError("malformed_file", f"the root element is {quote_value(root.tag)}, not {root_name!r}")
    return root


def _read_kml_properties(placemark: Element) -> Mapping[str, object]:
    properties = {data.get("name", ""): data.findtext("value") for data in placemark.iter("Data")}
    properties |= {data.get("name", ""): data.text for data in placemark.iter("SimpleData")}
    children = placemark.iterchildren("name", "description")
    return properties | {str(child.tag): child.text for child in children if child.text}


def _read_kml_geometry(element: Element) -> dict[str, Any]:
    match element.tag:
        case "Point":
            return {"type": "MultiPoint", "coordinates": _read_kml_positions(element)}
        case "LineString":
            return {"type": "LineString", "coordinates": _read_kml_positions(element)}
        case "LinearRing":
            return {"type": "Polygon", "coordinates": [_read_kml_positions(element)]}
        case "Polygon":
            shells = element.findall("outerBoundaryIs//coordinates")
            # Every other ring is a hole, however the writer nested it.
            holes = [ring for ring in element.iter("coordinates") if ring not in shells]
            if len(shells) > 1 or (holes and not shells):
                raise InputError("malformed_geometry", f"the polygon has {len(shells)} outer rings, not 1")
            return {"type": "Polygon", "coordinates": list(map(_read_kml_positions, shells + holes))}
        case "Track":
            tuples = (",".join((position.text or "").split()) for position in element.iter("coord"))
            return {"type": "LineString", "coordinates": list(map(_parse_tuple, filter(None, tuples)))}
    parts = map(_read_kml_geometry, element.iterchildren(*KML_GEOMETRY_TAGS))
    return {"type": "GeometryCollection", "geometries": list(parts)}


def _read_kml_positions(element: Element) -> list[Position]:
    words = (word for child in element.iter("coordinates") for word in (child.text or "").split())
    return list(map(_parse_tuple, re.sub(" ?, ?", ",", " ".join(words)).split()))


def _parse_tuple(text: str) -> Position:
    if match := _COORDINATE_TUPLE.fullmatch(text):
        return float(match[1]), float(match[2])
    raise InputError(
        "malformed_geometry",
        f"coordinates {quote_value(text)} are not longitude,latitude[,altitude]; "
        "use decimal points, not decimal commas, and spaces, not commas, between positions",
    )
