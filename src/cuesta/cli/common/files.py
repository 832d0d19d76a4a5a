"""Input and output files of the commands that call the API."""

from pathlib import Path
from typing import Any

from pydantic_core import from_json

from cuesta.cli.common.errors import CommandError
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
    """Read a GeoJSON geometry, which drawing tools wrap in a Feature or a FeatureCollection."""
    match document := read_json_object(path):
        case {"geometry": dict(geometry)} | {"features": [{"geometry": dict(geometry)}]}:
            return geometry
        case {"features": list(features)} if len(features) != 1:
            raise CommandError(f"{path} has {len(features)} features; expected one")
    return document


def write_output(path: Path, content: bytes, *, is_secret: bool = False) -> None:
    if is_secret:
        path.touch(0o600)
        path.chmod(0o600)  # The file may have existed.
    path.write_bytes(content)
