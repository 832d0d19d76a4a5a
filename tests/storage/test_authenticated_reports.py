"""What the reports of a protocol 3 collar change, and what invented ones do not."""

import time
from random import Random

import pytest
from msgspec import structs

from cuesta.lorawan.events import Reception
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import (
    NO_RECEIPT,
    ActiveSection,
    Containment,
    Receipt,
    Report,
    TransferSection,
    TransferState,
    encode_report,
)
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.report import Format, Protocol3Report
from cuesta.protocol.v3.report_codec import decode_report, seal_report
from cuesta.reconciler.collars.challenges import build_storage_challenge
from cuesta.storage.backups.backup import restore_backup, write_backup
from tests.support.fences import CENTER, create_paddock
from tests.support.protocol_3_driver import COLLAR_KEY, OUTSIDE, Protocol3Driver, create_firmware
from tests.support.storage import COW_1, FLEET_KEY


@pytest.fixture(params=[51, 11])
async def collar(ranch, request):
    driver = Protocol3Driver(ranch, max_report_bytes=request.param)
    await driver.start_node()
    await driver.confirm_fence()
    return driver


async def settle_collar(collar):
    """Report until no field is pending."""
    await collar.send_reports(count=24 if collar.max_report_bytes > 11 else 132, after_s=30)


async def restore_database(collar, path):
    await restore_backup(collar.ranch.database, path, replace=True, fleet_key=FLEET_KEY)
    collar.ranch.now = time.time()
    await collar.start_node()


def install_legacy_firmware(collar, capabilities, keeps_flash=True):
    flash = collar.firmware.flash
    collar.firmware = Collar(COW_1, COLLAR_KEY, capabilities)
    if keeps_flash:
        collar.firmware._write_flash(flash)


def build_invented_uplinks(collar):
    """Return uplinks of every protocol without the collar's key, and those of a wrong session key."""
    uplinks = []
    for firmware in (
        Collar(COW_1, bytes(16)),
        Collar(COW_1, bytes(16), REFERENCE_CAPABILITIES),
        Protocol3Collar(COW_1, bytes(16)),
    ):
        firmware._write_flash(collar.firmware.flash)
        uplinks += (collar.build_uplink(position, 0, firmware) for position in (CENTER, OUTSIDE, OUTSIDE))
    random_generator = Random(1)
    uplinks += (
        structs.replace(uplink, payload=random_generator.randbytes(random_generator.choice([8, 9, 11, 16])))
        for uplink in uplinks * 6
    )
    return [structs.replace(uplink, receptions=[Reception("invented", -50.0, 9.0)]) for uplink in uplinks]


async def test_a_collar_confirms_and_shows_its_protocol_and_details(collar):
    for is_pulse in (False, False, True):
        collar.firmware.give_stimulus(is_pulse)
    collar.firmware.motionless_since = 0
    await settle_collar(collar)
    status, contact = await collar.get_status(), await collar.get_contact()
    assert (status.protocol, status.firmware_version, status.battery_percent) == (3, "3.0.0", 90)
    assert (status.status, status.flags, (contact["longitude"], contact["latitude"])) == (
        "synced",
        [],
        CENTER,
    )
    assert (status.is_pulse_limit_reached, status.is_motionless) == (False, True)
    reading = collar.reconciler.stimulus_readings[-1]
    assert (reading.cue_count, reading.pulse_count) == (2, 1)
    assert (await collar.ranch.load_record(COW_1)).capabilities == collar.firmware.capabilities


async def test_idle_reports_need_no_downlink_even_after_a_takeover(collar):
    await settle_collar(collar)
    assert collar.downlink_count <= 3  # The fence's fragments.
    collar.downlink_count = 0
    await collar.start_node()
    position = CENTER[0] + 7, CENTER[1] - 3
    uplinks = await collar.send_reports(position, count=4, after_s=30)
    contact = await collar.get_contact()
    assert max(len(uplink.payload) for uplink in uplinks) == 11
    assert ((contact["longitude"], contact["latitude"]), collar.downlink_count) == (position, 0)


async def test_a_collar_that_is_first_heard_long_after_its_boot_is_asked_for_its_state(ranch):
    collar = Protocol3Driver(ranch)
    await collar.start_node()
    for _ in range(200):
        collar.firmware.reboot()
    collar.lose_reports(count=5)
    assert await collar.report_until(lambda status: status.firmware_version) == 2
    assert (await collar.get_status()).flags == []


async def test_an_unknown_status_digest_ends_in_a_request_for_the_state(collar):
    await collar.send_reports(OUTSIDE)
    collar.lose_reports(count=12)
    collar.firmware._protocol_3_reporter._pending_counts.clear()
    assert await collar.report_until(lambda status: status.containment == "contained") <= 12


@pytest.mark.parametrize("event", ["none", "takeover", "restore", "silence"])
async def test_invented_uplinks_change_no_status(collar, tmp_path, event):
    if event == "restore":
        await write_backup(collar.ranch.database, tmp_path / "backup", FLEET_KEY)
        await restore_database(collar, tmp_path / "backup")
    elif event == "takeover":
        await collar.start_node()
    elif event == "silence":
        collar.ranch.now += 700
    contact, status, events = (
        await collar.get_contact(),
        await collar.get_status(),
        await collar.ranch.list_events(),
    )
    await collar.replay_uplinks(build_invented_uplinks(collar))
    assert (await collar.get_contact(), await collar.ranch.list_events()) == (contact, events)
    if event in ("silence", "restore"):  # The collar is overdue.
        overdue_status = await collar.get_status()
        assert overdue_status.flags[-1:] == ["malformed_report"]
        assert overdue_status.desired_version == status.desired_version
    else:
        assert await collar.get_status() == status
    await collar.report_until(lambda status: status.has_due_fence and not status.flags)
    assert (await collar.get_contact())["gateway_id"] == "g1"
    await collar.confirm_fence()


async def test_an_invented_answer_to_the_storage_challenge_proves_no_loss(collar):
    version = await collar.confirm_fence()
    challenge = build_storage_challenge(await collar.ranch.load_record(COW_1))
    progress, old_receipt = TransferSection(TransferState.DELTA_FAILED, challenge), Receipt(version - 1)
    uplink, status = collar.build_uplink(after_s=0), await collar.get_status()
    untagged_reports = (
        Protocol3Report(format=Format.PROGRESS, progress=progress),
        Protocol3Report(format=Format.ACTIVE_RECEIPT, active_receipt=old_receipt),
    )
    for report in untagged_reports:
        await collar.replay_uplinks([uplink], payload=seal_report(report, bytes(16), COW_1))
    legacy_report = Report(ActiveSection(NO_RECEIPT, Containment.NO_FENCE), progress)
    await collar.replay_uplinks([uplink], payload=encode_report(legacy_report), port=PORT)
    assert await collar.get_status() == status


async def test_a_collar_with_another_key_is_flagged_without_a_contact(ranch):
    collar = Protocol3Driver(ranch)
    await collar.start_node()
    collar.firmware = Protocol3Collar(COW_1, bytes(range(16)))
    await collar.send_reports(count=3)
    assert ((await collar.get_status()).flags, await collar.get_contact()) == (
        ["never_heard", "key_mismatch"],
        None,
    )
    collar.firmware = create_firmware()
    await collar.send_reports()
    assert (await collar.get_status()).flags == []


async def test_a_position_that_cannot_be_completed_is_no_key_mismatch(ranch):
    collar = Protocol3Driver(ranch, max_report_bytes=11)
    await collar.start_node()
    uplinks = collar.lose_reports(count=4)
    await collar.replay_uplinks([uplink for uplink in uplinks if decode_report(uplink.payload).position])
    assert ((await collar.get_status()).flags, collar.frame_counter) == (["never_heard"], 5)


@pytest.mark.parametrize(("max_report_bytes", "max_count"), [(51, 2), (11, 90)])
async def test_a_collar_whose_reports_of_a_distant_area_were_lost_is_asked_for_it(
    ranch, max_report_bytes, max_count
):
    collar, distant_position = Protocol3Driver(ranch, max_report_bytes), (CENTER[0] + 90_000, CENTER[1])
    await collar.start_node()
    await settle_collar(collar)
    for _ in range(8):
        collar.build_uplink(distant_position, after_s=10)
    for _ in range(max_count):
        await collar.send_reports(distant_position, after_s=10)
        assert (await collar.get_status()).flags == []
    contact = await collar.get_contact()
    assert ((contact["longitude"], contact["latitude"]), collar.downlink_count) == (distant_position, 1)


async def test_replays_change_nothing(collar):
    uplinks = await collar.send_reports(OUTSIDE, count=3) + await collar.send_reports(count=3)
    await collar.send_reports((CENTER[0] + 1, CENTER[1]), count=2)
    contact, escapes = await collar.get_contact(), await collar.list_escapes()
    await collar.start_node()
    await collar.replay_uplinks(uplinks, session_id="another")
    assert (await collar.get_contact(), await collar.list_escapes()) == (contact, escapes)
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_former_owner_overwrites_no_later_report(collar):
    delayed_uplink = collar.build_uplink(OUTSIDE)
    former_owner = collar.reconciler
    await collar.start_node()
    await collar.send_reports()
    contact = await collar.get_contact()
    collar.reconciler = former_owner
    await collar.replay_uplinks([delayed_uplink])
    assert (await collar.get_contact(), await collar.get_escape_state()) == (contact, ("contained", 1))


async def test_an_owner_that_has_missed_the_upgrade_stores_no_legacy_report(ranch):
    collar = Protocol3Driver(ranch)
    await collar.start_node()
    former_owner = collar.reconciler
    await collar.start_node()
    await collar.confirm_fence()
    contact = await collar.get_contact()
    collar.reconciler = former_owner
    await collar.replay_uplinks(build_invented_uplinks(collar)[:6])
    assert (await collar.get_contact(), await collar.get_escape_state()) == (contact, ("contained", 0))


async def test_a_lost_flash_is_repaired(collar):
    collar.firmware.erase_storage()
    await collar.report_until(lambda status: "storage_lost" in status.flags)
    await collar.report_until(lambda status: status.has_due_fence and status.containment == "contained")


async def test_a_scheduled_move_is_stored_and_confirmed(collar):
    await collar.ranch.save([COW_1], create_paddock(7), activate_at=int(collar.ranch.now + 7200))
    collar.downlink_count = 0
    await collar.report_until(lambda status: status.status == "stored")
    await collar.report_until(lambda status: status.status == "synced")
    assert collar.downlink_count <= 3


@pytest.mark.parametrize("has_takeover", [False, True])
async def test_a_report_without_the_stored_version_does_not_end_the_status_stored(collar, has_takeover):
    await settle_collar(collar)
    await collar.ranch.save([COW_1], create_paddock(7), activate_at=int(collar.ranch.now + 86_400))
    await collar.report_until(lambda status: status.status == "stored")
    if has_takeover:
        await collar.start_node()
    for _ in range(8):
        await collar.send_reports(OUTSIDE, after_s=30)
        assert (await collar.get_status()).status == "stored"
    collar.firmware.erase_storage()
    await collar.report_until(lambda status: status.status == "pending")


@pytest.mark.parametrize("keeps_flash", [True, False])
@pytest.mark.parametrize(("capabilities", "protocol"), [(None, 1), (REFERENCE_CAPABILITIES, 2)])
async def test_a_rollback_converges_and_survives_replays(collar, capabilities, protocol, keeps_flash):
    uplinks = await collar.send_reports(count=2)
    new_firmware = collar.firmware
    install_legacy_firmware(collar, capabilities, keeps_flash)

    def is_rolled_back(status):
        return status.protocol == protocol and status.has_due_fence and status.containment == "contained"

    await collar.report_until(is_rolled_back)
    await collar.start_node()
    await collar.replay_uplinks(uplinks)
    status = await collar.get_status()
    assert (status.protocol, status.firmware_version) == (protocol, None)
    await collar.confirm_fence()

    new_firmware._write_flash(collar.firmware.flash)
    collar.firmware = new_firmware
    collar.firmware.reboot()
    assert await collar.report_until(lambda status: status.protocol == 3) == 1


async def test_replays_from_before_the_upgrade_prove_no_rollback(ranch):
    collar = Protocol3Driver(ranch)
    await collar.start_node()
    install_legacy_firmware(collar, REFERENCE_CAPABILITIES)
    await collar.confirm_fence()
    legacy_uplinks = await collar.send_reports(OUTSIDE, count=3)
    flash, collar.firmware = collar.firmware.flash, create_firmware()
    collar.firmware._write_flash(flash)
    await collar.send_reports(OUTSIDE)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports()
    contact = await collar.get_contact()
    collar.ranch.now += 3600
    await collar.replay_uplinks(legacy_uplinks)
    assert (await collar.get_contact(), await collar.get_escape_state()) == (contact, ("contained", 1))


async def test_a_leaked_receipt_does_not_displace_a_collar_that_reports(collar):
    impostor = Collar(COW_1, COLLAR_KEY)
    impostor._write_flash(collar.firmware.flash)
    for _ in range(4):
        await collar.deliver_uplink(collar.build_uplink(OUTSIDE, 100, impostor))
        await collar.send_reports(after_s=30)
    assert ((await collar.get_status()).protocol, await collar.get_escape_state()) == (3, ("contained", 0))
