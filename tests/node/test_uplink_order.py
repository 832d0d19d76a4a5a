"""No timestamp, duplicate or test message changes a collar's status or stops its delivery."""

import asyncio
import json
import time
from datetime import UTC, datetime

import pytest
import pytest_asyncio

from cuesta.cluster.tasks import wait_until
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")

DAY_S = 86400
OUTSIDE = (CENTER[0] + 5000, CENTER[1])


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), node_count=1) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    synced_collar = await harness.create_collar()
    await synced_collar.confirm_new_edit()
    return synced_collar


async def report_position(collar, position):
    """Send one uplink from `position`, and return the collar's status once its contact is stored."""
    build_report = collar.firmware.build_report
    battery_percent = len(collar.sent_bodies)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(collar.firmware, "build_report", lambda *_: build_report(position, battery_percent))
        assert await collar.send_uplink() == 204

    async def get_updated_status():
        status = await collar.get_status()
        return status if status.battery_percent == battery_percent else None

    async with asyncio.timeout(30):
        return await wait_until("the contact is stored", get_updated_status)


def restamp_uplink(body, timestamp):
    message = json.loads(body)
    received_at = datetime.fromtimestamp(timestamp, UTC).isoformat()
    message["received_at"] = message["uplink_message"]["received_at"] = received_at
    return message


async def assert_ignored(harness, collar, messages, expected):
    request_count = len(harness.queue_requests)
    for message in messages:
        response = await harness.post(harness.cluster.url + collar.path, json.dumps(message).encode())
        assert response.status == 204
    await asyncio.sleep(1)  # This spans two contact write intervals.
    assert await collar.get_status() == expected
    assert len(harness.queue_requests) == request_count


async def restart_node(harness):
    async with harness.inject_fault("kill", harness.cluster.nodes[0]):
        pass


@pytest.mark.parametrize("lead_s", [48, 600])
async def test_restamped_duplicates_change_nothing_before_or_after_a_restart(harness, collar, lead_s):
    expected = await report_position(collar, CENTER)
    duplicates = [restamp_uplink(body, collar.timestamp + lead_s) for body in collar.sent_bodies]
    await assert_ignored(harness, collar, duplicates, expected)
    await restart_node(harness)
    await assert_ignored(harness, collar, duplicates, expected)


async def test_simulated_uplink_of_the_things_stack_is_ignored(harness, collar):
    expected = await report_position(collar, CENTER)
    message = restamp_uplink(collar.sent_bodies[0], collar.timestamp + 10) | {"simulated": True}
    message["uplink_message"]["f_cnt"] = 1000
    await assert_ignored(harness, collar, [message], expected)


async def test_delivery_continues_after_timestamps_step_back_a_day(harness, collar):
    collar.timestamp -= DAY_S
    await collar.confirm_new_edit()
    await report_position(collar, CENTER)
    await restart_node(harness)
    collar.timestamp -= DAY_S
    await collar.confirm_new_edit()
    status = await report_position(collar, CENTER)
    assert status.last_contact_at.timestamp() == pytest.approx(time.time(), abs=60)


async def test_escape_lasts_until_the_animal_is_reported_inside(harness, collar):
    assert (await report_position(collar, OUTSIDE)).containment == "escaped"
    assert (await report_position(collar, None)).containment == "escaped"
    await restart_node(harness)
    version = await collar.save_edit()
    while collar.firmware.flash.active.version < version:
        await report_position(collar, None)
    status = await report_position(collar, OUTSIDE)
    assert (status.status, status.containment) == ("synced", "escaped")
    assert (await report_position(collar, CENTER)).containment == "contained"
