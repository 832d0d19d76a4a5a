"""Collars that change their herd, animal or ranch between a change and its undo."""

from dataclasses import replace
from importlib.resources import files

import pytest

from cuesta.storage.collars.collar_states import find_ranch_ids
from tests.support.api import ADMIN_TOKEN, HERD_ID, allocate_dev_euis, expect_refusal
from tests.support.plans import Farmer, list_names
from tests.support.risks import list_codes


def find_warning(result, code):
    [warning] = [each for each in result["warnings"] if each["code"] == code]
    return warning


@pytest.mark.parametrize("operation", ["merge", "join", "update"])
async def test_loss_of_a_suspended_fence_needs_confirmation_and_is_named(farmer, collars, operation):
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "evacuated"})
    method, path, body = {
        "merge": ("POST", "/herds/evacuated/merge", {"herd_ids": [HERD_ID]}),
        "join": ("POST", "/herds/evacuated/collars", {"dev_euis": collars}),
        "update": ("PATCH", f"/collars/{collars[0]}", {"herd_id": "evacuated"}),
    }[operation]
    await farmer.send(method, path, body, refusal="fence_removal")
    result = await farmer.send(method, path, body | {"confirm_fence_removal": True})
    assert list_names(find_warning(result, "drops_suspended_moves")["moves"]) == ["A"]


async def test_import_needs_confirmation_to_remove_a_suspended_fence(farmer, collars):
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "evacuated"})
    content = f"dev_eui,herd\n{collars[0]},evacuated\n".encode()
    preview = await farmer.ranch.client.import_collars(content, dry_run=True)
    with expect_refusal(409, "fence_removal"):
        await farmer.ranch.client.import_collars(content, expected_changes=preview.digest)


@pytest.mark.parametrize("is_released_again", [False, True])
async def test_suspended_pen_lasts_through_a_change_to_a_herd_that_was_fenced(
    farmer, collars, is_released_again
):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.move("Pen", collars[:1])
    await farmer.post("/release")
    await farmer.move("B", "cows")
    if is_released_again:
        await farmer.post("/release")
    result = await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "cows"})
    assert "drops_suspended_moves" not in list_codes(result)
    assert (await farmer.deliver())[0] == (None if is_released_again else "Pen")
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["Pen", "A", "B"]


async def test_joining_a_released_herd_revives_no_pen_that_has_resumed_and_ended(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.move("Pen", collars[:1])
    await farmer.post("/release")
    await farmer.post(f"/herds/{HERD_ID}/undo")
    await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "cows", "confirm_fence_removal": True})
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["A"] * 3


@pytest.mark.parametrize("is_transfer", [False, True])
async def test_collar_that_leaves_service_names_its_suspended_pen(farmer, neighbour, collars, is_transfer):
    await neighbour.move("A")
    await farmer.move("Pen", collars[:2])
    await farmer.post("/release")
    if is_transfer:
        body = {"ranch_id": neighbour.ranch.id, "herd_id": HERD_ID}
        result = await Farmer(replace(farmer.ranch, token=ADMIN_TOKEN)).post(
            f"/collars/{collars[0]}/transfer", body
        )
    else:
        result = await farmer.send("DELETE", f"/collars/{collars[0]}")
    warning = find_warning(result, "drops_suspended_moves")
    assert (list_names(warning["moves"]), warning["dev_euis"]) == (["Pen"], collars[:1])


async def test_merge_of_released_herds_with_one_plan_loses_nothing(farmer, collars):
    await farmer.move("B", day=1)
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.move("Pen", collars[:1], scheduled_moves="cancel")
    await farmer.post("/release")
    assert list_codes(await farmer.post("/herds/cows/merge", {"herd_ids": [HERD_ID]})) == []
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["Pen", "A", "A"]


async def test_suspended_pen_ends_only_at_a_move_after_the_change_of_herd(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.move("B", day=5)
    await farmer.move("C", "cows", day=1)
    await farmer.move("D", "cows", day=3)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.post("/release")
    farmer.set_day(2)
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "cows"})
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["Pen", "A", "C"]
    farmer.set_day(3)
    assert await farmer.deliver() == ["D", "A", "D"]


@pytest.mark.parametrize("path", ["/release", "/rejoin"])
async def test_undo_gives_a_reused_collar_no_former_pen(farmer, collars, path):
    await farmer.move("Pen", collars[:2])
    change = (await farmer.post(path, {"dev_euis": collars[:2]} if path == "/rejoin" else None))["changes"]
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.post(
        "/collars", {"collars": [{"dev_eui": collars[0], "herd_id": HERD_ID, "animal_id": "Y"}]}
    )
    await farmer.post(f"/changes/{change['id']}/undo")
    assert await farmer.deliver() == ["A", "Pen", "A"]


async def test_migration_removes_the_pen_that_an_earlier_release_left_to_a_retired_collar(farmer, collars):
    await farmer.move("Pen", collars[:2])
    change_id = (await farmer.post("/release"))["changes"]["id"]
    database = farmer.ranch.database
    [(patch,)] = await database.fetch("SELECT patch::text FROM changes WHERE change_id = $1", change_id)
    farmer.set_day(1)
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.post(
        "/collars", {"collars": [{"dev_eui": collars[0], "herd_id": HERD_ID, "animal_id": "Y"}]}
    )
    migration = files("cuesta.storage") / "migrations/0060_patches_of_former_collars.sql"
    async with database.write() as connection:
        await connection.execute(
            "UPDATE changes SET patch = $2::text::json WHERE change_id = $1", change_id, patch
        )
        await connection.execute(migration.read_text())
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["A", "Pen", "A"]


@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
async def test_retirement_keeps_an_undelivered_release(farmer, collars, is_replaced, is_undone):
    await farmer.post("/release")
    await farmer.move("B", day=1)
    if is_replaced:
        await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": allocate_dev_euis(1)[0]})
    else:
        await farmer.send("DELETE", f"/collars/{collars[0]}")
    if is_undone:
        await farmer.post("/release/undo")
    await farmer.deliver()
    device = farmer.devices[collars[0]]
    assert (bool(device.active.fence.rings), device.stored.version) == (is_undone, 0)


async def test_directory_has_a_retired_collar_only_while_it_awaits_a_release(farmer, collars):
    database = farmer.ranch.database
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    assert await find_ranch_ids(database, collars[:1]) == {}
    await farmer.post("/release")
    assert await find_ranch_ids(database, collars[:1]) == {collars[0]: farmer.ranch.id}
    await farmer.deliver()
    assert await find_ranch_ids(database, collars[:1]) == {}


async def test_restored_release_reaches_a_retired_collar(farmer, collars):
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.post("/release")
    undo = await farmer.post("/release/undo")
    result = await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    assert find_warning(result, "releases_retired_collars")["dev_euis"] == collars[:1]
    assert await farmer.deliver(round_count=1) == [None] * 3


@pytest.mark.parametrize("silent_index", [0, 2])
async def test_progress_of_a_release_covers_all_herds_after_a_cancellation(farmer, collars, silent_index):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    release = await farmer.post("/release")
    await farmer.cancel(await farmer.move("B", "cows", day=1))
    await farmer.deliver(silent=[collars[silent_index]])
    edit = (await farmer.get("/release"))["edit"]
    assert (edit["id"], edit["progress"]["confirmed"], edit["progress"]["pending"]) == (release["id"], 2, 1)


@pytest.mark.parametrize("is_penned", [False, True])
async def test_retirement_sends_no_release_to_a_collar_that_was_fenced_again(farmer, collars, is_penned):
    await farmer.post("/herds", {"id": "spares"})
    await farmer.post("/release")
    await farmer.move("A", collars[:1] if is_penned else HERD_ID)
    result = await farmer.send("DELETE", f"/collars/{collars[0]}")
    assert "releases_retired_collars" not in list_codes(result)
    await farmer.deliver()
    assert farmer.devices[collars[0]].active.fence.rings


async def test_retirement_warns_of_the_release_that_it_keeps(farmer, collars):
    await farmer.post("/release")
    result = await farmer.send("DELETE", f"/collars/{collars[0]}")
    assert find_warning(result, "releases_retired_collars")["dev_euis"] == collars[:1]


async def test_pen_that_ended_during_a_release_stays_ended_after_a_change_of_herd(farmer, collars):
    await farmer.post("/herds", {"id": "spares"})
    await farmer.move("B", day=1)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.post("/release")
    farmer.set_day(2)
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "spares"}, refusal="fence_removal")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["B"] * 3


async def test_collar_with_a_suspended_fence_is_no_replacement(farmer, collars):
    await farmer.send("PATCH", f"/collars/{collars[1]}", {"animal_id": None})
    await farmer.post("/release")
    await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": collars[1]}, refusal="collar_in_use")


async def test_replacement_is_no_retry_once_the_new_collar_is_retired(farmer, collars):
    [dev_eui] = allocate_dev_euis(1)
    request = f"/collars/{collars[0]}/replace", {"dev_eui": dev_eui}
    for _ in range(2):
        await farmer.post(*request)
    await farmer.send("DELETE", f"/collars/{dev_eui}")
    await farmer.post(*request, refusal="not_found")
