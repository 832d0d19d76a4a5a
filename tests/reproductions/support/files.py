"""Builds and uploads import files."""

import io
import json
import tempfile
import urllib.error
import urllib.request
import uuid
import zipfile
from pathlib import Path
from urllib.parse import urlencode

import numpy
import pyogrio.raw
import shapely

from tests.reproductions.support.responses import OPENER
from tests.reproductions.support.shapes import build_paddock


def upload_file(ranch, kind, content, **parameters):
    """Post `content` to /imports/`kind`, and return (status, JSON body)."""
    request = urllib.request.Request(
        f"{ranch.cluster.url}/v1/ranches/{ranch.ranch_id}/imports/{kind}?{urlencode(parameters)}",
        content,
        {
            "Authorization": f"Bearer {ranch.cluster.admin_token}",
            "Content-Type": "application/octet-stream",
            "Idempotency-Key": uuid.uuid4().hex,
        },
    )
    try:
        response = OPENER.open(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.loads(response.read())


def build_archive(contents_by_name):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in contents_by_name.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def read_directory(directory):
    return {path.name: path.read_bytes() for path in Path(directory).iterdir()}


def write_layer(path, geometries_by_name, **options):
    geometries = [shapely.geometry.shape(geometry).wkb for geometry in geometries_by_name.values()]
    pyogrio.raw.write(
        str(path),
        numpy.array(geometries, object),
        [numpy.array(list(geometries_by_name), object)],
        ["name"],
        geometry_type="Polygon",
        crs="EPSG:4326",
        **options,
    )


def build_shapefile(geometries_by_name, **options):
    """Return the contents of farm.shp and its sidecar files by file name."""
    with tempfile.TemporaryDirectory() as directory:
        write_layer(Path(directory, "farm.shp"), geometries_by_name, **options)
        return read_directory(directory)


def build_paddocks(names):
    return {name: build_paddock(index) for index, name in enumerate(names)}


def build_workbook(rows, dimension=None):
    """Return an XLSX file. A cell is text, or a tuple of its type attribute and its inner XML."""
    namespace = "http://schemas.openxmlformats.org"
    main, relationships = (
        f"{namespace}/spreadsheetml/2006/main",
        f"{namespace}/officeDocument/2006/relationships",
    )
    content_type = "application/vnd.openxmlformats-officedocument.spreadsheetml"

    def format_cell(reference, cell):
        cell_type, content = cell if isinstance(cell, tuple) else ("inlineStr", f"<is><t>{cell}</t></is>")
        return f'<c r="{reference}" t="{cell_type}">{content}</c>'

    def format_relationship(kind, target):
        return (
            f'<Relationships xmlns="{namespace}/package/2006/relationships">'
            f'<Relationship Id="rId1" Type="{relationships}/{kind}" Target="{target}"/></Relationships>'
        )

    sheet_data = "".join(
        f'<row r="{number}">'
        + "".join(format_cell(f"{letter}{number}", cell) for letter, cell in zip("ABCDEF", row, strict=False))
        + "</row>"
        for number, row in enumerate(rows, 1)
    )
    dimension_element = f'<dimension ref="{dimension}"/>' if dimension else ""
    return build_archive(
        {
            "[Content_Types].xml": f'<Types xmlns="{namespace}/package/2006/content-types">'
            '<Default Extension="rels" '
            'ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
            f'<Override PartName="/xl/workbook.xml" ContentType="{content_type}.sheet.main+xml"/>'
            '<Override PartName="/xl/worksheets/sheet1.xml" '
            f'ContentType="{content_type}.worksheet+xml"/></Types>',
            "_rels/.rels": format_relationship("officeDocument", "xl/workbook.xml"),
            "xl/_rels/workbook.xml.rels": format_relationship("worksheet", "worksheets/sheet1.xml"),
            "xl/workbook.xml": f'<workbook xmlns="{main}" xmlns:r="{relationships}">'
            '<sheets><sheet name="Collars" sheetId="1" r:id="rId1"/></sheets></workbook>',
            "xl/worksheets/sheet1.xml": "<worksheet "
            f'xmlns="{main}">{dimension_element}<sheetData>{sheet_data}</sheetData></worksheet>',
        }
    )
