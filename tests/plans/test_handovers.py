"""Which moves keep the previous fence open, and what the backend remembers of protocol 2 collars."""

import pytest

from cuesta.geometry.geojson import parse_fence
from cuesta.proof.verification import InvalidProofError, verify_receipts
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.records import ClaimResult, ReceiptClaim
from cuesta.protocol.report import HandoverState
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.schema.edits import SavedEdit
from cuesta.schema.proof import Statement
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from tests.support.api import FLEET_KEY, HERD_ID
from tests.support.plans import PADDOCKS, name_fence
from tests.support.shapes import make_polygon, make_rectangle

BETWEEN_A_AND_B = make_polygon(make_rectangle(200, 0, 300, 200))


@pytest.fixture(autouse=True)
async def save_joining_paddock(farmer):
    await farmer.send("PUT", "/paddocks/AB", {"name": "AB", "geometry": BETWEEN_A_AND_B})


def name_previous_fence(edit):
    return name_fence({"geometry": edit["previous_geometry"]})


async def load_records(farmer):
    changes = await load_ranch(farmer.ranch.database, farmer.ranch.id, FLEET_KEY)
    return sorted(changes.collars, key=lambda record: record.dev_eui)


@pytest.mark.parametrize(
    ("paddock", "fields", "expected"),
    [
        ("AB", {}, "A"),
        ("AB", {"handover": False}, None),
        ("AB", {"urgent": True}, None),
        ("AB", {"urgent": True, "handover": True}, "A"),
        ("B", {}, None),
        (None, {}, None),
    ],
)
async def test_handover_is_the_default_where_fences_join(farmer, paddock, fields, expected):
    assert name_previous_fence(await farmer.move(paddock, path="/edits/dry-run", **fields)) == expected
    edit = await farmer.move(paddock, **fields)
    assert (
        name_previous_fence(edit) == name_previous_fence(await farmer.get(f"/edits/{edit['id']}")) == expected
    )
    [assignment] = (await load_records(farmer))[0].assignments
    assert assignment.previous_fingerprint == (expected and parse_fence(PADDOCKS[expected]).fingerprint)


@pytest.mark.parametrize("day", [None, 1])
async def test_collars_without_the_handover_are_named(farmer, collars, day):
    await farmer.ranch.report_contact(collars[0])
    for dev_eui in collars[1:]:
        await farmer.ranch.report_contact(dev_eui, capabilities=REFERENCE_CAPABILITIES.to_int())
    await farmer.move("C", collars[1:2])
    edit = await farmer.move("AB", collars, day=day)
    assert (edit["warnings"][0]["code"], edit["warnings"][0]["dev_euis"]) == ("no_handover", collars[:2])
    assert (await farmer.get(f"/edits/{edit['id']}"))["warnings"] == edit["warnings"]


async def test_collar_that_stores_an_unknown_move_is_named_as_having_no_handover(farmer, collars):
    for dev_eui in collars:
        await farmer.ranch.report_contact(
            dev_eui,
            capabilities=REFERENCE_CAPABILITIES.to_int(),
            reported_stored_version=1000 if dev_eui == collars[0] else 0,
        )
    warnings = (await farmer.move("AB", day=1))["warnings"]
    assert [each["dev_euis"] for each in warnings if each["code"] == "no_handover"] == [collars[:1]]


async def test_requested_handover_is_refused_without_an_opening(farmer):
    await farmer.move("B", handover=True, refusal="fences_do_not_join")
    assert await farmer.get_herd_plan() == ["A"]


async def test_handover_follows_changes_to_the_plan(farmer):
    async def list_previous_fences():
        return [name_previous_fence(move) for move in (await farmer.get(path))["moves"]]

    path = f"/herds/{HERD_ID}/plan"
    await farmer.move("AB", day=1)
    last = await farmer.move("B", day=2, handover=True)
    plan = await farmer.get(path)
    assert (await farmer.send("PUT", path, plan))["version"] == plan["version"]
    assert await list_previous_fences() == ["A", "other"]
    plan["moves"][0]["handover"] = False
    first = (await farmer.send("PUT", path, plan))["moves"][0]
    assert await list_previous_fences() == [None, "other"]
    await farmer.cancel(first)
    assert (
        await list_previous_fences()
        == [name_previous_fence(await farmer.get(f"/edits/{last['id']}"))]
        == [None]
    )


async def test_reissued_fence_keeps_its_handover_for_collars_that_missed_it(farmer):
    edit = await farmer.move("AB")
    await farmer.cancel(await farmer.move("C", day=1))
    [assignment] = (await load_records(farmer))[0].assignments
    assert assignment.version > edit["version"]
    assert assignment.predecessors == (parse_fence(PADDOCKS["A"]).fingerprint,)


async def test_proof_of_a_mixed_herd_shows_which_receipts_cover_the_previous_fence(farmer, collars):
    edit = await farmer.move("AB")
    records = await load_records(farmer)
    dev_eui = records[0].dev_eui
    key = records[0].key
    kind = ReceiptKind.CONFIRMED
    tag = compute_receipt_tag(kind, key, dev_eui, records[0].assignments[0].remove_handover())
    claim = ReceiptClaim(dev_eui, kind, edit["version"], tag, farmer.ranch.now, ())
    assert await record_claims(farmer.ranch.database, [claim], FLEET_KEY) == [ClaimResult.RECORDED]
    await farmer.deliver(silent=[dev_eui])
    statement = Statement.model_validate((await farmer.get("/proof", edit_id=edit["id"]))["statement"])
    [proven] = statement.edits
    assert [each.dev_eui for each in proven.assignments if not each.receipts[0].has_handover] == [dev_eui]
    keys = {record.dev_eui: [record.key] for record in records}
    assert verify_receipts(statement, keys) == 3
    proven.handovers[0].rings[0].reverse()
    with pytest.raises(InvalidProofError):
        verify_receipts(statement, keys)
    page = await farmer.ranch.send_request("GET", f"/proof.html?edit_id={edit['id']}")
    assert page.text.count('class="previous"') == 1


async def test_library_keeps_an_old_paddock_however_often_others_are_repeated(farmer, collars):
    for paddock in "BC" * 40:
        await farmer.ranch.acknowledge_edit(SavedEdit.model_validate(await farmer.move(paddock)))
    await farmer.ranch.report_contact(collars[0], capabilities=REFERENCE_CAPABILITIES.to_int())
    await farmer.move("D")
    record = (await load_records(farmer))[0]
    assert record.held_fences == tuple(parse_fence(PADDOCKS[name]) for name in "CBA")
    assert (record.capabilities, record.confirmed_fence) == (REFERENCE_CAPABILITIES, record.held_fences[0])


async def test_straggler_raises_one_event_and_invalid_time_is_flagged(farmer, collars):
    for handover in (HandoverState.OPEN, HandoverState.STRAGGLING, HandoverState.STRAGGLING, None):
        await farmer.ranch.report_contact(
            collars[0], capabilities=REFERENCE_CAPABILITIES.to_int(), handover=handover, has_valid_time=False
        )
    collar = await farmer.get(f"/collars/{collars[0]}")
    assert (collar["protocol"], collar["handover"], collar["flags"]) == (2, "straggling", ["no_valid_time"])
    assert [event["type"] for event in (await farmer.get("/events"))["items"]] == ["animal_straggling"]
