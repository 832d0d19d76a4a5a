"""Plans, reports and roads for the tests of warnings."""

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.report import Containment, HandoverState
from tests.support.api import HERD_ID
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

PLAN_PATH = f"/herds/{HERD_ID}/plan"
BETWEEN_A_AND_B = make_polygon(make_rectangle(200, 0, 300, 200))


async def deliver_plan(
    farmer, offset_m=(100, 100), handover=HandoverState.NONE, containment=Containment.CONTAINED
):
    await farmer.deliver(round_count=1)
    for dev_eui, device in farmer.devices.items():
        await farmer.ranch.report_contact(
            dev_eui,
            offset_m,
            capabilities=REFERENCE_CAPABILITIES.to_int(),
            containment=containment,
            handover=handover,
            reported_version=device.active.version,
            reported_stored_version=device.stored.version,
        )


async def save_road(farmer, start_m, end_m, **query):
    geometry = {"type": "LineString", "coordinates": [convert_offset(*start_m), convert_offset(*end_m)]}
    return await farmer.send("PUT", "/hazards/road", {"name": "Road", "geometry": geometry}, **query)


async def save_plan(farmer, paddocks, first_day=1):
    moves = [
        {"paddock_id": paddock, "activate_at": farmer.get_time(first_day + index).isoformat()}
        for index, paddock in enumerate(paddocks)
    ]
    return await farmer.send("PUT", PLAN_PATH, {"moves": moves})


def list_codes(result):
    return [warning["code"] for warning in result["warnings"]]


async def list_marks(farmer):
    return [list_codes(move) for move in (await farmer.get(PLAN_PATH))["moves"]]
