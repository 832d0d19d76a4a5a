"""A write saves what was reviewed, and its repetition tells the same result."""

import pytest

from tests.support.api import HERD_ID, WEST_PADDOCK, allocate_dev_euis, assert_problem
from tests.support.paddock_files import make_geojson

EDIT = {"herd_id": HERD_ID, "geometry": WEST_PADDOCK}


async def review_edit(ranch):
    """Return the path that saves the reviewed result."""
    preview = await ranch.send_request("POST", "/edits?dry_run=true", EDIT)
    return f"/edits?expected_changes={preview.json['changes']['digest']}"


async def test_each_hazard_that_is_recorded_during_a_review_needs_another_review(ranch):
    for name in ("Bog", "Road"):
        path = await review_edit(ranch)
        await ranch.send_request("PUT", f"/hazards/{name}", {"name": name, "geometry": WEST_PADDOCK})
        assert_problem(await ranch.send_request("POST", path, EDIT), 409, "plan_changed", "warnings")
    assert (await ranch.send_request("POST", await review_edit(ranch), EDIT)).status == 201


async def test_a_review_stays_valid_while_the_animals_of_a_warning_move(ranch):
    await ranch.report_contact(ranch.dev_euis[0], (-300, 100))
    path = await review_edit(ranch)
    await ranch.report_contact(ranch.dev_euis[1], (-400, 100))
    reply = await ranch.send_request("POST", path, EDIT)
    assert reply.status == 201
    assert "animals_outside" in [each["code"] for each in reply.json["warnings"]]


async def test_a_review_stays_valid_when_a_risk_disappears(ranch):
    await ranch.report_contact(ranch.dev_euis[0], (-300, 100), age_s=10)
    path = await review_edit(ranch)
    await ranch.report_contact(ranch.dev_euis[0])
    assert await review_edit(ranch) != path
    assert (await ranch.send_request("POST", path, EDIT)).status == 201


@pytest.mark.parametrize("kind", ["collars", "paddocks"])
async def test_a_repeated_import_returns_its_first_result(ranch, kind):
    path, content = {
        "collars": (f"/imports/collars?herd_id={HERD_ID}", f"dev_eui\n{allocate_dev_euis(1)[0]}".encode()),
        "paddocks": ("/imports/paddocks?filename=a.json", make_geojson({"West": WEST_PADDOCK})),
    }[kind]
    first, second = [
        await ranch.send_request("POST", path, content, {"Idempotency-Key": "a"}) for _ in range(2)
    ]
    assert '"status":"new"' in first.text
    assert second.json == first.json
