"""The import subprocess: its results, its limits, and that it follows no reference in an upload."""

import select
import socket

import pytest

from cuesta.geometry.errors import InputError, InputTooLargeError
from cuesta.geometry.files import sandbox
from cuesta.geometry.files.limits import MAX_EXPANDED_BYTES, MAX_UPLOAD_BYTES
from cuesta.geometry.files.maps.items import MapOptions, import_map
from tests.support.paddock_files import make_geojson, make_kml, make_placemark, make_shapefile, make_zip
from tests.support.shapes import close_rings

GEOMETRY = close_rings([[172.6, -43.5], [172.61, -43.5], [172.61, -43.49]])
RING = GEOMETRY["coordinates"][0]


def import_paddocks(content, filename):
    return import_map(content, MapOptions(filename))


@pytest.fixture
def unvisited_url():
    """Provide the URL of a local listener. The test fails if anything connects to it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}/farm.kml"
        assert select.select([listener], [], [], 0)[0] == []


def test_projected_shapefile_is_imported(tmp_path):
    content = make_zip(make_shapefile(tmp_path, {"North": RING}, 2193))
    [paddock] = import_paddocks(content, "farm.zip").items
    assert (paddock.name, paddock.geometry) == ("North", GEOMETRY)


def test_kml_links_are_not_followed(tmp_path, unvisited_url):
    local_file = tmp_path / "private.kml"
    local_file.write_bytes(make_kml(make_placemark("Private", RING)))
    links = (
        f"<NetworkLink><Link><href>{url}</href></Link></NetworkLink>" for url in (unvisited_url, local_file)
    )
    styled = make_placemark("North", RING).replace(
        "</name>", f"</name><styleUrl>{unvisited_url}#a</styleUrl>"
    )
    result = import_paddocks(make_zip({"doc.kml": make_kml(*links, styled)}), "farm.kmz")
    assert [paddock.name for paddock in result.items] == ["North"]


def test_linked_crs_is_not_fetched(unvisited_url):
    content = make_geojson({"North": GEOMETRY}, crs={"type": "link", "properties": {"href": unvisited_url}})
    with pytest.raises(InputError, match="EPSG code") as error:
        import_paddocks(content, "farm.geojson")
    assert error.value.code == "unknown_crs"


def test_content_cannot_select_another_gdal_driver():
    content = b"<OGRVRTDataSource><OGRVRTLayer name='a'/></OGRVRTDataSource>"
    for disguised in (content, make_geojson({"North": GEOMETRY})):
        with pytest.raises(InputError, match="damaged"):
            import_paddocks(disguised, "farm.gpkg")


def test_projection_cannot_name_a_grid_file(tmp_path):
    parts = make_shapefile(tmp_path, {"North": RING}, 2193)
    parts["farm.prj"] = parts["farm.prj"][:-1] + f',EXTENSION["PROJ4_GRIDS","{tmp_path}/grid"]]'.encode()
    with pytest.raises(InputError, match="PROJ extension"):
        import_paddocks(make_zip(parts), "farm.zip")


def test_size_limits():
    with pytest.raises(InputError, match="empty"):
        import_paddocks(b"\n", "farm.kml")
    with pytest.raises(InputError, match="nested too deeply"):
        import_paddocks(b"[" * 100_000, "farm.json")
    with pytest.raises(InputTooLargeError, match="16 MiB"):
        import_paddocks(bytes(MAX_UPLOAD_BYTES + 1), "farm.kml")
    with pytest.raises(InputTooLargeError, match="expands beyond"):
        import_paddocks(make_zip({"doc.kml": bytes(MAX_EXPANDED_BYTES + 1)}), "farm.kmz")


def test_worker_is_ended_at_the_timeout(monkeypatch):
    content = make_geojson({"North": GEOMETRY})
    assert import_paddocks(content, "farm.geojson").items
    monkeypatch.setattr(sandbox, "WORKER_TIMEOUT_S", 0.001)
    with pytest.raises(InputTooLargeError, match="took over"):
        import_paddocks(content, "farm.geojson")
