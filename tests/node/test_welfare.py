"""Stimuli, their alerts and stolen collars on real nodes."""

import time

from cuesta.cluster.tasks import wait_until
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.v3.collar import MOTIONLESS_LIMIT_S, PULSE_LIMIT, Protocol3Collar
from cuesta.schema.collars import CollarReplacement
from tests.support.fences import CENTER
from tests.support.node_harness import UPLINK_INTERVAL_S, start_harness


async def create_collar(harness):
    await harness.wait_until_healthy()
    collar = await harness.create_collar()
    collar.firmware = Protocol3Collar(collar.dev_eui, collar.key)
    await collar.confirm_new_edit()
    return collar


async def report_until(collar, description, is_done):
    async def report_and_check():
        await collar.send_uplink()
        return await is_done()

    await wait_until(description, report_and_check)


async def test_stimuli_add_up_across_lost_reports_a_reboot_and_a_takeover(tmp_path):
    async with start_harness(tmp_path, node_count=2) as harness:
        collar = await create_collar(harness)
        firmware = collar.firmware

        def give_stimuli(cue_count, pulse_count):
            for is_pulse in [False] * cue_count + [True] * pulse_count:
                firmware.give_stimulus(is_pulse)

        async def has_own_total():
            total, own = (
                (await collar.ranch.welfare.get_stimuli(animal=collar.dev_eui)).total,
                firmware.secure_state,
            )
            return (total.cue_count, total.pulse_count) == (own.stimuli.cue_count, own.stimuli.pulse_count)

        async def list_event_types():
            return sorted([event.type async for event in collar.ranch.list_events() if event.dev_eui])

        give_stimuli(5, 2)
        overtaken, *_ = [collar.build_uplink() for _ in range(12)]
        await collar.send_uplink()  # This report has no counts.
        await harness.post(harness.cluster.url + collar.path, overtaken)
        await wait_until("the overtaken report counts", has_own_total)
        give_stimuli(3, 1)
        await collar.send_uplink()
        async with harness.inject_fault("kill", collar.list_nodes()[0]):
            firmware.reboot()
            give_stimuli(4, PULSE_LIMIT)
            firmware.motionless_since = -MOTIONLESS_LIMIT_S
            await report_until(collar, "the standby has the total", has_own_total)

            async def has_alerts():
                return await list_event_types() == ["animal_motionless", "many_pulses", "pulse_limit_reached"]

            await report_until(collar, "each alert is raised", has_alerts)
        await harness.wait_until_healthy()
        for body in collar.sent_bodies:
            await harness.post(harness.cluster.url + collar.path, body)
        assert (await collar.get_status()).is_unfenced
        assert await has_own_total() and await has_alerts()


async def test_a_delayed_report_of_a_replaced_collar_counts_for_its_animal(tmp_path):
    async with start_harness(tmp_path, node_count=1) as harness:
        collar = await create_collar(harness)
        collar.firmware.give_stimulus(True)
        collar.timestamp = time.time() - UPLINK_INTERVAL_S
        delayed = collar.build_uplink()
        await collar.ranch.replace_collar(collar.dev_eui, CollarReplacement(dev_eui="00000000000000AA"))
        assert (await harness.post(harness.cluster.url + collar.path, delayed)).status == 204

        async def has_pulse():
            return (await collar.ranch.welfare.get_stimuli(herd_id="herd")).total.pulse_count == 1

        await wait_until("the pulse counts", has_pulse)


async def test_a_stolen_collar_keeps_its_position_recorded_and_raises_no_escape(tmp_path):
    async with start_harness(tmp_path, node_count=1) as harness:
        collar = await create_collar(harness)
        await collar.ranch.set_stolen(collar.dev_eui)
        collar.center = (CENTER[0], CENTER[1] + 5000)
        _, latitude = convert_to_degrees(collar.center)

        async def has_new_position():
            position = (await collar.get_status()).position
            return position is not None and position.latitude == latitude

        await report_until(collar, "the position is recorded", has_new_position)
        assert [event.type async for event in collar.ranch.list_events() if event.dev_eui] == []
        assert (await collar.ranch.get_herd("herd")).collar_count == 0
