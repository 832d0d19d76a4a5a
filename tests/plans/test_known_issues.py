"""Known issues of plans, handovers and containment, as strict expected failures."""

import pytest
from msgspec import structs

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.report import Containment, decode_report, encode_report
from tests.plans.test_clock_corrections import correct_clock
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.api import HERD_ID
from tests.support.live_herd import CENTERS, create_live_herd


@mark_open_bug()
async def test_a_report_that_was_altered_without_the_collar_key_ends_no_escape(server, monkeypatch):
    """docs/reference/time.md#escapes: an escape is shown until the collar reports the return."""
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        collar = herd.collars[0]
        herd.move_animals("C", [collar])
        await herd.deliver([collar])
        assert (await herd.farmer.get_herd())["escaped_count"] == 1
        report = decode_report(collar.build_report(CENTERS["C"], 90))
        if not IS_CONTROL:
            report = structs.replace(
                report, active=structs.replace(report.active, containment=Containment.CONTAINED)
            )
        monkeypatch.setattr(type(collar), "build_report", lambda *_: encode_report(report))
        await herd.send_uplink(collar)
        escaped_count = (await herd.farmer.get_herd())["escaped_count"]
    if escaped_count == 0:
        raise ViolationError("a report with an altered containment field set escaped_count to 0")


@mark_open_bug()
@pytest.mark.parametrize("change", ["due_move", "new_herd"])
async def test_a_move_can_be_scheduled_before_the_time_of_a_clock_that_was_ahead(farmer, collars, change):
    """P6: once the clock is correct, a move takes effect at its time."""
    if change == "due_move":
        await farmer.move("B", day=3)
    farmer.set_day(0.5 if IS_CONTROL else 4)
    if change == "new_herd":
        await farmer.post("/herds", {"id": "calves", "dev_euis": collars[:1]})
    await farmer.get_herd()
    await correct_clock(farmer, 0.5, was_clock_ahead=change == "due_move")
    fields = {"herd_id": HERD_ID, "paddock_id": "C", "scheduled_moves": "keep"}
    reply = await farmer.ranch.send_request(
        "POST", "/edits", fields | {"activate_at": farmer.get_time(1).isoformat()}
    )
    if reply.status == 422 and "past" in reply.text:
        raise ViolationError(f"a move in 12 hours was refused: {reply.json['detail']}")
    assert reply.status == 201, reply.text
    assert (await farmer.get_herd_plan())[1] == "C"
