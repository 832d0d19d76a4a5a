"""The files in a ZIP or KMZ archive. They are read into memory and never extracted under their own names."""

import io
import zlib
from pathlib import PurePosixPath
from zipfile import ZIP_DEFLATED, ZIP_STORED, BadZipFile, ZipFile, ZipInfo

from cuesta.geometry.errors import InputError, InputTooLargeError, prefix_errors, quote_value
from cuesta.geometry.files.limits import MAX_ARCHIVE_MEMBER_COUNT, MAX_EXPANDED_BYTES, MEBIBYTE, check_count
from cuesta.geometry.files.notes import Note, create_note

ARCHIVE_SUFFIXES = (".zip", ".kmz")
ENCRYPTED_FLAG = 0x1


def expand_archive(content: bytes) -> dict[PurePosixPath, bytes]:
    """Return the members by lower-case path. An archive inside it counts as a directory."""
    members = _read_members(content, MAX_EXPANDED_BYTES)
    for path in [path for path in members if path.suffix in ARCHIVE_SUFFIXES]:
        with prefix_errors(quote_value(str(path))):
            nested = _read_members(members.pop(path), MAX_EXPANDED_BYTES - sum(map(len, members.values())))
            if any(nested_path.suffix in ARCHIVE_SUFFIXES for nested_path in nested):
                raise InputError(
                    "malformed_file",
                    "archives are nested three deep; upload this one by itself",
                    reason="nested_archives",
                )
        members |= {path / nested_path: member for nested_path, member in nested.items()}
        check_count(len(members), MAX_ARCHIVE_MEMBER_COUNT, "archive members")
    return members


def create_ignored_member_note(path: PurePosixPath) -> Note:
    return create_note("ignored_member", f"{quote_value(str(path))} was not read", name=str(path))


def _read_members(content: bytes, max_bytes: int) -> dict[PurePosixPath, bytes]:
    try:
        with ZipFile(io.BytesIO(content)) as archive:
            members = _list_members(archive, max_bytes)
            return {path: _read_member(archive, member) for path, member in members.items()}
    except (BadZipFile, zlib.error, EOFError) as error:
        raise InputError("malformed_file", f"the file is not a valid ZIP archive: {error}") from None


def _list_members(archive: ZipFile, max_bytes: int) -> dict[PurePosixPath, ZipInfo]:
    """Return the members by lower-case path, without the resource forks that macOS adds."""
    check_count(len(archive.infolist()), MAX_ARCHIVE_MEMBER_COUNT, "archive members")
    if sum(member.file_size for member in archive.infolist()) > max_bytes:
        raise InputTooLargeError(
            f"the archive expands beyond the limit of {MAX_EXPANDED_BYTES // MEBIBYTE} MiB"
        )
    members: dict[PurePosixPath, ZipInfo] = {}
    for member in archive.infolist():
        path = PurePosixPath(member.filename.lower().replace("\\", "/").lstrip("/"))
        if member.is_dir() or "__macosx" in path.parts or path.name.startswith("._"):
            continue
        if members.setdefault(path, member).CRC != member.CRC:
            raise InputError(
                "malformed_file",
                f"the archive has two members named {quote_value(str(path))}",
                reason="duplicate_member",
                name=str(path),
            )
    return members


def _read_member(archive: ZipFile, member: ZipInfo) -> bytes:
    if member.flag_bits & ENCRYPTED_FLAG:
        raise InputError("malformed_file", "the archive is protected by a password", reason="password")
    # zipfile bounds the output of a sized read only for these two methods.
    if member.compress_type not in (ZIP_STORED, ZIP_DEFLATED):
        raise InputError(
            "malformed_file", "the compression method is not supported; use Deflate", reason="compression"
        )
    with archive.open(member) as stream:
        return stream.read(member.file_size)
