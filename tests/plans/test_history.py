"""Proofs state the past as it was."""

import json
from datetime import datetime

from cuesta.proof.signing import derive_public_key
from cuesta.proof.verification import verify_receipts, verify_signature
from tests.support.api import HERD_ID, SIGNING_KEY, allocate_dev_euis
from tests.support.plans import DAY_S


async def fetch_statement(farmer, **query):
    proof = await farmer.get("/proof", **query)
    statement = verify_signature(
        json.dumps(proof).encode(), bytes.fromhex(derive_public_key(SIGNING_KEY))
    ).statement
    keys = {each.dev_eui: [bytes.fromhex(each.key)] async for each in farmer.ranch.admin.list_collar_keys()}
    if all(each.dev_eui in keys for edit in statement.edits for each in edit.assignments):
        verify_receipts(statement, keys)
    return proof["statement"]


def list_fences(farmer, statement, *fields):
    """Return (ear tag, paddock) and the day of each of `fields`, for each assignment."""

    def get_day(text):
        return text and round((datetime.fromisoformat(text) - farmer.get_time(0)).total_seconds() / DAY_S, 1)

    return {
        (each["animal_id"], edit["paddock_name"], *(get_day(each[field]) for field in fields))
        for edit in statement["edits"]
        for each in edit["assignments"]
    }


async def transfer_collar(server, farmer, neighbour, dev_eui):
    await neighbour.move("D")
    path = f"/v1/ranches/{farmer.ranch.id}/collars/{dev_eui}/transfer"
    assert (
        await server.send_request("POST", path, {"ranch_id": neighbour.ranch.id, "herd_id": HERD_ID})
    ).status == 200


async def test_a_receipt_names_the_animal_that_wore_the_collar_then(server, farmer, neighbour, collars):
    farmer.set_day(1)
    neighbour.set_day(1)
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"animal_id": "NZ-9"})
    await transfer_collar(server, farmer, neighbour, collars[1])
    [edit] = (await fetch_statement(farmer, edit_id=farmer.first_edit["id"]))["edits"]
    assert [each["animal_id"] for each in edit["assignments"]] == ["NZ-0", "NZ-9", "NZ-1", "NZ-2"]
    assert list_fences(farmer, {"edits": [edit]}, "possible_from", "possible_until") == {
        ("NZ-0", "A", 0, 1),
        ("NZ-9", "A", 1, None),
        ("NZ-1", "A", 0, 1),
        ("NZ-2", "A", 0, None),
    }

    statement = await fetch_statement(farmer, dev_eui=collars[0], start=farmer.get_time(0.5))
    assert list_fences(farmer, statement, "due_from", "due_until") == {
        ("NZ-0", "A", 0, 1),
        ("NZ-9", "A", 1, None),
    }
    statement = await fetch_statement(farmer, animal_id="nz - 0", at=farmer.get_time(0.5))
    assert list_fences(farmer, statement) == {("NZ-0", "A")}


async def test_a_proof_says_when_a_collar_left_and_never_covers_the_future(
    server, farmer, neighbour, collars
):
    await farmer.get("/proof", dev_eui=collars[1], date=farmer.get_time(9).date(), refusal="future_time")
    await transfer_collar(server, farmer, neighbour, collars[0])
    farmer.set_day(4)
    statement = await fetch_statement(farmer, dev_eui=collars[0], date=farmer.get_time(3).date())
    assert (statement["edits"], [each["end_reason"] for each in statement["periods"]]) == (
        [],
        ["transferred"],
    )


async def test_a_herds_proof_gives_each_animals_fences_with_their_times(farmer, collars):
    move = await farmer.move("B", day=4)
    await farmer.deliver()
    farmer.set_day(1)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.deliver()
    farmer.set_day(2)
    await farmer.post(f"/collars/{collars[1]}/replace", {"dev_eui": allocate_dev_euis(1)[0]})
    await farmer.deliver()
    farmer.set_day(3)
    await farmer.cancel(move)
    await farmer.deliver(silent=collars[2:])
    farmer.set_day(5)
    await farmer.deliver()

    statement = await fetch_statement(farmer, edit_id=farmer.first_edit["id"])
    assert list_fences(farmer, statement, "due_from", "due_until") == {
        ("NZ-0", "A", 0, 1),
        ("NZ-1", "A", 0, 2),
        ("NZ-1", "A", 2, 3),
        ("NZ-2", "A", 0, 3),
    }
    statement = await fetch_statement(farmer, herd_id=HERD_ID, at=farmer.get_time(2.5))
    assert list_fences(farmer, statement, "replaced_at") == {
        ("NZ-0", "Pen", 3),
        ("NZ-1", "A", 3),
        ("NZ-2", "A", 5),
    }
    statement = await fetch_statement(farmer, herd_id=HERD_ID, start=farmer.get_time(3.5))
    fences = list_fences(farmer, statement, "due_from", "withdrawn_at")
    assert {each for each in fences if each[1] == "B"} == {
        (f"NZ-{index}", "B", None, 3) for index in range(3)
    }
    page = await farmer.ranch.send_request("GET", f"/proof.html?edit_id={move['id']}")
    assert "(cancelled)" in page.text


async def test_a_herds_proof_follows_its_membership_through_a_split_and_a_rename(farmer, collars):
    farmer.set_day(1)
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[:1]})
    await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "yearlings"})
    for herd_id, day, expected in [
        ("yearlings", 0.5, 3),
        (HERD_ID, 0.5, 3),
        ("cows", 0.5, 0),
        ("cows", 1.5, 1),
    ]:
        farmer.set_day(2)
        statement = await fetch_statement(farmer, herd_id=herd_id, at=farmer.get_time(day))
        assert list_fences(farmer, statement) == {(f"NZ-{index}", "A") for index in range(expected)}
