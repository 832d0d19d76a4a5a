"""The escapes of a protocol 3 collar, through the database."""

import time
from random import Random

import pytest
from msgspec import structs

from cuesta.domain.clock_leads import ClockLead
from cuesta.node.commits.late_reports import LateReports
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.report import Containment
from cuesta.reports.trackers import correct_order_times
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.escapes.clock_corrections import rewind_ranch
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.registration.registration import retire_collar
from tests.reconciler.harness import accept_writes
from tests.support.fences import CENTER, create_paddock
from tests.support.protocol_3_driver import COLLAR_KEY, OUTSIDE, Protocol3Driver, create_firmware
from tests.support.storage import COW_1, FLEET_KEY

DAY_S = 86_400


@pytest.fixture
async def collar(ranch):
    driver = Protocol3Driver(ranch)
    await driver.start_node()
    await driver.confirm_fence()
    return driver


async def list_event_details(collar):
    query = "SELECT details FROM events WHERE type = 'animal_outside' ORDER BY sequence"
    return [row[0] for row in await collar.ranch.database.fetch(query)]


@pytest.mark.parametrize("max_report_bytes", [51, 11])
async def test_a_return_shows_at_once_after_a_reboot_a_rejoin_and_a_takeover(collar, max_report_bytes):
    collar.max_report_bytes = max_report_bytes
    await collar.send_reports(OUTSIDE)
    collar.firmware.reboot()
    await collar.send_reports(OUTSIDE)
    await collar.send_reports(None, count=2)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.start_node()
    await collar.deliver_uplink(
        structs.replace(collar.build_uplink(), session_id="rejoined", frame_counter=0)
    )
    assert await collar.get_escape_state() == ("contained", 1)


async def test_an_escape_between_two_reports_has_one_event_even_if_its_report_arrives_later(collar):
    last_inside_at = collar.ranch.now
    [delayed_uplink] = collar.lose_reports(OUTSIDE)
    await collar.send_reports()
    [escape] = await collar.list_escapes()
    assert (escape.started_at, escape.ended_at, escape.is_uncertain) == (
        last_inside_at,
        collar.ranch.now,
        True,
    )
    await collar.deliver_uplink(delayed_uplink)
    [escape] = await collar.list_escapes()
    assert (escape.started_at, tuple(escape.position)) == (delayed_uplink.received_at, OUTSIDE)
    assert await collar.get_escape_state() == ("contained", 1)
    assert (await list_event_details(collar))[0]["has_returned"]


async def test_a_count_without_a_valid_fix_shows_the_return(collar):
    await collar.send_reports(OUTSIDE)
    collar.lose_reports()
    await collar.send_reports(None)
    [escape] = await collar.list_escapes()
    assert (escape.end_containment, escape.is_uncertain) == (Containment.CONTAINED, True)
    assert await collar.get_escape_state() == ("not_entered", 1)


async def test_a_new_fence_ends_no_escape(collar):
    await collar.send_reports(OUTSIDE)
    await collar.ranch.save([COW_1], create_paddock(9))
    await collar.send_reports(OUTSIDE, count=6)
    status = await collar.get_status()
    assert (status.has_due_fence, await collar.get_escape_state()) == (True, ("escaped", 1))


async def test_an_implausible_fix_raises_no_escape(collar):
    await collar.send_reports((0, 0))
    await collar.send_reports(None)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 0)


@pytest.mark.parametrize("seed", range(3))
async def test_shuffled_reports_across_the_wrap_of_the_count_give_one_event_for_each_escape(ranch, seed):
    collar, random_generator = Protocol3Driver(ranch), Random(seed)
    collar.firmware.secure_state = structs.replace(collar.firmware.secure_state, escape_count=248)
    await collar.start_node()
    await collar.confirm_fence()
    uplinks = [uplink for position in (OUTSIDE, CENTER) * 8 for uplink in collar.lose_reports(position, 2)]
    for uplink in random_generator.sample(uplinks * 2, k=2 * len(uplinks)):
        if random_generator.random() < 0.1:
            await collar.start_node()
        await collar.deliver_uplink(
            structs.replace(uplink, received_at=ranch.now - random_generator.randrange(DAY_S))
        )
    assert await collar.get_escape_state() == ("contained", 8)
    assert [tuple(escape.position) for escape in await collar.list_escapes()] == [OUTSIDE] * 8


async def test_after_a_restore_a_replay_of_a_lost_escape_has_its_return(collar, tmp_path):
    database = collar.ranch.database
    await write_backup(database, tmp_path / "backup", FLEET_KEY)
    uplinks = await collar.send_reports(OUTSIDE)
    await collar.send_reports()
    await restore_backup(database, tmp_path / "backup", replace=True, fleet_key=FLEET_KEY)
    collar.ranch.now = time.time()
    await collar.start_node()
    await collar.replay_uplinks(uplinks)
    assert (await collar.get_status()).containment != "escaped"
    assert [details["has_returned"] for details in await list_event_details(collar)] == [True]


async def test_a_replay_of_a_pruned_escape_raises_no_event(collar):
    uplinks = await collar.send_reports(OUTSIDE, count=2)
    await collar.send_reports()
    await collar.send_reports(after_s=2 * DAY_S)
    await prune_history(collar.ranch.database, DAY_S, collar.ranch.now)
    await collar.replay_uplinks(uplinks)
    assert (await collar.get_escape_state(), await collar.list_escapes()) == (("contained", 0), [])


async def test_a_clock_that_was_ahead_leaves_no_escape_in_the_future(collar):
    true_time = collar.ranch.now
    collar.ranch.now += DAY_S
    await collar.send_reports(OUTSIDE)
    collar.ranch.now = true_time + 400
    lead = ClockLead(true_time + DAY_S, DAY_S)
    await rewind_ranch(collar.ranch.database, collar.ranch.id, collar.ranch.now, lead, correct_order_times)
    await collar.start_node()
    await collar.send_reports()
    [escape] = await collar.list_escapes()
    assert (escape.started_at, escape.ended_at) == (true_time + 300, collar.ranch.now)


async def test_a_retired_collar_has_only_its_authentic_escapes_from_before_the_retirement(collar):
    ranch = collar.ranch
    earlier_uplinks = collar.lose_reports(OUTSIDE) + collar.lose_reports()
    ranch.now += 1
    await ranch.run(retire_collar, COW_1)
    impostor = Collar(COW_1, COLLAR_KEY)
    impostor._write_flash(collar.firmware.flash)
    invented_uplink = structs.replace(collar.build_uplink(OUTSIDE, 0, impostor), received_at=ranch.now - 9)
    late_reports = LateReports(ranch.database, FLEET_KEY, ranch, BackgroundTasks())
    for uplink in (*earlier_uplinks, invented_uplink, *collar.lose_reports(OUTSIDE), *earlier_uplinks):
        await late_reports.record_event(uplink, "default")
    [escape] = await collar.list_escapes()
    assert [escape.started_at, escape.ended_at] == [uplink.received_at for uplink in earlier_uplinks]
    assert len(await list_event_details(collar)) == 1


async def test_the_changes_of_a_carried_collar_are_no_escapes_of_its_next_animal(collar):
    await collar.ranch.run(retire_collar, COW_1)
    collar.lose_reports(OUTSIDE)
    await collar.ranch.register(cows=[COW_1])
    await collar.start_node()
    await collar.send_reports()
    assert await list_event_details(collar) == []


async def test_a_collar_that_was_carried_out_of_its_fence_raises_no_escape_on_its_way_to_the_next(collar):
    await collar.ranch.run(retire_collar, COW_1)
    collar.lose_reports(OUTSIDE)
    await collar.ranch.register(cows=[COW_1])
    await collar.start_node()
    await collar.ranch.save([COW_1], create_paddock(5))
    await collar.send_reports(None, count=5)
    assert await collar.get_escape_state() == ("not_entered", 0)


async def test_an_odd_count_from_before_the_first_report_is_no_escape(ranch):
    collar = Protocol3Driver(ranch)
    collar.firmware.secure_state = structs.replace(collar.firmware.secure_state, escape_count=1)
    await collar.start_node()
    uplinks = await collar.send_reports(count=2)
    await collar.confirm_fence()
    await collar.replay_uplinks(uplinks)
    assert await collar.get_escape_state() == ("contained", 0)


async def test_a_count_that_rises_without_a_valid_fix_shows_the_escape(collar):
    collar.lose_reports(OUTSIDE)
    await collar.send_reports(None)
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_reports_from_before_and_after_an_upgrade_are_committed_together(ranch):
    collar = Protocol3Driver(ranch)
    await collar.start_node()
    collar.firmware = Collar(COW_1, COLLAR_KEY, REFERENCE_CAPABILITIES)
    await collar.confirm_fence()
    collar.reconciler.handle_event(collar.build_uplink(OUTSIDE), ranch.now)  # Its commit fails.
    accept_writes(collar.reconciler.downlinks, ranch.now)
    flash, collar.firmware = collar.firmware.flash, create_firmware()
    collar.firmware._write_flash(flash)
    await collar.send_reports(None)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)
