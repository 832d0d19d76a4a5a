"""Checks that the parts of a shapefile belong together. GDAL pairs their records by position, unchecked."""

import struct
from collections.abc import Mapping

from cuesta.geometry.errors import InputError

SHAPEFILE_SUFFIXES = (".shp", ".shx", ".dbf", ".prj", ".cpg")

_REQUIRED_PARTS = {".shp": "shapes", ".shx": "index", ".dbf": "names", ".prj": "coordinate system"}
_HEADER_BYTES = 100  # The .shp and .shx files have the same header. Their offsets count 16-bit words.
_FILE_LENGTH = struct.Struct(">24xI")
_RECORD_HEADER = struct.Struct(">II")  # In .shx, an offset and a length; in .shp, a number and a length.
_TABLE_HEADER = struct.Struct("<4xIHH")  # The record count, the header's size and a record's size.


def prepare_shapefile(contents_by_suffix: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the validated parts, with a .cpg file if there was none and the attributes are UTF-8."""
    for suffix, purpose in _REQUIRED_PARTS.items():
        if suffix not in contents_by_suffix:
            message = f"the {suffix} file, which holds the {purpose}, is missing"
            raise InputError("incomplete_shapefile", message, suffix=suffix)
    contents = dict(contents_by_suffix)
    try:
        shape_count = _count_shapes(contents[".shp"], contents[".shx"])
        record_count, header_bytes, record_bytes = _TABLE_HEADER.unpack_from(contents[".dbf"])
    except struct.error:
        raise InputError("malformed_file", "the .shp, .shx or .dbf file is damaged or incomplete") from None
    if record_count != shape_count:
        raise _create_mismatch_error(f"there are {shape_count} shapes, but {record_count} .dbf records")
    records = _cut_to_length(".dbf", contents[".dbf"], header_bytes + record_count * record_bytes)
    if ".cpg" not in contents and "\ufffd" not in records[header_bytes:].decode(errors="replace"):
        contents[".cpg"] = b"UTF-8"  # GDAL would assume Latin-1.
    return contents


def _count_shapes(shapes: bytes, index: bytes) -> int:
    shapes = _cut_to_length(".shp", shapes, 2 * _FILE_LENGTH.unpack_from(shapes)[0])
    index = _cut_to_length(".shx", index, 2 * _FILE_LENGTH.unpack_from(index)[0])
    indexed_bytes = _HEADER_BYTES
    for word_offset, word_count in _RECORD_HEADER.iter_unpack(index[_HEADER_BYTES:]):
        start = 2 * word_offset + _RECORD_HEADER.size
        if start > len(shapes) or _RECORD_HEADER.unpack_from(shapes, 2 * word_offset)[1] != word_count:
            raise _create_mismatch_error("the .shx file is not the index of the .shp file")
        indexed_bytes = max(indexed_bytes, start + 2 * word_count)
    shape_count = len(index[_HEADER_BYTES:]) // _RECORD_HEADER.size
    # A shape that shrank in place leaves unused bytes, so only a further record number shows a mismatch.
    if shapes[indexed_bytes:].startswith((shape_count + 1).to_bytes(4)):
        raise _create_mismatch_error(f"the .shx file lists only the first {shape_count} shapes")
    return shape_count


def _cut_to_length(suffix: str, content: bytes, stated_bytes: int) -> bytes:
    if len(content) < stated_bytes:
        raise InputError(
            "malformed_file", f"the {suffix} file is damaged: it is shorter than its header states"
        )
    return content[:stated_bytes]


def _create_mismatch_error(cause: str) -> InputError:
    message = f"{cause}; the parts are from different versions of the shapefile, so export it again"
    return InputError("malformed_file", message, reason="mismatched_parts")
