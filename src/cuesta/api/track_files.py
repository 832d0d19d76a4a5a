"""A track as GeoJSON, GPX and CSV. No line crosses a gap."""

from collections.abc import Callable
from datetime import datetime
from typing import Any
from xml.etree.ElementTree import Element, SubElement, indent, tostring

import msgspec

from cuesta.geometry.files.export import clean_xml_text, export_csv, format_counterclockwise
from cuesta.schema.tracks import Track, TrackFormat, TrackPoint

GPX_NAMESPACE = "http://www.topografix.com/GPX/1/1"

_CSV_COLUMNS = "time", "longitude", "latitude", "dev_eui", "follows_gap", "fence_version", "paddock_name"


def export_track_geojson(track: Track, name: str) -> bytes:
    """Return a feature for each segment, with the times of its positions, and one for each fence."""
    features = []
    for segment in _split_segments(track, max_longitude_step=180):  # RFC 7946 cuts at the antimeridian.
        coordinates = [(point.position.longitude, point.position.latitude) for point in segment]
        geometry: dict[str, Any] = {"type": "LineString", "coordinates": coordinates}
        if len(segment) == 1:
            geometry = {"type": "Point", "coordinates": coordinates[0]}
        times = [point.time for point in segment]
        properties = {"kind": "track", "name": name, "started_at": times[0], "ended_at": times[-1]}
        properties |= {"dev_eui": segment[0].dev_eui, "times": times}
        features.append({"type": "Feature", "properties": properties, "geometry": geometry})
    for fence in track.fences:
        properties = {"kind": "fence", "name": fence.paddock_name}
        properties |= fence.model_dump(include={"started_at", "ended_at", "dev_eui", "version"})
        geometry = format_counterclockwise(fence.geometry)
        features.append({"type": "Feature", "properties": properties, "geometry": geometry})
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})


def export_track_gpx(track: Track, name: str) -> bytes:
    root = Element("gpx", xmlns=GPX_NAMESPACE, version="1.1", creator="Cuesta")
    element = SubElement(root, "trk")
    SubElement(element, "name").text = clean_xml_text(name)
    for segment in _split_segments(track):
        parent = SubElement(element, "trkseg")
        for each in segment:
            latitude, longitude = f"{each.position.latitude:.5f}", f"{each.position.longitude:.5f}"
            point = SubElement(parent, "trkpt", lat=latitude, lon=longitude)
            SubElement(point, "time").text = format_time(each.time)
    indent(root)
    return bytes(tostring(root, encoding="utf-8", xml_declaration=True))


def export_track_csv(track: Track, name: str) -> bytes:
    paddock_names: dict[int | None, str | None] = {
        fence.version: fence.paddock_name for fence in track.fences
    }
    rows = (
        (
            format_time(point.time),
            point.position.longitude,
            point.position.latitude,
            point.dev_eui,
            point.follows_gap,
            point.fence_version,
            paddock_names.get(point.fence_version),
            name,
        )
        for point in track.items
    )
    return export_csv([*_CSV_COLUMNS, "name"], rows)


def format_time(time: datetime) -> str:
    """`time` is in UTC."""
    return f"{time:%Y-%m-%dT%H:%M:%SZ}"


def _split_segments(track: Track, max_longitude_step: float = 360) -> list[list[TrackPoint]]:
    """A segment ends at a gap, and at a change of collar."""
    segments: list[list[TrackPoint]] = []
    for point in track.items:
        previous = segments[-1][-1] if segments else None
        if (
            previous is None
            or point.follows_gap
            or point.dev_eui != previous.dev_eui
            or abs(point.position.longitude - previous.position.longitude) > max_longitude_step
        ):
            segments.append([])
        segments[-1].append(point)
    return segments


TRACK_EXPORTERS: dict[TrackFormat, tuple[Callable[[Track, str], bytes], str]] = {
    "geojson": (export_track_geojson, "application/geo+json"),
    "gpx": (export_track_gpx, "application/gpx+xml"),
    "csv": (export_track_csv, "text/csv"),
}
