"""The rows of an XLSX workbook that are hidden or filtered out. The workbook reader does not expose them."""

import io
import posixpath
from collections.abc import Iterator
from pathlib import PurePosixPath

from lxml import etree

from cuesta.geometry.files.archives import expand_archive

ZIP_SIGNATURE = b"PK\x03\x04"
WORKBOOK_MEMBER = PurePosixPath("xl/workbook.xml")
_RELATIONSHIPS_MEMBER = PurePosixPath("xl/_rels/workbook.xml.rels")


def find_hidden_rows(content: bytes) -> dict[str, frozenset[int]]:
    """Return the line numbers of the hidden rows by sheet name. The result is empty for other formats."""
    members = expand_archive(content) if content.startswith(ZIP_SIGNATURE) else {}
    targets = {
        attributes.get("Id"): attributes.get("Target", "")
        for attributes in _iterate_attributes(members.get(_RELATIONSHIPS_MEMBER), "Relationship")
    }
    rows_by_sheet = {}
    for attributes in _iterate_attributes(members.get(WORKBOOK_MEMBER), "sheet"):
        path = posixpath.normpath(posixpath.join("/xl", targets.get(attributes.get("id"), "")))
        worksheet = members.get(PurePosixPath(path.lower().lstrip("/")), b"")
        if b"hidden" in worksheet:
            rows_by_sheet[attributes.get("name", "")] = frozenset(_iterate_hidden_lines(worksheet))
    return rows_by_sheet


def _iterate_hidden_lines(worksheet: bytes) -> Iterator[int]:
    line_number = 0
    for attributes in _iterate_attributes(worksheet, "row"):
        number = attributes.get("r", "")
        line_number = int(number) if number.isdecimal() else line_number + 1
        if attributes.get("hidden") in ("1", "true"):
            yield line_number


def _iterate_attributes(document: bytes | None, tag: str) -> Iterator[dict[str, str]]:
    """Yield the attributes of each element `tag`, without any namespace."""
    if not document:
        return
    for _, element in etree.iterparse(
        io.BytesIO(document), tag=f"{{*}}{tag}", resolve_entities=False, recover=True
    ):
        yield {name.rpartition("}")[2]: value for name, value in element.items()}
        element.clear()
