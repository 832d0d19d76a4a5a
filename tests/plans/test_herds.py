"""Splitting, merging and the other changes to herds and collars."""

import pytest

from tests.support.api import HERD_ID, allocate_dev_euis, assert_problem
from tests.support.plans import list_names


@pytest.mark.parametrize("route", ["patch", "registration", "split"])
async def test_a_new_herd_keeps_the_fence_and_plan_of_its_collars(farmer, collars, route):
    await farmer.move("B", day=1)
    await farmer.deliver()
    before = await farmer.get(f"/collars/{collars[0]}")
    requests = {
        "patch": ("PATCH", f"/collars/{collars[0]}", {"herd_id": "Cows"}),
        "registration": ("POST", "/collars", {"collars": [{"dev_eui": collars[0], "herd_id": "Cows"}]}),
        "split": ("POST", "/herds", {"id": "Cows", "dev_euis": ["nz -0"]}),
    }
    result = await farmer.send(*requests[route])

    assert await farmer.get_herd_plan("Cows") == ["A", "B"]
    assert await farmer.get(f"/collars/{collars[0]}") == before | {"herd_id": "Cows"}
    assert (await farmer.get_herd("Cows"))["readiness"] == "ready"
    changes = result["changes"]
    assert changes["created_herds"] == [{"herd_id": "Cows", "copied_from": HERD_ID}]
    assert changes["fences"] == changes["dropped_moves"] == []
    farmer.set_day(1)
    assert await farmer.deliver() == ["B"] * 3


async def test_a_copied_plan_is_independent(farmer, collars):
    await farmer.move("B")
    move = await farmer.move("C", day=1)
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.cancel(move)
    await farmer.undo((await farmer.get_herd("cows"))["current_edit"], scheduled_moves="keep")
    assert (await farmer.get_herd_plan(), await farmer.get_herd_plan("cows")) == (["B"], ["A", "C"])
    farmer.set_day(1)
    assert await farmer.deliver() == ["C", "B", "B"]


async def test_the_farmer_chooses_between_different_plans(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.move("B", "cows")
    await farmer.post("/herds", {"id": "mixed", "dev_euis": collars[:2]}, refusal="plans_differ")
    await farmer.post("/herds", {"id": "mixed", "dev_euis": collars[:2], "copy_plan_from": "cows"})
    assert await farmer.deliver() == ["B", "B", "A"]


async def test_joining_an_unfenced_herd_requires_confirmation(farmer, collars):
    await farmer.post("/herds", {"id": "yard"})
    await farmer.post("/herds/yard/collars", {"dev_euis": collars[:1]}, refusal="fence_removal")
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "yard"}, refusal="fence_removal")
    await farmer.post("/herds/yard/merge", {"herd_ids": [HERD_ID]}, refusal="fence_removal")
    assert await farmer.deliver() == ["A"] * 3
    await farmer.post("/herds/yard/collars", {"dev_euis": collars[:1], "confirm_fence_removal": True})
    assert await farmer.deliver() == [None, "A", "A"]


async def test_a_transfer_removes_a_fence_only_with_confirmation(server, farmer, neighbour, collars):
    await farmer.move("B", day=1)
    path = f"/v1/ranches/{farmer.ranch.id}/collars/{collars[0]}/transfer"
    request = {"ranch_id": neighbour.ranch.id, "herd_id": HERD_ID}
    assert_problem(await server.send_request("POST", path, request), 409, "fence_removal")
    reply = await server.send_request("POST", path, request | {"confirm_fence_removal": True})
    assert (reply.json["animal_id"], list_names(reply.json["former_changes"]["dropped_moves"])) == (
        f"NZ-0 ({farmer.ranch.id})",
        ["B"],
    )
    neighbour.devices = farmer.devices
    assert await neighbour.deliver() == [None] * 4


async def test_a_merge_gives_the_remaining_herds_plan_and_lists_what_is_lost(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:2]})
    await farmer.move("B", "cows")
    await farmer.move("Pen", collars[:1])
    await farmer.move("C", "cows", day=1)
    changes = (await farmer.post(f"/herds/{HERD_ID}/merge", {"herd_ids": ["cows"]}))["changes"]
    assert (list_names(changes["dropped_moves"]), changes["penned_dev_euis"]) == (["C"], collars[:1])
    assert await farmer.deliver() == ["Pen", "A", "A"]
    await farmer.get("/herds/cows", refusal="not_found")


async def test_a_renamed_herd_keeps_its_plan_and_history(farmer):
    edit = await farmer.move("B")
    await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "cows"})
    assert len((await farmer.get("/edits", herd_id="cows"))["items"]) == 2
    assert len((await farmer.get("/collars", herd_id="cows"))["items"]) == 3
    await farmer.undo(edit)
    assert await farmer.get_herd_plan("cows") == ["A"]


async def test_only_an_empty_herd_can_be_deleted(farmer, collars):
    await farmer.post("/herds", {"id": HERD_ID}, refusal="herd_exists")
    await farmer.send("DELETE", f"/herds/{HERD_ID}", refusal="herd_not_empty")
    for dev_eui in collars:
        await farmer.send("DELETE", f"/collars/{dev_eui}")
    await farmer.send("DELETE", f"/herds/{HERD_ID}")
    assert (await farmer.get("/herds"))["items"] == []


async def test_a_collar_that_another_animal_wears_is_no_replacement(farmer, collars):
    await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": collars[1]}, refusal="collar_in_use")
    assert [each["animal_id"] for each in (await farmer.get("/collars"))["items"]] == ["NZ-0", "NZ-1", "NZ-2"]


async def test_ear_tags_name_collars_and_are_unique(farmer, collars):
    await farmer.send("PATCH", "/collars/nz-0", {"animal_id": "ES 0810 Ñ/17"})
    assert (await farmer.ranch.client.get_collar("es0810ñ/17")).dev_eui == collars[0]
    await farmer.send("PATCH", "/collars/NZ-1", {"animal_id": "es0810ñ/17"}, refusal="ear_tag_in_use")
    swapped = [
        {"dev_eui": collars[index], "herd_id": HERD_ID, "animal_id": f"NZ-{3 - index}"} for index in (1, 2)
    ]
    await farmer.post("/collars", {"collars": swapped})
    [spare] = allocate_dev_euis(1)
    await farmer.post("/collars/NZ-2/replace", {"dev_eui": spare})
    await farmer.move("Pen", ["nz-2"])
    assert await farmer.deliver() == ["A", "A", "Pen"]


async def test_a_ranch_keeps_an_omitted_name(farmer):
    assert (await farmer.send("PUT", "", {"time_zone": "Europe/Madrid"}))["name"] == "La Loma"
