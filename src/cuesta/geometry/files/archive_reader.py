"""Paddocks from the shapefiles and other supported files in a ZIP or KMZ archive.

Members are read into memory and never extracted under their own names. Nested archives are refused.
"""

import io
import zlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from pathlib import PurePosixPath
from zipfile import ZIP_DEFLATED, ZIP_STORED, BadZipFile, ZipFile, ZipInfo

from cuesta.geometry.errors import InputError, InputTooLargeError, prefix_errors, quote_value
from cuesta.geometry.files.features import Feature
from cuesta.geometry.files.gdal_reader import (
    SHAPEFILE_SUFFIXES,
    read_gpx_features,
    read_kml_features,
    read_shapefile_features,
)
from cuesta.geometry.files.geojson_reader import read_geojson_features
from cuesta.geometry.files.limits import MAX_ARCHIVE_MEMBER_COUNT, MAX_EXPANDED_BYTES, MEBIBYTE, check_count

# CSV and plain JSON members are omitted: beside a shapefile they are usually metadata.
MEMBER_READERS: dict[str, Callable[[bytes], Iterator[Feature]]] = {
    ".kml": read_kml_features,
    ".gpx": read_gpx_features,
    ".geojson": read_geojson_features,
}
ENCRYPTED_FLAG = 0x1


def read_archive_features(content: bytes) -> Iterator[Feature]:
    try:
        with ZipFile(io.BytesIO(content)) as archive:
            members = _list_members(archive)
            for path, member in members.items():
                member_name = quote_value(member.filename)
                with prefix_errors(member_name):
                    for feature in _read_member_features(archive, members, path):
                        yield replace(feature, location=f"{member_name}, {feature.location}")
    except (BadZipFile, zlib.error, EOFError) as error:
        raise InputError("malformed_file", f"the file is not a valid ZIP archive: {error}") from None


def _list_members(archive: ZipFile) -> dict[PurePosixPath, ZipInfo]:
    """Return the members by lower-case path, without the resource forks that macOS adds."""
    check_count(len(archive.infolist()), MAX_ARCHIVE_MEMBER_COUNT, "archive members")
    if sum(member.file_size for member in archive.infolist()) > MAX_EXPANDED_BYTES:
        raise InputTooLargeError(
            f"the archive expands beyond the limit of {MAX_EXPANDED_BYTES // MEBIBYTE} MiB"
        )
    members: dict[PurePosixPath, ZipInfo] = {}
    for member in archive.infolist():
        path = PurePosixPath(member.filename.lower().replace("\\", "/"))
        if member.is_dir() or "__macosx" in path.parts or path.name.startswith("._"):
            continue
        if members.setdefault(path, member).CRC != member.CRC:
            raise InputError("malformed_file", f"the archive has two members named {quote_value(str(path))}")
    return members


def _read_member_features(
    archive: ZipFile, members: Mapping[PurePosixPath, ZipInfo], path: PurePosixPath
) -> Iterator[Feature]:
    if path.suffix in (".zip", ".kmz"):
        raise InputError("malformed_file", "an archive inside an archive is not read; upload it by itself")
    if path.suffix == ".shp":
        parts = [part for part in map(path.with_suffix, SHAPEFILE_SUFFIXES) if part in members]
        yield from read_shapefile_features(
            {part.suffix: _read_member(archive, members[part]) for part in parts}
        )
    elif path.suffix in MEMBER_READERS:
        yield from MEMBER_READERS[path.suffix](_read_member(archive, members[path]))


def _read_member(archive: ZipFile, member: ZipInfo) -> bytes:
    if member.flag_bits & ENCRYPTED_FLAG:
        raise InputError("malformed_file", "the archive is protected by a password")
    # zipfile bounds the output of a sized read only for these two methods.
    if member.compress_type not in (ZIP_STORED, ZIP_DEFLATED):
        raise InputError("malformed_file", "the compression method is not supported; use Deflate")
    with archive.open(member) as stream:
        return stream.read(member.file_size)
