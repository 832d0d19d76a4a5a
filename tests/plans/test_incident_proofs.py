"""Proofs state escapes, and each fence that a collar can have enforced."""

import asyncio
import re

import pytest

from cuesta.api import proof_slots
from cuesta.api.problems import ProblemError
from cuesta.proof.page import PHRASES
from cuesta.protocol.report import Containment
from cuesta.storage.proofs import intervals
from tests.plans.test_history import fetch_statement, list_fences
from tests.support.api import HERD_ID
from tests.support.shapes import convert_offset


async def report_escape(farmer, dev_eui):
    """The animal is outside from day 0.01 to day 0.02."""
    for day, containment, offset_m in [
        (0.01, Containment.ESCAPED, (-60, 100)),
        (0.02, Containment.CONTAINED, (40, 150)),
    ]:
        farmer.set_day(day)
        await farmer.ranch.report_contact(
            dev_eui, offset_m, containment=containment, reported_version=farmer.first_edit["version"]
        )


async def test_a_cancelled_move_is_possible_only_for_a_collar_that_missed_the_cancellation(farmer, collars):
    move = await farmer.move("B", day=2)
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.cancel(move)
    await farmer.deliver(silent=collars[:1])
    farmer.set_day(4)
    await farmer.deliver()

    statement = await fetch_statement(farmer, herd_id=HERD_ID, at=farmer.get_time(3))
    assert list_fences(farmer, statement, "possible_from", "possible_until") == {
        ("NZ-0", "A", 0, 4),
        ("NZ-0", "B", 2, 4),
        *((f"NZ-{index}", "A", 1, None) for index in range(3)),
    }
    statement = await fetch_statement(farmer, edit_id=move["id"])
    assert list_fences(farmer, statement, "possible_from") == {
        ("NZ-0", "B", 2),
        ("NZ-1", "B", None),
        ("NZ-2", "B", None),
    }


async def test_a_reused_collar_has_the_release_that_it_received_while_retired(farmer, collars):
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    farmer.set_day(1)
    await farmer.post("/release")
    await farmer.deliver()
    await farmer.post("/release/undo")
    farmer.set_day(2)
    await farmer.post(f"/collars/{collars[1]}/replace", {"dev_eui": collars[0]})
    statement = await fetch_statement(farmer, dev_eui=collars[0])
    assert list_fences(farmer, statement, "due_from", "possible_from") == {
        ("NZ-1", None, None, 2),
        ("NZ-1", "A", 2, 2),
    }


async def test_a_stored_replacement_rules_out_a_withdrawn_move(farmer, collars):
    await farmer.move("B", day=2)
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.move("C", day=1.5, scheduled_moves="cancel")
    await farmer.deliver(silent=collars[:1])
    farmer.set_day(3)
    fences = list_fences(farmer, await fetch_statement(farmer, herd_id=HERD_ID))
    assert {animal_id for animal_id, paddock in fences if paddock == "B"} == {"NZ-0"}


async def test_a_move_of_the_former_herd_is_possible_after_a_regrouping(farmer, collars):
    await farmer.move("B", day=2)
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.move("C", collars[:1], scheduled_moves="cancel")
    farmer.set_day(3)
    statement = await fetch_statement(farmer, herd_id="cows")
    assert list_fences(farmer, statement) == {("NZ-0", paddock) for paddock in "ABC"}


async def test_a_proof_holds_each_incident_of_its_animal_and_time(farmer, collars):
    await report_escape(farmer, collars[0])
    farmer.set_day(1)
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"animal_id": "NZ-9"})
    await farmer.deliver()

    for query in [
        {"animal_id": "NZ-0", "start": farmer.get_time(0.005)},
        {"edit_id": farmer.first_edit["id"]},
    ]:
        incidents = (await fetch_statement(farmer, **query))["incidents"]
        *first_report_gaps, escape, silence = (each for each in incidents if each["animal_id"] == "NZ-0")
        assert [gap["kind"] for gap in first_report_gaps] == ["unknown"] * ("edit_id" in query)
        assert (escape["kind"], escape["ended_as"], silence["kind"]) == ("escaped", "contained", "silent")
        assert escape["started_at"] < escape["ended_at"] == silence["started_at"]
        assert escape["position"] < escape["end_position"]
    incidents = (await fetch_statement(farmer, animal_id="NZ-9", start=farmer.get_time(0)))["incidents"]
    assert [incident["kind"] for incident in incidents] == ["unknown"]  # This lasts until its first report.
    assert (await fetch_statement(farmer, animal_id="NZ-0", at=farmer.get_time(0.005)))["incidents"] == []


async def test_the_page_shows_an_escape_beside_the_road_in_the_readers_language(farmer, collars):
    road = {"type": "LineString", "coordinates": [convert_offset(-90, y) for y in (-5000, 5000)]}
    await farmer.send("PUT", "/hazards/road", {"name": "<N-502>", "geometry": road})
    await report_escape(farmer, collars[0])
    path = f"/proof.html?edit_id={farmer.first_edit['id']}"
    headers = {"Accept-Language": "ca, es-ES;q=0.9"}
    page = (await farmer.ranch.send_request("GET", path, None, headers)).text
    for expected in ["Escapes: 1", "Detectado fuera", 'class="marker escape"', "&lt;N-502&gt;</text>"]:
        assert expected in page
    page = (await farmer.ranch.send_request("GET", f"{path}&language=en", None, headers)).text
    assert "Reported outside" in page


def test_each_language_has_the_same_phrases_and_fields():
    english, spanish = (
        {key: sorted(re.findall(r"{\w+}", text)) for key, text in PHRASES[language].items()}
        for language in ("en", "es")
    )
    assert english == spanish


async def test_a_proof_above_the_limit_is_refused(farmer, monkeypatch):
    monkeypatch.setattr(intervals, "MAX_ENTRY_COUNT", 2)
    await farmer.get("/proof", herd_id=HERD_ID, refusal="proof_too_large")


async def test_a_ranchs_waiting_proofs_leave_a_slot_for_another_ranch(monkeypatch):
    monkeypatch.setattr(proof_slots, "PROOF_QUEUE_TIMEOUT_S", 0.05)
    slots = proof_slots.ProofSlots()

    async def request_proof(ranch_id):
        async with slots.acquire_ranch_slot(ranch_id), slots.acquire_node_slot():
            return ranch_id

    async with slots.acquire_ranch_slot("busy"), slots.acquire_node_slot():
        waiting_request = asyncio.create_task(request_proof("busy"))
        assert await asyncio.create_task(request_proof("other")) == "other"
        with pytest.raises(ProblemError, match="other proofs of ranch 'busy'"):
            await waiting_request
    assert await request_proof("busy") == "busy"


async def test_a_spanish_page_names_the_administrator_in_spanish(server, farmer):
    path = f"/v1/ranches/{farmer.ranch.id}"
    edit = await server.send_request("POST", f"{path}/edits", {"herd_id": "heifers", "paddock_id": "B"})
    page = await server.send_request("GET", f"{path}/proof.html?edit_id={edit.json['id']}&language=es")
    assert "por el administrador" in page.text
