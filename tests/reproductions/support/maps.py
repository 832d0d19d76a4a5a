"""Builds maps, and reads what an import saved."""

import json

import shapely

from tests.reproductions.support.shapes import convert_offset


def build_offset_polygon(*rings):
    return {
        "type": "Polygon",
        "coordinates": [[convert_offset(*corner) for corner in [*ring, ring[0]]] for ring in rings],
    }


def build_collection(*features):
    """Each of `features` is (properties, geometry)."""
    members = [
        {"type": "Feature", "properties": properties, "geometry": geometry}
        for properties, geometry in features
    ]
    return json.dumps({"type": "FeatureCollection", "features": members}).encode()


def build_corner_table(*features):
    """Each of `features` is (name, kind, offsets)."""
    rows = [
        f"{name},{kind},{x},{y}"
        for name, kind, offsets in features
        for x, y in (convert_offset(*each) for each in offsets)
    ]
    return "\n".join(["name,kind,longitude,latitude", *rows]).encode()


def list_covering_names(ranch, collection, offset):
    point = shapely.Point(convert_offset(*offset))
    items = ranch.call_api("GET", f"/{collection}")["items"]
    return [item["name"] for item in items if shapely.geometry.shape(item["geometry"]).distance(point) < 1e-4]


def list_note_codes(result):
    notes = [note for item in result["features"] + result["other_features"] for note in item["notes"]]
    return [note["code"] for note in notes + result["file_notes"]]
