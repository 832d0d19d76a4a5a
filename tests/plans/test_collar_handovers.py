"""A handover starts from the fence that holds the animal, whichever versions its collar has missed."""

import pytest
from msgspec import structs

from cuesta.geometry.geojson import parse_fence
from cuesta.proof.verification import verify_receipts
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.records import ReceiptClaim
from cuesta.protocol.report import decode_report
from cuesta.protocol.tags import ReceiptKind, derive_collar_key
from cuesta.schema.proof import Statement
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.ranches.transactions import read_ranch
from cuesta.storage.risks.holdings import fetch_holdings
from tests.reproductions.support.violations import assert_no_violations, mark_open_bug
from tests.support.api import FLEET_KEY, HERD_ID
from tests.support.live_herd import CENTERS, FENCES, create_live_herd
from tests.support.shapes import make_polygon, make_rectangle


@pytest.fixture(params=[False, True], ids=["released", "corrections"])
def has_corrections(request):
    return request.param


@pytest.fixture
async def herd(server, has_corrections):
    async with create_live_herd(
        server, structs.replace(REFERENCE_CAPABILITIES, corrections=has_corrections)
    ) as herd:
        yield herd


async def fetch_proven_edit(herd, edit):
    statement = Statement.model_validate((await herd.farmer.get("/proof", edit_id=edit["id"]))["statement"])
    keys = {dev_eui: [derive_collar_key(FLEET_KEY, dev_eui)] for dev_eui in herd.ranch.dev_euis}
    assert verify_receipts(statement, keys) == len(keys)
    return statement.edits[0]


async def test_redraw_in_mid_rollout_holds_every_animal(herd, has_corrections):
    _, waiting, entered = herd.collars
    await herd.farmer.move("B")
    await herd.deliver([waiting, entered])
    herd.move_animals("B", [entered])
    await herd.deliver([entered])
    edit = await herd.farmer.move("Redrawn")
    await herd.deliver()
    expected = "Redrawn+A" if has_corrections else "Redrawn+B+A"
    assert herd.list_enforced() == ["Redrawn+A", expected, "Redrawn+B"]
    assert len((await fetch_proven_edit(herd, edit)).handovers) == 2
    assert len({collar.flash.active for collar in herd.collars}) == (1 if has_corrections else 2)
    async with read_ranch(herd.ranch.database, herd.ranch.id, lambda: herd.ranch.now) as ranch:
        holdings = await fetch_holdings(ranch, herd.ranch.dev_euis)
    for collar in herd.collars:
        [holding] = holdings.group_collars(frozenset([collar.dev_eui]))
        assert holding.enforced == tuple(each.fence for each in collar.flash.enforced_fences)


async def test_only_a_report_of_protocol_1_erases_the_capabilities(herd):
    ranch, dev_eui = herd.ranch, herd.collars[0].dev_eui
    await ranch.report_contact(dev_eui, (100, 100), age_s=-1, capabilities=None)
    assert (await herd.farmer.get(f"/collars/{dev_eui}"))["protocol"] == 2
    await herd.send_uplink(Collar(dev_eui, derive_collar_key(FLEET_KEY, dev_eui)))
    assert (await herd.farmer.get(f"/collars/{dev_eui}"))["protocol"] == 1


async def test_new_owner_stores_no_move_on_a_collar_without_valid_time(herd):
    collar = herd.collars[0]
    collar.clock_offset_s = None
    await herd.deliver([collar])
    herd.replace_owner()
    herd.max_report_bytes = 11
    await herd.farmer.move("B", day=1)
    await herd.deliver([collar])
    assert collar.flash.stored_moves == ()


async def test_position_from_before_the_active_fence_selects_no_open_fence(herd, has_corrections):
    collar = herd.collars[0]
    for paddock in ("C", "A"):
        await herd.farmer.move(paddock)
        herd.move_animals(paddock)
        await herd.deliver([collar], round_count=2)
        herd.max_report_bytes = 11
    await herd.farmer.move("West")
    await herd.deliver([collar], round_count=2)
    await herd.farmer.move("B")
    await herd.deliver([collar])
    assert herd.list_enforced()[0] == ("B+A" if has_corrections else "B+West+A")


@pytest.mark.parametrize("is_owner_replaced", [False, True])
async def test_handover_follows_a_superseded_fragment_that_arrives_late(herd, is_owner_replaced):
    collar = herd.collars[0]
    await herd.farmer.move("B")
    superseded_payload = await herd.send_uplink(collar)
    await herd.farmer.move("Redrawn")
    payload = await herd.send_uplink(collar)
    collar.receive_downlink(superseded_payload, herd.ranch.now)
    herd.move_animals("B", [collar])
    herd.take_fixes(collar)
    collar.receive_downlink(payload, herd.ranch.now)
    assert herd.list_enforced()[0] is not None
    if is_owner_replaced:
        herd.replace_owner()
    await herd.deliver([collar])
    assert herd.list_enforced()[0] == "Redrawn+B"
    assert (await herd.farmer.get(f"/collars/{collar.dev_eui}"))["flags"] == []


async def test_cancelled_move_that_activated_offline_hands_over_back(herd):
    move = await herd.farmer.move("B", day=1)
    await herd.deliver()
    await herd.farmer.cancel(move)
    await herd.deliver(herd.collars[1:])
    herd.farmer.set_day(1)
    herd.move_animals("B", herd.collars[:1])
    herd.take_fixes(herd.collars[0])
    assert herd.list_enforced() == ["B", "A", "A"]
    await herd.deliver()
    assert herd.list_enforced() == ["A+B", "A", "A"]


async def test_dropped_move_that_activated_hands_over_from_its_open_fence(herd):
    await herd.farmer.move("B")
    herd.move_animals("Redrawn")
    await herd.farmer.move("C", day=1)
    await herd.farmer.move("Redrawn", day=2)
    await herd.deliver(round_count=6)
    await herd.farmer.move("A", scheduled_moves="cancel")
    herd.farmer.set_day(1)
    await herd.deliver()
    assert set(herd.list_enforced()) <= {"A+B", "A+C+B"}


async def test_move_to_the_other_side_hands_over_from_the_open_fence(herd, has_corrections):
    await herd.farmer.move("B")
    await herd.deliver(herd.collars[1:])
    edit = await herd.farmer.move("West")
    assert parse_fence(edit["previous_geometry"]) == FENCES["A"]
    await herd.deliver()
    assert herd.list_enforced() == ["West+A", *["West+A" if has_corrections else "West+B+A"] * 2]


async def test_collar_that_missed_scheduled_moves_hands_over_from_its_own_fence(herd):
    for day, paddock in enumerate(["Far", "C", "B"], 1):
        await herd.farmer.move(paddock, day=day)
    herd.farmer.set_day(3)
    await herd.ranch.check_rollouts()
    await herd.deliver()
    assert herd.list_enforced() == ["B+A"] * 3


@pytest.mark.parametrize("day", [None, 1])
async def test_collar_gets_the_missed_step_that_leads_to_a_scheduled_move(herd, day):
    await herd.farmer.move("B", day=day)
    await herd.farmer.move("C", day=2)
    herd.farmer.set_day(2)
    await herd.ranch.check_rollouts()
    await herd.deliver()
    assert herd.list_enforced() == ["C+B+A"] * 3
    assert (await herd.farmer.get_herd())["readiness"] == "ready"


@pytest.mark.parametrize("cancellation_day", [0, 2])
async def test_collar_gets_the_missed_step_after_a_later_move_was_cancelled(herd, cancellation_day):
    await herd.farmer.move("B", day=1)
    await herd.farmer.move("C", day=2)
    cancelled = await herd.farmer.move("Far", day=3)
    herd.farmer.set_day(cancellation_day + 0.1)
    await herd.farmer.cancel(cancelled)
    herd.farmer.set_day(2.2)
    await herd.ranch.check_rollouts()
    await herd.deliver()
    assert herd.list_enforced() == ["C+B+A"] * 3


async def test_the_position_of_the_answered_uplink_decides_on_a_missed_step(herd):
    await herd.farmer.move("B")
    await herd.deliver()
    await herd.farmer.move("C")
    await herd.deliver()
    herd.move_animals("C")
    for collar in herd.collars:
        herd.take_fixes(collar)
    await herd.farmer.move("B", day=1)
    await herd.farmer.move("A", day=2)
    herd.farmer.set_day(2)
    await herd.deliver()
    assert herd.list_enforced() == ["A+B+C"] * 3


async def test_an_outdated_position_does_not_skip_a_missed_step(herd):
    herd.move_animals("C")
    await herd.deliver(round_count=1)
    await herd.farmer.move("B", day=1)
    await herd.farmer.move("C", day=2)
    herd.farmer.set_day(2)
    herd.move_animals(None)
    await herd.deliver()
    assert herd.list_enforced() == ["C+B+A"] * 3


async def test_a_dropped_stored_move_does_not_stand_in_for_the_missed_step(herd):
    dropped = await herd.farmer.move("Redrawn", day=3)
    await herd.deliver()
    await herd.farmer.cancel(dropped)
    await herd.farmer.move("B", day=1)
    await herd.farmer.move("C", day=2)
    herd.farmer.set_day(2)
    await herd.ranch.check_rollouts()
    await herd.deliver()
    assert herd.list_enforced() == ["C+B+A"] * 3


@pytest.mark.parametrize("paddock", ["Redrawn", "Far"])
async def test_the_open_fence_is_known_although_the_end_of_a_handover_was_not_reported(herd, paddock):
    collar, ranch = herd.collars[0], herd.ranch
    await herd.farmer.move("B")
    await herd.deliver()
    await herd.farmer.move("Redrawn")
    payload = await herd.send_uplink(collar)
    herd.move_animals("Redrawn")
    herd.take_fixes(collar)
    collar.receive_downlink(payload, ranch.now)
    herd.move_animals(paddock)
    await herd.send_uplink(collar)
    assert herd.list_enforced()[0] == "Redrawn+B"
    async with read_ranch(ranch.database, ranch.id, lambda: ranch.now) as snapshot:
        holding = (await fetch_holdings(snapshot, [collar.dev_eui])).groups[0].holding
    assert FENCES["B"] in holding.open_fences


async def test_a_receipt_without_its_contact_hides_no_open_fence(herd):
    collar = herd.collars[0]
    ranch = herd.ranch
    await herd.farmer.move("B")
    await herd.deliver()
    await herd.farmer.move("C")
    while collar.flash.active.fence != FENCES["C"]:
        await herd.deliver([collar], round_count=1)
    receipt = decode_report(collar.build_report(CENTERS["A"], 90)).active.receipt
    claim = ReceiptClaim(collar.dev_eui, ReceiptKind.CONFIRMED, receipt.version, receipt.tag, ranch.now, ())
    await record_claims(ranch.database, [claim], FLEET_KEY)
    async with read_ranch(ranch.database, ranch.id, lambda: ranch.now) as snapshot:
        holding = (await fetch_holdings(snapshot, [collar.dev_eui])).groups[0].holding
    assert holding.enforced == (FENCES["C"], FENCES["B"], FENCES["A"])


async def test_cancelled_move_is_never_delivered_as_a_missed_step(herd):
    cancelled = await herd.farmer.move("B", day=1)
    await herd.farmer.move("C", day=2)
    await herd.farmer.cancel(cancelled)
    herd.farmer.set_day(2)
    await herd.deliver()
    assert not any(FENCES["B"] in collar.flash.library for collar in herd.collars)


async def test_collars_of_one_edit_each_hand_over_from_their_own_fence(herd):
    await herd.farmer.move("C", herd.ranch.dev_euis[:1])
    herd.move_animals("C", herd.collars[:1])
    await herd.deliver()
    await herd.farmer.move("B", individual_fences="replace")
    await herd.deliver()
    assert herd.list_enforced() == ["B+C", "B+A", "B+A"]


async def test_collar_that_rejoins_from_an_adjoining_pen_gets_a_handover(herd):
    dev_euis = herd.ranch.dev_euis[:1]
    await herd.farmer.move("C", dev_euis)
    herd.move_animals("C", herd.collars[:1])
    await herd.deliver()
    await herd.farmer.move("B")
    await herd.farmer.post("/rejoin", {"dev_euis": dev_euis})
    await herd.deliver()
    assert herd.list_enforced() == ["B+C", "B+A", "B+A"]


@pytest.mark.parametrize("day", [None, 1])
async def test_merged_collar_hands_over_into_a_move_that_its_new_herd_already_had(herd, day):
    await herd.farmer.post("/herds", {"id": "bulls", "dev_euis": herd.ranch.dev_euis[:1]})
    await herd.farmer.move("C", "bulls")
    herd.move_animals("C", herd.collars[:1])
    await herd.deliver()
    await herd.farmer.move("Far")
    await herd.farmer.move("B", day=day)
    await herd.farmer.post(f"/herds/{HERD_ID}/merge", {"herd_ids": ["bulls"]})
    herd.farmer.set_day(1)
    await herd.deliver()
    assert herd.list_enforced()[0] == "B+C"


async def test_same_fence_without_a_handover_says_that_the_previous_fence_is_still_open(herd):
    await herd.farmer.move("B")
    await herd.deliver()
    edit = await herd.farmer.move("B", urgent=True, handover=False)
    await herd.deliver()
    assert herd.list_enforced() == ["B+A"] * 3
    assert parse_fence(edit["previous_geometry"]) == FENCES["A"]
    proven = await fetch_proven_edit(herd, edit)
    assert all(receipt.has_handover for each in proven.assignments for receipt in each.receipts)
    herd.move_animals("B")
    await herd.deliver()
    assert (await herd.farmer.move("B", urgent=True, handover=False))["previous_geometry"] is None


async def test_released_firmware_hands_over_from_the_open_fence_instead_of_a_cancelled_move(server):
    """B joins both the open fence A and the cancelled move to C."""
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        herd.move_animals(None)  # No report shows which fence contains the animal.
        for paddock, day, expected in [("C", 1, "A"), ("West", None, "West+A"), ("B", None, "B+West+A")]:
            await herd.farmer.move(paddock, day=day, scheduled_moves="cancel")
            await herd.deliver(herd.collars[:1], round_count=6)
            assert herd.list_enforced()[0] == expected


@pytest.mark.parametrize("cancelled_paddock", ["C", "North"])
async def test_released_firmware_gets_a_handover_if_a_receipt_follows_a_cancelled_moves_time(
    server, cancelled_paddock
):
    """North also joins West, so only the receipt of West shows that the collar never activated it."""
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        collars = herd.collars[:1]
        herd.move_animals(None)
        north = {"name": "North", "geometry": make_polygon(make_rectangle(-300, 400, 600, 800))}
        await herd.farmer.send("PUT", "/paddocks/North", north)
        await herd.farmer.move(cancelled_paddock, day=1)
        await herd.deliver(collars, round_count=6)
        await herd.farmer.move("West", scheduled_moves="cancel")
        await herd.deliver(collars, round_count=1)
        assert herd.list_enforced()[0] == "West+A"
        herd.farmer.set_day(2)
        await herd.deliver(collars)
        assert "unfenced_walk" in [each["code"] for each in (await herd.farmer.move("B"))["warnings"]]
        await herd.deliver(collars, round_count=6)
        assert herd.list_enforced()[0] == "B+West+A"


@pytest.mark.parametrize("is_stored", [False, True])
async def test_released_firmware_gets_a_handover_two_moves_after_such_a_late_receipt(server, is_stored):
    """If `is_stored`, the collar activates West and Beyond without a report, so West is never confirmed."""
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        collars = herd.collars[:1]
        herd.move_animals(None)
        beyond = {"name": "Beyond", "geometry": make_polygon(make_rectangle(-600, 0, -300, 400))}
        await herd.farmer.send("PUT", "/paddocks/Beyond", beyond)
        await herd.farmer.move("C", day=1)
        await herd.deliver(collars, round_count=6)
        await herd.farmer.move("West", day=0.1 if is_stored else None, scheduled_moves="cancel")
        if is_stored:
            await herd.farmer.move("Beyond", day=0.2)
        await herd.deliver(collars, round_count=6 if is_stored else 1)
        herd.farmer.set_day(2)
        for paddock in ("B",) if is_stored else ("Beyond", "B"):
            await herd.deliver(collars, round_count=6)
            warnings = (await herd.farmer.move(paddock))["warnings"]
        assert "unfenced_walk" in [each["code"] for each in warnings]
        await herd.deliver(collars, round_count=6)
    assert [each.fence for each in collars[0].flash.open_fences[2:]] == [FENCES["A"]]


@pytest.mark.parametrize("is_activated", [True, pytest.param(False, marks=mark_open_bug())])
async def test_released_firmware_gets_a_handover_whether_or_not_a_replaced_move_activated(
    server, is_activated
):
    """Both histories have the same reports. Target joins only A and North, of which each has one open.

    If `is_activated`, the animal leaves A and North activates before its replacement arrives.
    """
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        [collar] = collars = herd.collars[:1]
        herd.move_animals(None)
        bounds = {"North": (-300, 400, 0, 800), "Beyond": (-600, 0, -300, 400), "Target": (0, 400, 300, 800)}
        for name, each in bounds.items():
            paddock = {"name": name, "geometry": make_polygon(make_rectangle(*each))}
            await herd.farmer.send("PUT", f"/paddocks/{name}", paddock)
        for name, day in [("West", None), ("North", 1)]:
            await herd.farmer.move(name, day=day)
            await herd.deliver(collars, round_count=6)
        await herd.farmer.move("Beyond", scheduled_moves="cancel")
        payload = await herd.send_uplink(collar)
        if is_activated:
            herd.move_animals("West")
            herd.take_fixes(collar)
            herd.move_animals(None)
            herd.farmer.set_day(1.5)
        collar.receive_downlink(payload, herd.ranch.now)
        herd.farmer.set_day(2)
        await herd.deliver(collars, round_count=6)
        assert len(collar.flash.open_fences) == 2
        assert "unfenced_walk" in [each["code"] for each in (await herd.farmer.move("Target"))["warnings"]]
        await herd.deliver(collars, round_count=6)
    assert_no_violations([] if collar.flash.open_fences else ["the collar has no handover into Target"])
