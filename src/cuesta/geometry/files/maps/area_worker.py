"""The subprocess that reads a map as the area of a release."""

from pathlib import PureWindowsPath

from shapely import Polygon

from cuesta.geometry.areas import Area
from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.files.limits import MAX_FEATURE_COUNT, check_count
from cuesta.geometry.files.maps.features import Reading
from cuesta.geometry.files.maps.formats import read_features
from cuesta.geometry.files.maps.items import AreaFile, MapOptions
from cuesta.geometry.files.maps.parts import Part, enclose_area, is_boundary, split_feature
from cuesta.geometry.files.sandbox import serve_request
from cuesta.geometry.files.tables.columns import ColumnSelection
from cuesta.geometry.polygons import list_polygons
from cuesta.geometry.repair import fill_faces

_MAX_NOTE_COUNT = 20


def read_area(content: bytes, options: MapOptions) -> AreaFile:
    """Unite all that the file encloses. A defective feature is an error, since its land would be missing."""
    reading = Reading(ColumnSelection({}), default_kind="hazard")
    polygons: list[Polygon] = []
    notes = []
    for feature in read_features(content, PureWindowsPath(options.filename).suffix.lower(), reading):
        for part in split_feature(feature):
            with prefix_errors(feature.source):
                if part.error:
                    raise part.error
                if is_boundary(part):
                    polygons += _list_enclosed_polygons(part)
                else:
                    notes.append(f"{feature.source}: left out, because it encloses no area")
            notes += [f"{feature.source}: {note.message}" for note in part.notes]
        check_count(len(polygons), MAX_FEATURE_COUNT, "features")
    notes = [*(note.message for note in reading.notes), *notes]
    if not polygons:
        causes = "".join(f"; {note}" for note in notes[:3])
        raise InputError("no_area", f"the file has no polygon or closed line in a supported format{causes}")
    area = Area.unite(polygons).limit_positions()
    return AreaFile(area.to_geojson(), area.measure_area_ha(), notes[:_MAX_NOTE_COUNT])


def _list_enclosed_polygons(part: Part) -> list[Polygon]:
    """An invalid outline covers all land that any reading of it encloses."""
    polygon = enclose_area(part)
    return [polygon, *list_polygons(fill_faces(part.original.exterior))] if part.original else [polygon]


if __name__ == "__main__":
    serve_request(read_area, MapOptions)
