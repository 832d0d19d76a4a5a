"""The commands that save one geometry."""

import pytest

from tests.support.api import EAST_PADDOCK, WEST_PADDOCK, collect_items
from tests.support.paddock_files import make_geojson


async def list_hazard_names(ranch):
    return sorted(each.name for each in await collect_items(ranch.client.list_features("hazard")))


async def test_saving_a_former_name_keeps_the_renamed_feature(run_as_farmer, ranch):
    feature_id = (await run_as_farmer("hazards save Road west.json --json"))["id"]
    await ranch.send_request("PUT", f"/hazards/{feature_id}", {"name": "Highway", "geometry": EAST_PADDOCK})
    await run_as_farmer("hazards save Road west.json")
    await run_as_farmer("hazards save Road west.json")
    assert await list_hazard_names(ranch) == ["Highway", "Road"]


async def test_an_id_selects_only_among_features_of_one_name(run_as_farmer, ranch):
    body = {"name": "Highway", "geometry": EAST_PADDOCK}
    await ranch.send_request("PUT", "/hazards/road", body)
    assert "is the id of 'Highway'" in await run_as_farmer("hazards save road west.json", 2)
    await ranch.send_request("PUT", "/hazards/other", body)
    await run_as_farmer("hazards save road west.json")
    assert await list_hazard_names(ranch) == ["Highway", "Highway"]


@pytest.mark.parametrize("is_in_geometry", [False, True])
async def test_a_coordinate_system_is_converted_as_in_an_import(run_as_farmer, tmp_path, is_in_geometry):
    members = {"crs": {"type": "name", "properties": {"name": "EPSG:4272"}}}  # NZGD49 is 200 m from WGS 84.
    geometry = WEST_PADDOCK | members if is_in_geometry else WEST_PADDOCK
    (tmp_path / "old.json").write_bytes(make_geojson({"West": geometry}, **{} if is_in_geometry else members))
    [expected] = (await run_as_farmer("paddocks import old.json --dry-run --json"))["features"]
    assert expected["geometry"] != (await run_as_farmer("paddocks save West west.json --json"))["geometry"]
    for command in ("paddocks save West old.json", "move heifers --geometry old.json"):
        assert (await run_as_farmer(f"{command} --json"))["geometry"] == expected["geometry"]
