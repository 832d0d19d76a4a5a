"""The subprocess that reads a map."""

from pathlib import PureWindowsPath

from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.files.limits import MAX_FEATURE_COUNT, check_count
from cuesta.geometry.files.maps.features import Reading
from cuesta.geometry.files.maps.formats import read_features
from cuesta.geometry.files.maps.items import MapFile, MapItem, MapOptions
from cuesta.geometry.files.maps.kinds import assign_kinds
from cuesta.geometry.files.maps.name_columns import infer_names
from cuesta.geometry.files.maps.names import clean_name
from cuesta.geometry.files.maps.parts import Part, split_feature
from cuesta.geometry.files.maps.proposals import propose_geometries
from cuesta.geometry.files.sandbox import serve_request
from cuesta.geometry.files.tables.columns import ColumnSelection


def read_map(content: bytes, options: MapOptions) -> MapFile:
    path = PureWindowsPath(options.filename)  # PureWindowsPath accepts both directory separators.
    reading = Reading(ColumnSelection(options.columns), default_kind=options.default_kind)
    features = []
    parts: list[Part] = []
    for feature in read_features(content, path.suffix.lower(), reading):
        features.append(feature)
        parts += split_feature(feature)
        check_count(len(parts), MAX_FEATURE_COUNT, "features")
    if not parts:
        causes = "".join(f"; {note.message}" for note in reading.notes[:3])
        raise InputError(
            "no_paddocks", f"the file has no polygon, line or point in a supported format{causes}"
        )
    if parts[0].error and all(part.feature.error for part in parts):
        with prefix_errors(parts[0].feature.source):
            raise parts[0].error
    infer_names(features, reading)
    columns = reading.columns.list_columns()
    default_name = clean_name(path.stem) or "Paddock"
    items = [
        MapItem(number, part.feature.source, clean_name(part.feature.name) or default_name)
        for number, part in enumerate(parts, start=1)
    ]
    assign_kinds(items, parts, options)
    propose_geometries(items, parts)
    return MapFile(items, columns, reading.notes)


if __name__ == "__main__":
    serve_request(read_map, MapOptions)
