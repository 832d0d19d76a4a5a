"""Imports are all or nothing, and exports can be read back."""

import csv
import io
import random

import pytest

from cuesta.schema.collars import CollarUpdate
from cuesta.schema.features import FeatureRequest
from tests.support.api import EAST_PADDOCK, WEST_PADDOCK, allocate_dev_euis, collect_items, expect_refusal
from tests.support.paddock_files import make_geojson
from tests.support.shapes import make_polygon, make_star


async def get_paddocks(ranch):
    return {paddock.name: paddock async for paddock in ranch.client.list_features("paddock")}


async def test_a_bad_row_is_named_and_no_collar_is_imported(ranch):
    first, second = allocate_dev_euis(2)
    with expect_refusal(422, "invalid_request") as caught:
        await ranch.client.import_collars(f"dev_eui,herd\n{first},calves\n{second},a/b\n".encode())
    assert str(caught.value).startswith("line 3: herd_id")
    assert (await ranch.client.get_ranch()).collar_count == 3

    content = f"DevEUI;Ear tag\n{first};C1\n{ranch.dev_euis[0]};C2\n".encode()
    result = await ranch.client.import_collars(content, herd_id="calves")
    assert (result.collar_count, result.created_count) == (2, 1)
    assert len(await collect_items(ranch.client.list_collars(herd_id="calves"))) == 2


async def test_a_simplification_is_saved_only_on_approval_and_as_proposed(ranch):
    detailed = make_polygon(make_star(random.Random(1), 60, 400, variation=0.05))
    content = make_geojson({"West": WEST_PADDOCK, "Río / 2": detailed})
    proposal = await ranch.client.import_paddocks("farm.geojson", content, dry_run=True)
    assert proposal.features[1].simplification.original_corner_count == 60
    assert proposal.features[1].simplification.lost_area_ha > 0
    with expect_refusal(422, "simplification_required"):
        await ranch.client.import_paddocks("farm.geojson", content)
    assert await get_paddocks(ranch) == {}

    await ranch.client.import_paddocks("farm.geojson", content, approve_simplification=True)
    assert (await get_paddocks(ranch))["Río / 2"].geometry == proposal.features[1].geometry


async def test_an_import_overwrites_a_different_paddock_only_on_request(ranch):
    drawn = await ranch.client.put_feature(
        "paddock", "drawn", FeatureRequest(name="A", geometry=WEST_PADDOCK)
    )
    content = make_geojson({"A": EAST_PADDOCK, "B": WEST_PADDOCK})
    with expect_refusal(409, "feature_exists"):
        await ranch.client.import_paddocks("farm.geojson", content)
    assert await get_paddocks(ranch) == {"A": drawn}

    result = await ranch.client.import_paddocks("farm.geojson", content, replace=True)
    assert result.notes == ["A: differs from the saved paddock of that name, which it replaces"]
    paddocks = await get_paddocks(ranch)
    assert (paddocks.keys(), paddocks["A"].id, round(paddocks["A"].area_ha)) == ({"A", "B"}, "drawn", 6)


@pytest.mark.parametrize("file_format", ["geojson", "kml"])
async def test_importing_an_export_changes_nothing(ranch, file_format):
    clockwise = WEST_PADDOCK | {"coordinates": [WEST_PADDOCK["coordinates"][0][::-1]]}
    await ranch.client.put_feature("paddock", "a", FeatureRequest(name="<b>A & B</b>", geometry=clockwise))
    expected = await get_paddocks(ranch)
    content = await ranch.client.export_paddocks(file_format)
    assert (await ranch.client.import_paddocks(f"farm.{file_format}", content)).notes == []
    assert await get_paddocks(ranch) == expected


async def test_the_status_export_keeps_a_formula_as_text(ranch):
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id="=1+1"))
    await ranch.report_contact(ranch.dev_euis[0], offset_m=(0, 0))
    await ranch.acknowledge_edit(await ranch.move_herd(), ranch.dev_euis[:1])
    rows = list(csv.DictReader(io.StringIO((await ranch.client.export_status()).decode("utf-8-sig"))))
    assert [row["status"] for row in rows] == ["synced", "pending", "pending"]
    assert (rows[0]["animal_id"], rows[0]["latitude"]) == ("'=1+1", "-43.5")
