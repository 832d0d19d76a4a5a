"""Input and output files of the commands that call the API."""

from pathlib import Path
from typing import Any

from pydantic_core import from_json

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import print_warning
from cuesta.schema.base import MAX_UPLOAD_BYTES


def read_upload(path: Path) -> bytes:
    with path.open("rb") as file:
        content = file.read(MAX_UPLOAD_BYTES + 1)
    if len(content) > MAX_UPLOAD_BYTES:
        raise CommandError(f"{path} is larger than the limit of {MAX_UPLOAD_BYTES} bytes")
    return content


def read_json_object(path: Path) -> dict[str, Any]:
    try:
        value = from_json(read_upload(path).decode("utf-8-sig"), allow_inf_nan=False)
    except ValueError as error:
        raise CommandError(f"{path} is not valid JSON: {error}") from None
    if not isinstance(value, dict):
        raise CommandError(f"{path} does not contain a JSON object")
    return value


def read_geometry(path: Path) -> dict[str, Any]:
    """Return the only geometry of a GeoJSON file in WGS 84, as an import would read it."""
    # Loading PROJ would slow down the start of every command.
    from cuesta.geometry.errors import InputError
    from cuesta.geometry.files.maps.features import Reading
    from cuesta.geometry.files.maps.geojson_reader import read_document_features
    from cuesta.geometry.files.tables.columns import ColumnSelection

    reading = Reading(ColumnSelection({}))
    try:
        features = list(read_document_features(read_json_object(path), reading))
    except InputError as error:
        raise CommandError(f"{path}: {error}") from None
    if len(features) != 1:
        raise CommandError(f"{path} has {len(features)} features; expected one")
    [feature] = features
    if feature.error or not isinstance(feature.geometry, dict):
        raise CommandError(f"{path}: {feature.error or 'the feature has no geometry'}")
    for note in reading.notes:
        print_warning(note.message)
    return feature.geometry


def write_output(path: Path, content: bytes, *, is_secret: bool = False) -> None:
    if is_secret:
        path.touch(0o600)
        path.chmod(0o600)  # The file may have existed.
    path.write_bytes(content)
