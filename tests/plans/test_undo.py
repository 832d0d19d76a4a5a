"""Undo, cancellation and the emergency release."""

from dataclasses import replace

import pytest

from cuesta.protocol.report import HandoverState
from cuesta.risk.warnings import Finding, Risk, build_warnings
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.operations.reviews import compute_risk_digests, is_reviewed
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.plans import Farmer, list_names
from tests.support.risks import PLAN_PATH, deliver_plan, save_plan


async def save_transit_move(farmer, day, **fields):
    start = farmer.get_time(day - 0.1).isoformat()
    saved = await farmer.move("C", day=day, path="/transit-moves", transit_start_at=start, **fields)
    return saved["transit"], saved["destination"]


async def retime_moves(farmer, edits, days):
    moves = [
        {"id": edit["id"], "activate_at": farmer.get_time(day).isoformat()}
        for edit, day in zip(edits, days, strict=True)
    ]
    return await farmer.send("PUT", PLAN_PATH, {"moves": moves})


async def test_a_collar_whose_move_was_cancelled_returns_with_its_herd(farmer, collars):
    edit = await farmer.move("B")
    await farmer.cancel(await farmer.move("Pen", collars[:1], day=1))
    await farmer.undo(edit)
    assert await farmer.deliver() == ["A"] * 3


async def test_an_undo_leaves_a_collar_that_has_joined_another_herd(farmer, collars):
    await farmer.post("/collars", {"collars": [{"dev_eui": allocate_dev_euis(1)[0], "herd_id": "yard"}]})
    removal = await farmer.move(None)
    await farmer.deliver()
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"herd_id": "yard"})
    await farmer.undo(removal)
    assert await farmer.deliver() == [None, "A", "A", None]


async def test_undoing_a_cancellation_restores_the_move(farmer):
    cancellation = await farmer.cancel(await farmer.move("B", day=1))
    await farmer.undo(cancellation)
    assert await farmer.get_herd_plan() == ["A", "B"]
    await farmer.undo(cancellation, refusal="superseded")


async def test_the_latest_change_is_named_and_then_undone(farmer):
    await farmer.move("B", day=1)
    path = f"/changes/{(await farmer.get_herd())['last_change']['id']}/undo"
    changes = (await farmer.post(path, dry_run="true"))["changes"]
    assert (changes["fences"], list_names(changes["dropped_moves"])) == ([], ["B"])
    assert await farmer.get_herd_plan() == ["A", "B"]
    undo = await farmer.post(path, expected_changes=changes["digest"])
    assert await farmer.get_herd_plan() == ["A"]
    await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    assert await farmer.get_herd_plan() == ["A", "B"]


async def test_an_undo_does_not_cancel_a_colleagues_later_move(farmer):
    colleague = Farmer(replace(farmer.ranch, token=(await farmer.ranch.admin.create_token("Luis")).token))
    edit = await farmer.move("B")
    await colleague.move("C", day=1)
    problem = await farmer.undo(edit, scheduled_moves="cancel", refusal="plan_changed")
    assert (problem["parameters"]["author"], problem["parameters"]["paddock_name"]) == ("Luis", "C")

    digest = (await farmer.undo(edit, scheduled_moves="keep", dry_run="true"))["changes"]["digest"]
    await colleague.move("D", day=2)
    await farmer.undo(edit, scheduled_moves="keep", expected_changes=digest, refusal="plan_changed")
    assert await farmer.get_herd_plan() == ["B", "C", "D"]


@pytest.mark.parametrize("collection", ["edits", "changes"])
async def test_an_undo_drops_a_colleagues_transit_fence_only_after_a_review(farmer, collection):
    colleague = Farmer(replace(farmer.ranch, token=(await farmer.ranch.admin.create_token("Luis")).token))
    edit = await farmer.move("B", day=1)
    await colleague.move("C", day=2, path="/transit-moves")
    path = f"/{collection}/{edit['id'] if collection == 'edits' else edit['changes']['id']}/undo"
    assert (await farmer.post(path, refusal="plan_changed"))["parameters"]["author"] == "Luis"
    review = await farmer.post(path, dry_run="true")
    assert ("drops_moves", "caution") in [(each["code"], each["severity"]) for each in review["warnings"]]
    await farmer.post(path, expected_changes=review["changes"]["digest"])
    assert await farmer.get_herd_plan() == ["A", "C"]


async def test_a_restored_release_suspends_a_colleagues_pen_only_after_a_review(farmer, collars):
    colleague = Farmer(replace(farmer.ranch, token=(await farmer.ranch.admin.create_token("Luis")).token))
    await farmer.post("/release")
    path = f"/changes/{(await farmer.post('/release/undo'))['changes']['id']}/undo"
    await colleague.move("Pen", collars[:1])
    await farmer.post(path, refusal="plan_changed")
    review = await farmer.post(path, dry_run="true")
    assert ("drops_moves", "caution") in [(each["code"], each["severity"]) for each in review["warnings"]]
    await farmer.post(path, expected_changes=review["changes"]["digest"])
    assert await farmer.get_herd_plan() == [None]


@pytest.mark.parametrize("herd_count", [2, 401, 402])
def test_a_review_covers_a_risk_that_has_disappeared_for_one_herd(herd_count):
    findings = [Finding(Risk("keeps_fence", "caution"), f"herd-{index}", None) for index in range(herd_count)]
    fewer, more = (compute_risk_digests(build_warnings(each)) for each in (findings[1:], findings))
    assert (is_reviewed(fewer, more), is_reviewed(more, fewer)) == (True, False)


@pytest.mark.parametrize(
    ("ended_count", "new_count"),
    [
        *[(0, 0), (398, 0), (0, 1), (1, 1), (398, 1), (900, 1)],
        pytest.param(
            399, 0, marks=pytest.mark.xfail(strict=True, reason="a known issue in docs/known-issues.md")
        ),
    ],
)
def test_a_review_of_a_thousand_risks_covers_ended_risks_but_no_new_one(ended_count, new_count):
    def compute_digest(indexes):
        findings = [Finding(Risk("keeps_fence", "caution"), f"herd-{index}", None) for index in indexes]
        return "0" * 32 + compute_risk_digests(build_warnings(findings))

    reviewed, present = compute_digest(range(1000)), compute_digest(range(ended_count, 1000 + new_count))
    assert len(reviewed) <= 4096
    assert is_reviewed(present, reviewed) == (not new_count)
    assert not is_reviewed("1" + present[1:], reviewed)


async def test_undo_and_cancellation_keep_the_paddocks_name(farmer):
    assert (await farmer.undo(await farmer.move("B")))["paddock_name"] == "A"
    assert (await farmer.cancel(await farmer.move("B", day=1)))["paddock_name"] == "A"


async def test_undo_goes_back_ten_moves_and_never_removes_a_forgotten_fence(farmer):
    edits = [await farmer.move("BC"[index % 2]) for index in range(12)]
    for edit in reversed(edits[2:]):
        await farmer.undo(edit)
    await farmer.undo(edits[1], refusal="history_unavailable")
    assert await farmer.deliver() == ["C"] * 3


async def test_nothing_blocks_a_release_and_its_undo_resumes_every_plan(farmer, collars):
    await farmer.move("B", day=1)
    await farmer.move("C", day=2)
    await farmer.move("Pen", collars[:1], scheduled_moves="cancel")
    await farmer.ranch.admin.put_ranch(RanchRequest(name="La Loma", queue_limit=1))

    release = await farmer.post("/release")
    assert (release["urgent"], list_names(release["changes"]["dropped_moves"])) == (True, ["B", "C"])
    assert (await farmer.get_herd())["readiness"] == "waiting"
    farmer.set_day(1)
    assert await farmer.deliver() == [None] * 3
    assert (await farmer.get("/release"))["edit"]["progress"]["confirmed"] == 3
    assert (await farmer.get_herd())["readiness"] == "no_fence"

    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:2]})
    for _ in range(12):
        await farmer.post("/release", {})
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["Pen", "B", "B"]
    assert await farmer.get_herd_plan() == await farmer.get_herd_plan("cows") == ["B", "C"]
    await farmer.post("/release/undo", refusal="not_released")


async def test_a_herd_that_was_fenced_during_a_release_keeps_that_fence(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.post("/release")
    await farmer.move("D", "cows")
    assert (await farmer.get("/release"))["herd_ids"] == [HERD_ID]
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["D", "A", "A"]


async def test_repeated_undo_of_a_herd_goes_further_back(farmer):
    path = "/herds/heifers/undo"
    edits = [await farmer.move("B"), await farmer.move("C"), await farmer.move("D", day=1)]
    for edit, expected in zip(reversed(edits), "CBA", strict=True):
        undo = await farmer.post(path)
        assert undo["reverted_change"]["id"] == edit["changes"]["id"]
        assert await farmer.get_herd_plan() == [expected]
    await farmer.undo(undo)
    assert await farmer.get_herd_plan() == ["B"]
    for expected in ("A", None):
        await farmer.post(path)
        assert await farmer.get_herd_plan() == [expected]
    await farmer.post(path, refusal="nothing_to_undo")


async def test_undo_of_a_herd_leaves_the_other_herds_released(farmer, collars):
    await farmer.post("/herds", {"id": "calves", "dev_euis": collars[:1]})
    await farmer.post("/release")
    await farmer.post("/herds/heifers/undo")
    assert await farmer.deliver() == [None, "A", "A"]
    await farmer.post("/herds/calves/undo")
    assert await farmer.deliver() == ["A", "A", "A"]


async def test_undo_of_a_herd_skips_a_pen_that_has_ended(farmer, collars):
    edit = await farmer.move("B")
    await farmer.move("Pen", collars[:1], until=farmer.get_time(1).isoformat())
    farmer.set_day(2)
    assert (await farmer.post("/herds/heifers/undo"))["reverted_change"]["id"] == edit["changes"]["id"]
    assert await farmer.deliver() == ["A"] * 3


@pytest.mark.usefixtures("prepare_ranch")
@pytest.mark.parametrize("fields", [{"urgent": True}, {"handover": False}])
async def test_cancellation_keeps_the_options_of_an_undelivered_due_edit(farmer, fields):
    pending_edits = [await farmer.move("C", day=day) for day in (1, 2, 3)]
    edit = await farmer.move("AB", scheduled_moves="keep", **fields)
    for pending_edit in pending_edits[:2]:
        cancellation = await farmer.cancel(pending_edit)
        assert (cancellation["urgent"], cancellation["previous_geometry"]) == (edit["urgent"], None)
    await deliver_plan(farmer, (250, 100))
    cancellation = await farmer.cancel(pending_edits[2])
    assert (cancellation["urgent"], cancellation["handover"]) == (False, None)


@pytest.mark.parametrize("days", [(0.8, 1), (0.9, 1.1), (1.9, 2)])
async def test_cancelling_a_retimed_transit_fence_drops_its_destination(farmer, days):
    transit, _ = (await retime_moves(farmer, await save_transit_move(farmer, 1), days))["moves"]
    await farmer.cancel(transit)
    assert await farmer.get_herd_plan() == ["A"]


async def test_cancelling_a_destination_drops_its_transit_fence_despite_a_later_move_there(farmer):
    start = farmer.get_time(0.9).isoformat()
    saved = await farmer.move("C", day=1, path="/transit-moves", transit_start_at=start)
    await farmer.move("C", day=7)
    await farmer.cancel(saved["destination"])
    assert await farmer.get_herd_plan() == ["A", "C"]


@pytest.mark.parametrize(("paddock", "kind"), [("A", "transit"), ("B", "fence")])
async def test_plan_saves_a_further_move_with_the_outline_of_a_transit_fence(farmer, paddock, kind):
    start = farmer.get_time(1).isoformat()
    saved = await farmer.move("C", day=2, path="/transit-moves", transit_start_at=start)
    moves = [{"id": saved[part]["id"]} for part in ("transit", "destination")]
    moves += [{"geometry": saved["transit"]["geometry"]}, {"paddock_id": paddock}]
    moves = [move | {"activate_at": farmer.get_time(day).isoformat()} for day, move in enumerate(moves, 1)]
    plan = await farmer.send("PUT", PLAN_PATH, {"moves": moves})
    assert [move["kind"] for move in plan["moves"]] == ["transit", "fence", kind, "fence"]


async def test_undo_of_a_herd_does_not_redo_an_undone_move_of_a_plan(farmer):
    await farmer.move("B")
    [edit] = (await save_plan(farmer, ["C"]))["moves"]
    farmer.set_day(1)
    await farmer.undo(edit)
    await farmer.post("/herds/heifers/undo")
    assert await farmer.get_herd_plan() == ["A"]


@pytest.mark.parametrize(("cancelled_index", "expected_indexes"), [(0, [2]), (1, [2]), (2, [0, 1])])
async def test_transit_fence_is_not_paired_with_a_former_destination(
    farmer, cancelled_index, expected_indexes
):
    await retime_moves(farmer, await save_transit_move(farmer, 7), (7.9, 8))
    await save_transit_move(farmer, 1, scheduled_moves="keep")
    moves = (await farmer.get(PLAN_PATH))["moves"]
    await farmer.cancel(moves[cancelled_index])
    remaining_ids = [move["id"] for move in (await farmer.get(PLAN_PATH))["moves"]]
    assert remaining_ids == [moves[index]["id"] for index in expected_indexes]


@pytest.mark.parametrize("days", [(1.8, 2), (1.9, 2.1)])
async def test_transit_move_stays_paired_after_the_undo_of_a_retiming(farmer, days):
    transit, destination = await save_transit_move(farmer, 1)
    moves = (await retime_moves(farmer, (destination, transit), (2, 1.9)))["moves"]
    await retime_moves(farmer, moves, days)
    await farmer.post("/herds/heifers/undo")
    await farmer.cancel(moves[0])
    assert await farmer.get_herd_plan() == ["A"]


async def test_plan_removes_a_retimed_transit_fence_without_its_destination(farmer):
    transit, _ = await save_transit_move(farmer, 1)
    plan = await retime_moves(farmer, [transit], [1.9])
    assert plan["moves"] == []
    assert [move["kind"] for move in plan["changes"]["dropped_moves"]] == ["transit", "fence"]


@pytest.mark.usefixtures("prepare_ranch")
async def test_rejoin_keeps_the_handover_of_an_undelivered_urgent_undo(farmer, collars):
    await farmer.move("Pen", collars[:1], day=1)
    edit = await farmer.move("AB", urgent=True, handover=True)
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    await farmer.undo(edit)
    rejoin = await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    assert (rejoin["urgent"], rejoin["previous_geometry"]) == (True, edit["geometry"])


@pytest.mark.usefixtures("prepare_ranch")
@pytest.mark.parametrize("operation", ["rejoin", "cancellation"])
async def test_penned_collar_keeps_its_handover_while_another_lacks_an_urgent_fence(
    farmer, collars, operation
):
    await farmer.move("A", collars[:1])
    await deliver_plan(farmer)
    await farmer.move("AB", urgent=True)
    await farmer.move("Pen", collars[1:2], day=1)
    await farmer.post("/rejoin", {"dev_euis": collars[:2] if operation == "rejoin" else collars[:1]})
    if operation == "cancellation":
        await farmer.cancel(await farmer.move("C", day=2))
    query = """
        SELECT dev_eui FROM collars JOIN versions USING (ranch_id)
        WHERE ranch_id = $1 AND version = desired_version AND previous_fence IS NOT NULL
    """
    assert {row["dev_eui"] for row in await farmer.ranch.database.fetch(query, farmer.ranch.id)} == {
        collars[0]
    }
