"""Under random operations, change sets, plans, versions, readiness and proofs agree with each other."""

import random

import pytest

from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.plans import PADDOCKS, name_fence

OPERATION_COUNT = 80
HERD_IDS = [HERD_ID, HERD_ID, "cows", "bulls"]


def draw_request(farmer, generator, day, dev_euis, history):
    choose = generator.choice
    herd_id = choose(HERD_IDS)
    collars = generator.sample(dev_euis, choose([1, 2]))
    times = [farmer.get_time(day + offset).isoformat() for offset in generator.sample(range(1, 5), 3)]
    policy = choose(["keep", "keep", "cancel"])
    consent = {"confirm_fence_removal": True}
    move = {"geometry": choose([*PADDOCKS.values(), None]), "activate_at": choose([None, times[0]])}
    move["scheduled_moves"] = policy
    plan = [{"paddock_id": choose("ABC"), "activate_at": time} for time in times[: choose(range(4))]]
    edit_id, change_id = (choose(items)["id"] for items in history)
    return choose(
        [
            *[("POST", "/edits?", move | {"herd_id": herd_id})] * 3,
            *[("POST", "/edits?", move | {"dev_euis": collars, "until": choose([None, None, times[1]])})] * 3,
            *[("POST", f"/edits/{edit_id}/undo?scheduled_moves={policy}&", None)] * 2,
            *[("POST", f"/changes/{change_id}/undo?", None)] * 2,
            ("POST", f"/edits/{edit_id}/cancel?", None),
            ("POST", "/transit-moves?", move | {"herd_id": herd_id, "activate_at": times[0]}),
            ("PUT", f"/herds/{herd_id}/plan?", {"moves": plan}),
            ("POST", "/rejoin?", {"dev_euis": collars}),
            ("POST", choose(["/release?", "/release/undo?", "/release/undo?"]), None),
            (
                "POST",
                "/collars?",
                consent | {"collars": [{"dev_eui": each, "herd_id": herd_id} for each in collars]},
            ),
            ("PATCH", f"/collars/{collars[0]}?", consent | {"herd_id": herd_id}),
            ("POST", f"/collars/{collars[0]}/replace?", {"dev_eui": choose(dev_euis)}),
            ("POST", f"/herds/{herd_id}/merge?", consent | {"herd_ids": [choose(HERD_IDS)]}),
            ("PATCH", f"/herds/{herd_id}?", {"id": choose(HERD_IDS)}),
        ]
    )


async def read_plans(farmer):
    """Return each collar's due fence, and its pending ones by time."""
    plans = {}
    for collar in (await farmer.get("/collars"))["items"]:
        plan = await farmer.get(f"/collars/{collar['dev_eui']}/plan")
        moves = {move["starts_at"]: name_fence(move["edit"]) for move in plan["moves"]}
        plans[collar["dev_eui"]] = name_fence(plan["current"] and plan["current"]["edit"]), moves
    return plans


def assert_every_loss_is_listed(before, after, changes):
    listed_fences = {
        dev_eui: name_fence(each["after"]) for each in changes["fences"] for dev_eui in each["dev_euis"]
    }
    dropped_times = {move["activate_at"] for move in changes["dropped_moves"]}
    for dev_eui in before.keys() & after.keys():
        assert after[dev_eui][0] == listed_fences.get(dev_eui, before[dev_eui][0])
        assert {time for time, _ in before[dev_eui][1].items() - after[dev_eui][1].items()} <= dropped_times


@pytest.mark.parametrize("seed", [1])
async def test_every_view_agrees_after_each_operation(farmer, collars, seed):
    generator = random.Random(seed)
    dev_euis = collars + allocate_dev_euis(1)
    day = 0
    plans = await read_plans(farmer)
    for _ in range(OPERATION_COUNT):
        history = [(await farmer.get(path, limit=4))["items"] for path in ("/edits", "/changes")]
        method, path, body = draw_request(farmer, generator, day, dev_euis, history)
        preview = await farmer.ranch.send_request(method, f"{path}dry_run=true", body)
        assert preview.status < 500
        if preview.status == 200:
            changes = preview.json["changes"]
            reply = await farmer.ranch.send_request(
                method, f"{path}expected_changes={changes['digest']}", body
            )
            assert reply.status in (200, 201), reply.text
            earlier_plans = plans
            plans = await read_plans(farmer)
            assert_every_loss_is_listed(earlier_plans, plans, changes)
        if generator.random() < 0.2:
            assert await farmer.deliver(round_count=2) == [fence for fence, _ in plans.values()]
            assert {herd["readiness"] for herd in (await farmer.get("/herds"))["items"]} <= {
                "ready",
                "no_fence",
            }
            farmer.set_day(day := day + 1)
            await farmer.ranch.check_rollouts()
            plans = await read_plans(farmer)
            dev_eui = generator.choice(sorted(plans))
            edits = (await farmer.get("/proof", dev_eui=dev_eui))["statement"]["edits"]
            due = [
                each
                for edit in edits
                for each in edit["assignments"]
                if each["due_from"] and not each["due_until"]
            ]
            assert (
                sum(each["version"] for each in due)
                == (await farmer.get(f"/collars/{dev_eui}"))["due_version"]
            )
