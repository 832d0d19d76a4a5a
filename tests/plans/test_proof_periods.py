"""Proofs stay true when a collar changes its herd, its ear tag, its animal or its ranch."""

import pytest

from cuesta.protocol.report import Containment
from cuesta.schema.proof import Statement
from tests.plans.test_history import fetch_statement, list_fences, transfer_collar
from tests.support.api import HERD_ID, allocate_dev_euis

MINUTE = 1 / 1440


async def set_ear_tag(farmer, dev_eui, animal_id):
    await farmer.send("PATCH", f"/collars/{dev_eui}", {"animal_id": animal_id})


async def report_containment(farmer, dev_eui, minute, containment):
    farmer.set_day(minute * MINUTE)
    version = farmer.first_edit["version"]
    await farmer.ranch.report_contact(dev_eui, containment=containment, reported_version=version)


async def list_incidents(farmer, collar, kind, **query):
    incidents = (await fetch_statement(farmer, **query))["incidents"]
    return [each for each in incidents if (each["dev_eui"], each["kind"]) == (collar, kind)]


async def test_a_reused_collars_fence_is_possible_for_each_animal_only_in_its_own_time(farmer, collars):
    await farmer.move("Pen", collars[:1])
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    farmer.set_day(2)
    await farmer.post(f"/collars/{collars[1]}/replace", {"dev_eui": collars[0]})
    farmer.set_day(3)
    await farmer.deliver()
    for animal_id, expected_days in [("NZ-0", (0, 2)), ("NZ-1", (2, 3))]:
        statement = await fetch_statement(farmer, animal_id=animal_id, start=farmer.get_time(0))
        fences = list_fences(farmer, statement, "possible_from", "possible_until")
        assert [each[2:] for each in fences if each[1] == "Pen"] == [expected_days]


async def test_an_escape_stays_one_through_a_first_ear_tag_and_a_change_of_herd(farmer, collars):
    collar = collars[0]
    await set_ear_tag(farmer, collar, None)
    await report_containment(farmer, collar, 1, Containment.ESCAPED)
    await set_ear_tag(farmer, collar, "NZ-9")
    await farmer.post("/herds", {"id": "cows", "dev_euis": [collar]})
    await report_containment(farmer, collar, 10, Containment.CONTAINED)
    start = farmer.get_time(0)
    for query in [
        {"edit_id": farmer.first_edit["id"]},
        {"dev_eui": collar, "start": start},
        {"animal_id": "NZ-9", "start": start},
        {"herd_id": HERD_ID, "start": start},
    ]:
        escapes = await list_incidents(farmer, collar, "escaped", **query)
        assert [each["ended_as"] for each in escapes] == ["contained"]


@pytest.mark.parametrize(
    ("change", "expected"), [({"herd_id": "cows"}, ["NZ-0"]), ({"animal_id": "NZ-9"}, ["NZ-0", "NZ-9"])]
)
async def test_a_change_in_the_middle_of_a_silence_of_31_minutes_hides_nothing(
    farmer, collars, change, expected
):
    collar = collars[0]
    await report_containment(farmer, collar, 5, Containment.CONTAINED)
    farmer.set_day(20 * MINUTE)
    await farmer.send("PATCH", f"/collars/{collar}", change)
    await report_containment(farmer, collar, 36, Containment.CONTAINED)
    silences = await list_incidents(farmer, collar, "silent", dev_eui=collar, start=farmer.get_time(0))
    assert [each["animal_id"] for each in silences] == expected


async def test_an_edits_proof_names_the_herd_of_each_time(farmer, collars):
    farmer.set_day(1)
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    copy = (await farmer.get_herd("cows"))["current_edit"]
    farmer.set_day(2)
    later = await farmer.move("B", "cows")
    for edit, expected in [(farmer.first_edit, [HERD_ID, "cows"]), (copy, ["cows"]), (later, ["cows"])]:
        [stated] = (await fetch_statement(farmer, edit_id=edit["id"]))["edits"]
        assert [
            each["herd_id"] for each in stated["assignments"] if each["dev_eui"] == collars[0]
        ] == expected


async def test_a_fence_that_was_confirmed_after_a_change_of_herd_is_not_uncertain(farmer, collars):
    edit = await farmer.move("B")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.deliver()
    statement = Statement.model_validate(await fetch_statement(farmer, edit_id=edit["id"]))
    assert statement.list_uncertain_edits() == []


async def test_a_reissued_moves_proof_has_the_version_that_a_collar_stored(farmer, collars):
    move = await farmer.move("B", day=2)
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.move("C", scheduled_moves="keep")
    await farmer.deliver(silent=collars[:1])
    farmer.set_day(3)
    [edit] = (await fetch_statement(farmer, edit_id=move["id"]))["edits"]
    assert [
        (each["receipts"][0]["kind"], bool(each["possible_from"]))
        for each in edit["assignments"]
        if each["version"] == move["version"]
    ] == [("stored", True), ("stored", False), ("stored", False)]


async def test_a_replacement_counts_as_confirmed_only_with_its_own_receipt(farmer, collars):
    await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": allocate_dev_euis(1)[0]})
    for expected in ("3 of 4", "4 of 4"):
        page = await farmer.ranch.send_request("GET", f"/proof.html?edit_id={farmer.first_edit['id']}")
        assert f"{expected} collars confirmed" in page.text
        await farmer.deliver()


async def test_a_proof_omits_the_release_that_a_collar_received_in_its_former_ranch(
    server, farmer, neighbour, collars
):
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.post("/release")
    await farmer.deliver()
    await transfer_collar(server, farmer, neighbour, collars[0])
    await neighbour.send("DELETE", f"/collars/{collars[0]}")
    await neighbour.post(f"/collars/{neighbour.ranch.dev_euis[0]}/replace", {"dev_eui": collars[0]})
    await neighbour.deliver()
    statement = await fetch_statement(neighbour, herd_id=HERD_ID, start=farmer.get_time(0))
    assert [edit["paddock_name"] for edit in statement["edits"]] == ["D"]


async def test_a_releases_proof_has_the_retired_collars(farmer, collars):
    for collar in collars[:2]:
        await farmer.send("DELETE", f"/collars/{collar}")
    farmer.set_day(1)
    release = await farmer.post("/release")
    await farmer.deliver(silent=collars[:1])
    farmer.set_day(2)
    await farmer.post("/release/undo")
    statement = await fetch_statement(farmer, edit_id=release["id"])
    assert [len(each["receipts"]) for each in statement["edits"][0]["assignments"]] == [0, 1, 1]
    assert list_fences(farmer, statement, "due_from", "due_until", "possible_from") == {
        ("NZ-0", None, 1, 2, 1),
        ("NZ-1", None, 1, None, 1),
        ("NZ-2", None, 1, 2, 1),
    }
