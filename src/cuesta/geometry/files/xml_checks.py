"""Checks on KML and GPX for defects that GDAL would read as wrong coordinates, without an error."""

import re
from xml.etree.ElementTree import Element, ParseError, TreeBuilder, XMLParser, fromstring

from cuesta.geometry.coordinates import parse_position
from cuesta.geometry.errors import InputError, prefix_errors, quote_value

_NUMBER = r"[+-]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][+-]?\d+)?"
_COORDINATE_TUPLE = re.compile(rf"({_NUMBER}),({_NUMBER})(?:,{_NUMBER})?", re.ASCII)


class _TreeBuilderWithoutDoctype(TreeBuilder):
    def doctype(self, name: str, public_id: str | None, system_id: str | None) -> None:
        raise InputError("malformed_file", "the XML has a DOCTYPE declaration, which is not allowed")


def parse_xml(content: bytes, root_name: str) -> Element:
    """Parse XML that declares no entities, and remove the namespaces from its element names."""
    try:
        root = fromstring(content.lstrip(), XMLParser(target=_TreeBuilderWithoutDoctype()))
    except (ParseError, LookupError) as error:
        raise InputError("malformed_file", f"the file is not valid XML: {error}") from None
    for element in root.iter():
        element.tag = element.tag.rpartition("}")[2]
    if root.tag != root_name:
        raise InputError("malformed_file", f"the root element is {quote_value(root.tag)}, not {root_name!r}")
    return root


def check_kml(content: bytes) -> None:
    root = parse_xml(content, "kml")
    if root.find(".//NetworkLink") is not None and root.find(".//Placemark") is None:
        raise InputError(
            "no_paddocks", "the KML only links to other files, which are not fetched; export the data itself"
        )
    for number, placemark in enumerate(root.iter("Placemark"), start=1):
        with prefix_errors(f"placemark {number} ({quote_value(placemark.findtext('name', ''))})"):
            for element in placemark.iter("coordinates"):
                text = " ".join((element.text or "").split())
                for coordinate_tuple in re.sub(" ?, ?", ",", text).split():
                    _check_coordinate_tuple(coordinate_tuple)


def check_gpx(content: bytes) -> None:
    points = (element for element in parse_xml(content, "gpx").iter() if element.tag in ("trkpt", "rtept"))
    for number, point in enumerate(points, start=1):
        with prefix_errors(f"point {number}"):
            _check_coordinate_tuple(f"{point.get('lon', '').strip()},{point.get('lat', '').strip()},0")


def _check_coordinate_tuple(text: str) -> None:
    match = _COORDINATE_TUPLE.fullmatch(text)
    if not match:
        raise InputError(
            "malformed_geometry",
            f"coordinates {quote_value(text)} are not longitude,latitude[,altitude]; "
            "use decimal points, not decimal commas, and spaces, not commas, between positions",
        )
    parse_position([float(match[1]), float(match[2])])
