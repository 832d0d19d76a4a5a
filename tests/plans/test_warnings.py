"""Every operation warns of the risks that it brings, and herds and moves stay marked while those last."""

import pytest

from cuesta.protocol.report import Containment, HandoverState
from cuesta.schema.collars import CollarTransfer
from cuesta.storage.plans.announcements import list_announced_collars
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.paddock_files import make_geojson
from tests.support.plans import PADDOCKS
from tests.support.risks import (
    BETWEEN_A_AND_B,
    PLAN_PATH,
    deliver_plan,
    list_codes,
    list_marks,
    save_plan,
    save_road,
)
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

pytestmark = pytest.mark.usefixtures("prepare_ranch")


async def test_moves_between_adjoining_paddocks_have_no_warnings(farmer, collars):
    await save_road(farmer, (0, 300), (900, 300))
    assert list_codes(await farmer.move("AB")) == []
    assert list_codes(await save_plan(farmer, ["B", "AB", "A", "AB"] * 5)) == []
    assert list_codes(await farmer.get_herd()) == []
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    assert list_codes(await farmer.post("/herds", {"id": "calves", "dev_euis": collars[:1]})) == []
    assert list_codes(await farmer.get_herd()) == []


async def test_pending_move_across_a_road_is_marked_until_a_corridor_leads_to_it(farmer):
    await save_road(farmer, (250, -100), (250, 300))
    edit = await farmer.move("B", day=1)
    assert list_codes(edit) == list_codes(await farmer.get_herd()) == ["hazard_on_route", "unfenced_walk"]
    assert "corridor" in edit["warnings"][1]["message"]
    assert edit["warnings"][1]["moves"] == [{"activate_at": edit["activate_at"], "paddock_name": "B"}]
    await farmer.send("DELETE", "/hazards/road")
    assert await list_marks(farmer) == [["unfenced_walk"]]
    assert (await farmer.get(f"/edits/{edit['id']}"))["warnings"] == edit["warnings"]
    assert list_codes(await farmer.move("B", day=1, path="/transit-moves")) == ["drops_moves"]
    assert await list_marks(farmer) == [[]]


async def test_change_that_separates_two_moves_warns_of_the_later_one(farmer):
    plan = await save_plan(farmer, ["AB", "B", "AB"])
    cancellation = await farmer.cancel(plan["moves"][0])
    assert list_codes(cancellation) == ["unfenced_walk", "may_still_switch"]
    assert await list_marks(farmer) == [["unfenced_walk"], []]
    assert list_codes(await farmer.move("A", day=9)) == []  # That risk is no longer new.


async def test_move_without_a_handover_warns_unless_it_covers_the_previous_fence(farmer):
    async def preview_edit(east_m):
        body = {
            "herd_id": HERD_ID,
            "geometry": make_polygon(make_rectangle(0, 0, east_m, 200)),
            "urgent": True,
        }
        preview = await farmer.post("/edits/dry-run", body)
        return [(each["code"], each["severity"]) for each in preview["warnings"]]

    assert await preview_edit(300) == []
    assert await preview_edit(150) == [("unfenced_walk", "caution")]
    assert await preview_edit(80) == [("unfenced_walk", "danger"), ("animals_outside", "caution")]


@pytest.mark.parametrize(
    "operation", ["move", "undo", "rejoin", "merge", "join", "split", "update", "import"]
)
async def test_every_way_into_a_distant_fence_has_the_same_warnings(farmer, collars, operation):
    dev_eui = collars[0]
    await farmer.post("/herds", {"id": "bulls"})
    await farmer.move("C", "bulls")
    if operation in ("undo", "rejoin"):
        await farmer.move("C", [dev_eui])
        await deliver_plan(farmer, (700, 100))
    method, path, body = {
        "move": ("POST", "/edits", {"dev_euis": [dev_eui], "paddock_id": "C"}),
        "undo": ("POST", f"/herds/{HERD_ID}/undo", None),
        "rejoin": ("POST", "/rejoin", {"dev_euis": [dev_eui]}),
        "merge": ("POST", "/herds/bulls/merge", {"herd_ids": [HERD_ID]}),
        "join": ("POST", "/herds/bulls/collars", {"dev_euis": [dev_eui]}),
        "split": ("POST", "/herds", {"id": "sick", "dev_euis": [dev_eui], "copy_plan_from": "bulls"}),
        "update": ("PATCH", f"/collars/{dev_eui}", {"herd_id": "bulls"}),
        "import": ("POST", "/imports/collars", f"dev_eui,herd\n{dev_eui},bulls\n".encode()),
    }[operation]
    preview = await farmer.send(method, path, body, dry_run="true")
    result = await farmer.send(method, path, body, expected_changes=preview.get("changes", preview)["digest"])
    assert result["warnings"] == preview["warnings"]
    assert list_codes(result) == ["unfenced_walk", "animals_outside"]
    assert result["warnings"][0]["dev_euis"] == (collars if operation == "merge" else [dev_eui])
    assert (await farmer.get("/changes"))["items"][0]["warnings"] == result["warnings"]


async def test_end_of_a_pen_is_assessed_against_the_fence_that_the_herd_has_then(farmer, collars):
    assert list_codes(await farmer.move("A", collars[:1], until=farmer.get_time(2.5).isoformat())) == []
    warning = (await save_plan(farmer, ["AB", "B"]))["warnings"][0]
    assert (warning["code"], warning["dev_euis"]) == ("unfenced_walk", collars[:1])
    assert [move["paddock_name"] for move in warning["moves"]] == ["B"]


async def test_protocol_1_collars_get_one_warning_for_a_whole_plan(farmer, collars):
    await farmer.ranch.report_contact(collars[0], reported_version=1)
    plan = await save_plan(farmer, ["AB", "B", "AB"])
    [warning] = plan["warnings"]
    assert (warning["code"], warning["dev_euis"], len(warning["moves"])) == ("no_handover", collars[:1], 3)
    async with farmer.ranch.database.read() as connection:
        move_key = plan["moves"][2]["version"]
        assert await list_announced_collars(connection, farmer.ranch.id, move_key, collars) == {collars[0]}


@pytest.mark.parametrize("is_release", [False, True])
async def test_undo_warns_of_a_road_that_was_recorded_meanwhile(farmer, is_release):
    edit = await (farmer.post("/release") if is_release else farmer.move("C"))
    await deliver_plan(farmer, (700, 100))
    assert list_codes(await save_road(farmer, (50, -50), (50, 50))) == []
    assert list_codes(await farmer.undo(edit))[0] == "hazard_overlap"


@pytest.mark.parametrize(
    ("distance_m", "expected"),
    [(3, ["hazard_overlap"]), (9, ["hazard_nearby"]), (31, ["hazard_nearby"]), (35, [])],
)
async def test_road_near_a_due_fence_marks_the_herd(farmer, distance_m, expected):
    line = (0, -distance_m), (150, -distance_m)
    assert list_codes(await save_road(farmer, *line, dry_run="true")) == expected
    assert list_codes(await farmer.get_herd()) == []
    road = await save_road(farmer, *line)
    assert [move["herd_id"] for move in road["conflicting_moves"]] == [HERD_ID] * len(expected)
    herd = await farmer.get_herd()
    assert list_codes(road) == list_codes(herd) == list_codes(herd["current_edit"]) == expected


async def test_road_in_an_open_fence_marks_the_herd_until_that_fence_closes(farmer):
    await farmer.move("AB")
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    road = await save_road(farmer, (50, -50), (50, 50))
    assert list_codes(road) == list_codes(await farmer.get_herd()) == ["hazard_in_open_fence"]
    assert "hazard_conflict" in [event["type"] for event in (await farmer.get("/events"))["items"]]
    await deliver_plan(farmer, (250, 100))
    assert list_codes(await farmer.get_herd()) == []


async def test_redraw_warns_that_released_firmware_keeps_the_road_open(farmer):
    await farmer.move("AB")
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    await save_road(farmer, (250, 190), (290, 190))
    redrawn = make_polygon(make_rectangle(200, 0, 300, 120))
    assert list_codes(await farmer.post("/edits", {"herd_id": HERD_ID, "geometry": redrawn})) == [
        "hazard_in_open_fence"
    ]
    await deliver_plan(farmer, handover=HandoverState.STRAGGLING)
    assert list_codes(await farmer.get_herd()) == ["hazard_in_open_fence"]


async def test_redrawn_or_deleted_paddock_marks_its_moves_until_they_are_updated(farmer):
    await save_plan(farmer, ["AB", "B", "AB", "B"])
    assert (
        list_codes(await farmer.send("PUT", "/paddocks/B", {"name": "B2", "geometry": PADDOCKS["B"]})) == []
    )
    body = {"name": "B", "geometry": make_polygon(make_rectangle(300, 0, 400, 200))}
    for _ in range(2):  # The repetition follows a lost response.
        reply = await farmer.ranch.send_request("PUT", "/paddocks/B", body, {"Idempotency-Key": "halve"})
        [warning] = reply.json["warnings"]
        assert (warning["code"], warning["herd_id"], len(warning["moves"])) == ("paddock_changed", HERD_ID, 2)
    assert await list_marks(farmer) == [[], ["paddock_changed"]] * 2
    await save_plan(farmer, ["AB", "B", "AB", "B"])
    assert await list_marks(farmer) == [[]] * 4
    assert list_codes(await farmer.send("DELETE", "/paddocks/AB")) == ["paddock_deleted"]
    assert await list_marks(farmer) == [["paddock_deleted"], []] * 2
    assert await farmer.send("DELETE", "/paddocks/D") is None


async def test_a_transit_move_keeps_the_paddock_of_the_move_that_it_replaces(farmer):
    edit = await farmer.move("B", day=1)
    await farmer.send(
        "PUT", "/paddocks/B", {"name": "B", "geometry": make_polygon(make_rectangle(200, 0, 500, 200))}
    )
    await farmer.post(
        "/transit-moves", {key: edit[key] for key in ("herd_id", "geometry", "paddock_name", "activate_at")}
    )
    assert "paddock_changed" in (await list_marks(farmer))[-1]


async def test_postponement_counts_the_collars_that_store_an_imminent_move(farmer, collars):
    await save_plan(farmer, ["AB", "B"], first_day=0.01)
    await deliver_plan(farmer)
    warning = (await save_plan(farmer, ["AB", "B"], first_day=0.5))["warnings"][0]
    assert (warning["code"], warning["severity"], warning["dev_euis"]) == (
        "may_still_switch",
        "danger",
        collars,
    )
    assert (await farmer.get_herd())["may_still_switch_count"] == 3
    await farmer.deliver(silent=collars[:1])
    assert (await farmer.get_herd())["may_still_switch_count"] == 1


async def test_cancelled_return_to_an_earlier_paddock_stays_marked_after_its_time(farmer):
    await farmer.move("AB")
    await deliver_plan(farmer)
    edit = await farmer.move("A", day=1)
    await deliver_plan(farmer)
    await farmer.cancel(edit)
    farmer.set_day(2)
    assert (await farmer.get_herd())["may_still_switch_count"] == 3


async def test_fencing_a_released_herd_names_its_suspended_moves(farmer):
    await save_plan(farmer, ["AB", "B"])
    assert list_codes(await farmer.post("/release"))[0] == "fence_removed"
    await deliver_plan(farmer)
    suspended = (await farmer.get_herd())["suspended_moves"]
    assert [move["paddock_name"] for move in suspended] == ["AB", "B"]
    assert list_codes(await farmer.post("/release/undo", dry_run="true")) == []
    for day, code in [(0.5, "keeps_suspended_moves"), (None, "drops_suspended_moves")]:
        [warning] = (await farmer.move("A", day=day, path="/edits/dry-run"))["warnings"]
        assert (warning["code"], warning["moves"]) == (code, suspended)
    [warning] = (await save_plan(farmer, []))["warnings"]
    assert (warning["code"], warning["moves"]) == ("drops_suspended_moves", suspended)


async def test_plan_that_is_copied_from_a_distant_herd_needs_confirmation(farmer, collars):
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.ranch.report_contact(collars[2], (25_000, 100))
    plan = await save_plan(farmer, ["B"])
    await farmer.send("PUT", "/herds/cows/plan", {"moves": plan["moves"]}, refusal="far_from_herd")


async def test_release_reaches_a_retired_collar_until_it_is_undone(farmer, collars):
    for dev_eui in collars[:2]:
        retirement = await farmer.send("DELETE", f"/collars/{dev_eui}")
        assert (list_codes(retirement), retirement["changes"]["fences"]) == (["keeps_fence"], [])
    warning = (await farmer.post("/release"))["warnings"][-1]
    assert (warning["code"], warning["dev_euis"]) == ("releases_retired_collars", collars[:2])
    await farmer.deliver(silent=collars[1:2])
    assert (await farmer.post("/release"))["warnings"][-1]["dev_euis"] == collars[1:2]
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["A"]
    assert [bool(farmer.devices[dev_eui].active.fence.rings) for dev_eui in collars] == [False, True, True]


async def test_imported_map_warns_of_strips_and_copies_of_a_halved_paddock(farmer):
    strips = (await farmer.post("/paddocks/A/strips", {"count": 3, "bearing_deg": 80}))["strips"]
    moves = [
        {
            "geometry": each["geometry"],
            "paddock_name": each["name"],
            "activate_at": farmer.get_time(day).isoformat(),
        }
        for day, each in enumerate([*strips, {"geometry": PADDOCKS["A"], "name": "A"}], 1)
    ]
    assert list_codes(await farmer.send("PUT", PLAN_PATH, {"moves": moves})) == []
    content = make_geojson({"A": make_polygon(make_rectangle(0, 0, 100, 200))})
    for _ in range(2):  # The repetition follows a lost response.
        path = "/imports/paddocks?filename=map.geojson&replace=true"
        reply = await farmer.ranch.send_request("POST", path, content, {"Idempotency-Key": "import"})
        assert list_codes(reply.json) == ["paddock_changed", "strip_outside_paddock"]
    assert await list_marks(farmer) == [[], *[["strip_outside_paddock"]] * 2, ["paddock_changed"]]


@pytest.mark.parametrize("first_day", [None, 1])
@pytest.mark.parametrize("order", [1, -1])
async def test_covering_move_without_a_handover_warns_of_the_fence_that_is_still_open(
    farmer, first_day, order
):
    await farmer.send(
        "PUT", "/paddocks/Wide", {"name": "Wide", "geometry": make_polygon(make_rectangle(200, 0, 500, 200))}
    )
    for paddock, day, handover in [("AB", first_day, None), ("Wide", 2, False)][::order]:
        edit = await farmer.move(paddock, day=day, handover=handover, scheduled_moves="keep")
    assert list_codes(edit) == ["unfenced_walk"]
    assert (await list_marks(farmer))[-1] == ["unfenced_walk"]
    farmer.set_day(1.5)
    await deliver_plan(farmer, (250, 100))
    assert await list_marks(farmer) == [[]]


async def test_unheard_replacement_of_a_protocol_1_collar_may_lack_handovers(farmer, collars):
    await farmer.ranch.report_contact(collars[0], reported_version=1)
    await save_plan(farmer, ["AB"])
    [dev_eui] = allocate_dev_euis(1)
    replacement = await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": dev_eui})
    assert [(each["code"], each["dev_euis"]) for each in replacement["warnings"]] == [
        ("no_handover", [dev_eui]),
        ("keeps_fence", collars[:1]),
    ]


@pytest.mark.parametrize("is_stored_move", [False, True])
async def test_road_in_a_fence_that_collars_still_hold_marks_the_herd(farmer, is_stored_move):
    if is_stored_move:
        edit = await farmer.move("AB", day=1)
        await deliver_plan(farmer)
        await farmer.cancel(edit)
    else:
        await farmer.move(None)
    assert list_codes(await save_road(farmer, *[(250 if is_stored_move else 50, y) for y in (-50, 50)])) == [
        "hazard_in_open_fence"
    ]
    assert list_codes(await farmer.get_herd())[0] == "hazard_in_open_fence"
    await deliver_plan(farmer)
    assert list_codes(await farmer.get_herd()) == []


@pytest.mark.parametrize("is_stored_move", [False, True])
async def test_collars_hold_no_fence_before_their_first_contact(neighbour, is_stored_move):
    if is_stored_move:
        await neighbour.cancel(await neighbour.move("A", day=1))
    else:
        await neighbour.move("A")
        await neighbour.move(None)
    assert list_codes(await save_road(neighbour, (50, -50), (50, 50))) == []
    assert "hazard_in_open_fence" not in list_codes(await neighbour.get_herd())
    await neighbour.ranch.report_contact(neighbour.ranch.dev_euis[0], reported_version=0)
    assert "hazard_in_open_fence" in list_codes(await neighbour.get_herd())


async def test_cancellation_warns_of_collars_with_a_receipt_but_no_contact(neighbour):
    edit = await neighbour.move("A", day=1)
    await deliver_plan(neighbour)
    await deliver_plan(neighbour)
    async with neighbour.ranch.database.write() as connection:
        await connection.execute("DELETE FROM contacts WHERE dev_eui = ANY ($1)", neighbour.ranch.dev_euis)
    assert list_codes(await neighbour.cancel(edit)) == ["may_still_switch"]


@pytest.mark.parametrize(
    ("paddock", "expected"), [("A", []), ("AB", ["no_handover"]), ("C", ["unfenced_walk"])]
)
async def test_transfer_warns_of_the_walk_from_the_fence_of_the_former_ranch(
    farmer, neighbour, collars, paddock, expected
):
    await neighbour.send("PUT", "/paddocks/AB", {"name": "AB", "geometry": BETWEEN_A_AND_B})
    await neighbour.move(paddock)
    transfer = CollarTransfer(ranch_id=neighbour.ranch.id, herd_id=HERD_ID)
    collar = await farmer.ranch.admin.transfer_collar(collars[0], transfer)
    assert [warning.code for warning in collar.warnings] == expected


async def test_road_in_the_fence_of_a_herd_that_no_longer_has_any_move(farmer, collars):
    await farmer.post("/herds", {"id": "bulls"})
    await farmer.post("/herds/bulls/collars", {"dev_euis": collars, "confirm_fence_removal": True})
    road = await save_road(farmer, (50, -50), (50, 50))
    assert ("bulls", None) in [(move["herd_id"], move["edit_id"]) for move in road["conflicting_moves"]]


async def test_animal_that_can_still_return_to_its_fence_is_warned_of_the_road_between(farmer):
    await save_road(farmer, (450, -100), (450, 300))
    await deliver_plan(farmer, (700, 100), containment=Containment.ESCAPED)
    assert list_codes(await farmer.move("C")) == ["hazard_on_route", "unfenced_walk"]


async def test_each_read_has_the_marks_of_the_present_map_and_positions(farmer, collars):
    await farmer.move("AB", day=1)
    for east_m in (250, 260):
        await save_road(farmer, (east_m, 50), (east_m, 150))
        [move] = (await farmer.get_herd())["scheduled_edits"]
        [(longitude, _)] = move["warnings"][0]["locations"]
        assert longitude == pytest.approx(convert_offset(east_m, 100)[0], abs=1e-5)
    await farmer.move("B", scheduled_moves="cancel")
    for index, dev_eui in enumerate(collars):
        warnings = {each["code"]: each for each in (await farmer.get_herd())["warnings"]}
        assert warnings["animals_outside"]["dev_euis"] == collars[index:]
        await farmer.ranch.report_contact(dev_eui, (400, 100))


async def test_release_removes_the_fence_of_a_retired_collar_that_reports(farmer, collars):
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.post("/release")
    await farmer.deliver()
    assert not farmer.devices[collars[0]].active.fence.rings
