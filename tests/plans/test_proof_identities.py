"""A proof follows an animal or a herd through its collars and names, and states the time without reports."""

import re
from datetime import datetime
from pathlib import Path
from urllib.parse import urlencode

import pytest

from cuesta.proof.page import render_page
from cuesta.proof.signing import derive_public_key
from cuesta.proof.verification import verify_signature
from cuesta.protocol.report import Containment
from tests.plans.test_history import fetch_statement, transfer_collar
from tests.plans.test_proof_periods import MINUTE, report_containment, set_ear_tag
from tests.support.api import HERD_ID, SIGNING_KEY, allocate_dev_euis


def get_minute(farmer, text):
    return text and round((datetime.fromisoformat(text) - farmer.get_time(0)).total_seconds() / 60)


def list_spans(farmer, entries, *fields):
    """Return `fields`, and the first and the last minute, of each of `entries`."""
    return [
        (
            *(entry[field] for field in fields),
            get_minute(farmer, entry["started_at"]),
            get_minute(farmer, entry["ended_at"]),
        )
        for entry in entries
    ]


async def replace_collar(farmer, name, minute, new_dev_eui=None):
    farmer.set_day(minute * MINUTE)
    new_dev_eui = new_dev_eui or allocate_dev_euis(1)[0]
    await farmer.post(f"/collars/{name}/replace", {"dev_eui": new_dev_eui})
    return new_dev_eui


async def fetch_page_text(farmer, **query):
    page = await farmer.ranch.send_request("GET", f"/proof.html?{urlencode(query)}")
    return " ".join(re.sub("<[^>]*>", " ", page.text.partition("<body>")[2]).split())


async def get_animal_key(farmer, name):
    return (await farmer.get(f"/collars/{name}"))["animal_key"]


@pytest.mark.parametrize("is_reused", [False, True])
async def test_an_escaped_animal_is_unknown_until_its_new_collar_reports(farmer, collars, is_reused):
    if is_reused:
        await farmer.send("DELETE", f"/collars/{collars[1]}")
    await report_containment(farmer, collars[0], 15, Containment.ESCAPED)
    new_collar = await replace_collar(farmer, "NZ-0", 43, collars[1] if is_reused else None)
    for minute, expected_end in [(46, None), (49, 49)]:
        farmer.set_day(minute * MINUTE)
        if expected_end:
            await farmer.deliver()
        query = {"at": farmer.get_time(45 * MINUTE)}
        for subject in [{"animal_id": "NZ-0"}, {"dev_eui": new_collar}, {"herd_id": HERD_ID}]:
            incidents = (await fetch_statement(farmer, **subject, **query))["incidents"]
            incidents = [incident for incident in incidents if incident["dev_eui"] == new_collar]
            assert list_spans(farmer, incidents, "kind") == [("unknown", 43, expected_end)]
        text = await fetch_page_text(farmer, animal_id="NZ-0", **query)
        assert "Unknown periods: 1" in text
        assert f"{is_reused:d} of 1 collars confirmed" in text  # The reused collar still has that version.

    statement = await fetch_statement(farmer, animal_id="NZ-0", start=farmer.get_time(20 * MINUTE))
    escapes = [incident for incident in statement["incidents"] if incident["kind"] == "escaped"]
    assert list_spans(farmer, escapes, "ended_as", "is_truncated") == [(None, True, 15, 43)]


async def test_no_minute_between_the_reports_of_two_collars_is_an_all_clear(farmer, collars):
    await report_containment(farmer, collars[0], 5, Containment.CONTAINED)
    new_collar = await replace_collar(farmer, "NZ-0", 30)
    await report_containment(farmer, new_collar, 55, Containment.CONTAINED)
    statement = await fetch_statement(farmer, animal_id="NZ-0", start=farmer.get_time(MINUTE))
    assert list_spans(farmer, statement["incidents"], "kind") == [("unknown", 5, 30), ("unknown", 30, 55)]


async def test_an_animal_without_an_ear_tag_keeps_its_history_through_replacements(farmer, collars):
    await set_ear_tag(farmer, collars[0], None)
    await report_containment(farmer, collars[0], 5, Containment.NOT_ENTERED)
    await report_containment(farmer, collars[0], 10, Containment.CONTAINED)
    second_collar = await replace_collar(farmer, collars[0], 20)
    third_collar = await replace_collar(farmer, second_collar, 30)
    query = {"at": farmer.get_time(7 * MINUTE)}
    for subject in [{"dev_eui": third_collar}, {"animal_id": third_collar}, {"animal_id": collars[0]}]:
        incidents = (await fetch_statement(farmer, **subject, **query))["incidents"]
        assert list_spans(farmer, incidents, "kind") == [("unfenced", 5, 10)]

    await set_ear_tag(farmer, third_collar, "NZ-9")
    for subject in [{"animal_id": "NZ-9"}, {"animal_key": await get_animal_key(farmer, "NZ-9")}]:
        incidents = (await fetch_statement(farmer, **subject, **query))["incidents"]
        assert list_spans(farmer, incidents, "kind") == [("unfenced", 5, 10)]


async def test_a_proof_states_the_time_in_which_its_subject_had_no_collar(farmer, collars):
    farmer.set_day(10 * MINUTE)
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    farmer.set_day(20 * MINUTE)
    entry = {"dev_eui": allocate_dev_euis(1)[0], "herd_id": "cows", "animal_id": "nz - 0"}
    await farmer.post("/collars", {"collars": [entry]})
    farmer.set_day(25 * MINUTE)
    for subject, expected in [
        ({"animal_id": "NZ-0"}, [(10, 20)]),
        ({"dev_eui": collars[0]}, [(10, 25)]),
        ({"herd_id": "cows"}, [(1, 20)]),
        ({"herd_id": HERD_ID}, []),
    ]:
        query = subject | {"start": farmer.get_time(MINUTE)}
        statement = await fetch_statement(farmer, **query)
        assert list_spans(farmer, statement["periods_without_collar"]) == expected
        assert ("Periods without a collar: 1" in await fetch_page_text(farmer, **query)) == bool(expected)


async def test_an_animal_keeps_its_key_and_a_reused_collar_does_not(server, farmer, neighbour, collars):
    keys = [await get_animal_key(farmer, collar) for collar in collars]
    assert len(set(keys)) == 3
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await set_ear_tag(farmer, collars[0], "nz -0")
    new_collar = await replace_collar(farmer, collars[0], 1)
    assert await get_animal_key(farmer, new_collar) == keys[0]

    swapped = [(collars[1], "NZ-2"), (collars[2], "NZ-1")]
    entries = [{"dev_eui": dev_eui, "herd_id": HERD_ID, "animal_id": tag} for dev_eui, tag in swapped]
    await farmer.post("/collars", {"collars": entries})
    assert [await get_animal_key(farmer, collar) for collar in collars[1:]] == [keys[2], keys[1]]

    await set_ear_tag(farmer, new_collar, "NZ-9")
    await transfer_collar(server, farmer, neighbour, collars[1])
    assert await get_animal_key(farmer, new_collar) not in keys
    assert await get_animal_key(neighbour, collars[1]) not in keys
    await neighbour.get("/proof", animal_key=keys[2], refusal="not_found")


async def test_a_corrected_ear_tag_keeps_the_animal_and_its_escape(farmer, collars):
    key = await get_animal_key(farmer, "NZ-0")
    await report_containment(farmer, collars[0], 5, Containment.ESCAPED)
    farmer.set_day(10 * MINUTE)
    await farmer.send("PATCH", "/collars/NZ-0", {"animal_id": "NZ-9", "is_same_animal": True})
    await report_containment(farmer, collars[0], 15, Containment.CONTAINED)
    assert await get_animal_key(farmer, "NZ-9") == key
    start = farmer.get_time(MINUTE)
    for tag in ("NZ-0", "NZ-9"):
        incidents = (await fetch_statement(farmer, animal_id=tag, start=start))["incidents"]
        assert list_spans(farmer, incidents, "kind", "ended_as") == [("escaped", "contained", 5, 15)]

    await set_ear_tag(farmer, collars[1], "NZ-0")
    statement = await fetch_statement(farmer, animal_id="NZ-0", start=start)
    assert {period["dev_eui"] for period in statement["periods"]} == {collars[1]}
    assert await get_animal_key(farmer, "NZ-0") != key


async def test_a_renamed_herd_is_not_regrouped(farmer):
    farmer.set_day(10 * MINUTE)
    await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "yearlings"})
    query = {"herd_id": "yearlings", "start": farmer.get_time(MINUTE)}
    periods = (await fetch_statement(farmer, **query))["periods"]
    assert {period["end_reason"] for period in periods} == {"renamed", None}
    text = await fetch_page_text(farmer, **query)
    assert ("regrouped" in text, text.count(f"Herd {HERD_ID} was renamed")) == (False, 1)


@pytest.mark.parametrize("is_merged", [False, True])
async def test_a_herd_that_takes_a_former_name_has_none_of_that_herds_past(farmer, collars, is_merged):
    await report_containment(farmer, collars[0], 5, Containment.ESCAPED)
    farmer.set_day(10 * MINUTE)
    first_herd = await farmer.get_herd()
    if is_merged:
        await farmer.post("/herds", {"id": "yearlings", "copy_plan_from": HERD_ID})
        await farmer.post("/herds/yearlings/merge", {"herd_ids": [HERD_ID]})
    else:
        await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "yearlings"})
    [new_collar] = allocate_dev_euis(1)
    await farmer.post("/collars", {"collars": [{"dev_eui": new_collar, "herd_id": HERD_ID}]})
    start = farmer.get_time(MINUTE)
    statement = await fetch_statement(farmer, herd_id=HERD_ID, start=start)
    assert {entry["dev_eui"] for entry in statement["periods"] + statement["incidents"]} == {new_collar}
    statement = await fetch_statement(farmer, herd_key=first_herd["key"], start=start)
    assert {period["dev_eui"] for period in statement["periods"]} == set(collars)
    assert "escaped" in [incident["kind"] for incident in statement["incidents"]]


async def test_a_proof_of_format_3_still_verifies_and_prints():
    content = (Path(__file__).parent / "proof_format_3.json").read_bytes()
    proof = verify_signature(content, bytes.fromhex(derive_public_key(SIGNING_KEY)))
    assert proof.statement.format == "cuesta-proof-3"
    for expected in ("Escapes: 1", "1 of 1 collars confirmed"):
        assert expected in render_page(proof)


@pytest.mark.parametrize("is_reused", [False, True])
async def test_reports_without_a_containment_end_no_unknown_period(farmer, collars, is_reused):
    await farmer.send("DELETE", f"/collars/{collars[1]}")
    new_collar = await replace_collar(farmer, "NZ-0", 10, collars[1] if is_reused else None)
    query = {"animal_id": "NZ-0", "at": farmer.get_time(13 * MINUTE)}
    await report_containment(farmer, new_collar, 11, None)
    await report_containment(farmer, new_collar, 12, None)
    for minute, containment, expected_end in [
        (14, None, None),
        (15, Containment.CONTAINED, 15),
        (16, None, 15),
    ]:
        await report_containment(farmer, new_collar, minute, containment)
        incidents = (await fetch_statement(farmer, **query))["incidents"]
        assert list_spans(farmer, incidents, "kind") == [("unknown", 10, expected_end)]
