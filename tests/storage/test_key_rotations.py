"""Keys that are replaced over the air, with a real protocol 3 collar."""

import time

import pytest
from msgspec import structs

from cuesta.domain.collar_keys import Keyring
from cuesta.protocol.v3.report import MAX_EPOCH
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.collars.keys import list_collar_keys
from cuesta.storage.errors import ConflictError
from cuesta.storage.ranches.transactions import write_ranch
from cuesta.storage.registration.key_rotations import (
    fetch_signing_key,
    request_key_rotation,
    rotate_signing_key,
)
from tests.support.protocol_3_driver import COLLAR_KEY, OUTSIDE, Protocol3Driver, create_firmware
from tests.support.storage import COW_1, COW_2, FLEET_KEY


@pytest.fixture(params=[51, 11])
async def collar(ranch, request):
    driver = Protocol3Driver(ranch, max_report_bytes=request.param)
    await driver.start_node()
    await driver.confirm_fence()
    return driver


async def request_rotation(ranch, dev_eui=COW_1):
    async with write_ranch(ranch.database, ranch.id, ranch.now) as locked_ranch:
        await request_key_rotation(locked_ranch, "owner", dev_eui)


async def rotate_key(collar):
    await request_rotation(collar.ranch)
    assert (await collar.get_status()).is_key_rotation_pending
    await collar.report_until(lambda status: not status.is_key_rotation_pending)


async def list_keys(ranch):
    return (await ranch.read(list_collar_keys, FLEET_KEY, "", 9))[COW_1]


async def restore_database(collar, path, keeps_state):
    if not keeps_state:  # The database was lost.
        async with collar.ranch.database.write() as connection:
            await connection.execute(
                "TRUNCATE contacts, access_log; UPDATE installation SET signing_generation = 0"
            )
    await restore_backup(collar.ranch.database, path, replace=True, fleet_key=FLEET_KEY)
    collar.ranch.now = time.time()
    await collar.start_node()


async def test_after_a_rotation_only_the_new_key_counts(collar):
    thief = create_firmware()
    thief._write_flash(collar.firmware.flash)
    await rotate_key(collar)
    assert await list_keys(collar.ranch) == [collar.firmware._key, COLLAR_KEY]
    await collar.start_node()
    for _ in range(3):
        thief.reboot()
    contact = await collar.get_contact()
    await collar.deliver_uplink(collar.build_uplink(OUTSIDE, 30, thief))
    assert await collar.get_contact() == contact
    await collar.confirm_fence()


async def test_an_escape_continues_through_a_rotation(collar):
    await collar.send_reports(OUTSIDE)
    await request_rotation(collar.ranch)
    await collar.send_reports(OUTSIDE, count=6)
    assert not (await collar.get_status()).is_key_rotation_pending
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_rotation_recovers_from_a_forged_highest_counter(collar):
    thief = create_firmware()
    thief.secure_state = structs.replace(thief.secure_state, epoch=MAX_EPOCH)
    thief.reboot()
    await collar.deliver_uplink(collar.build_uplink(firmware=thief))
    contact = await collar.get_contact()
    await collar.send_reports()
    assert await collar.get_contact() == contact
    await rotate_key(collar)
    await collar.confirm_fence()


async def test_a_crash_before_the_commit_of_a_new_key_lets_no_old_report_count(collar):
    old_uplinks = collar.lose_reports(OUTSIDE) + collar.lose_reports()
    await request_rotation(collar.ranch)
    collar.commits_keys = False
    await collar.send_reports(count=4)
    assert collar.firmware._key != COLLAR_KEY
    await collar.start_node()
    collar.commits_keys, contact = True, await collar.get_contact()
    await collar.replay_uplinks(old_uplinks)
    assert await collar.get_contact() == contact
    assert await list_keys(collar.ranch) == [collar.firmware._key, COLLAR_KEY]


@pytest.mark.parametrize("keeps_state", [True, False])
async def test_a_restore_cuts_off_no_collar_whose_key_was_rotated_since(collar, tmp_path, keeps_state):
    await write_backup(collar.ranch.database, tmp_path / "backup", FLEET_KEY)
    await rotate_key(collar)
    await rotate_key(collar)
    await restore_database(collar, tmp_path / "backup", keeps_state)
    await collar.confirm_fence()
    assert (await list_keys(collar.ranch))[0] == collar.firmware._key


async def test_a_collar_without_protocol_3_is_refused(ranch):
    with pytest.raises(ConflictError, match="has not reported in protocol 3"):
        await request_rotation(ranch, COW_2)


async def report_until_key_is_held(collar):
    for _ in range(60):
        await collar.send_reports()
        if (state := await fetch_signing_key(collar.ranch.database, FLEET_KEY)).updated_collar_count:
            assert (state.collar_count, collar.firmware.secure_state.public_key) == (1, state.public_key)
            return state
    raise AssertionError("the collar has not reported the signing key")


async def test_a_collar_without_a_public_key_gets_one(ranch):
    collar = Protocol3Driver(ranch)
    collar.firmware.secure_state = structs.replace(collar.firmware.secure_state, public_key=None)
    await collar.start_node()
    await report_until_key_is_held(collar)
    assert collar.downlink_count == 1


@pytest.mark.parametrize(("keeps_state", "expected_generation"), [(True, 1), (False, 0)])
async def test_a_new_signing_key_reaches_the_collar_and_no_restore_takes_it_back(
    collar, tmp_path, keeps_state, expected_generation
):
    database = collar.ranch.database
    await write_backup(database, tmp_path / "backup", FLEET_KEY)
    await rotate_signing_key(database, FLEET_KEY, "manager")
    state = await report_until_key_is_held(collar)
    assert (state.generation, state.public_key) == (1, Keyring(FLEET_KEY, 1).signing_key.public_key)
    await restore_database(collar, tmp_path / "backup", keeps_state)
    await collar.send_reports(count=20)
    assert collar.firmware.secure_state.public_key == state.public_key
    assert (await fetch_signing_key(database, FLEET_KEY)).generation == expected_generation


def test_a_generation_is_skipped_if_collars_could_not_tell_its_key_from_an_earlier_one():
    ids = [Keyring(FLEET_KEY, 0).get_public_key_id()]
    while (key_id := Keyring(FLEET_KEY, len(ids)).get_public_key_id()) not in ids:
        ids.append(key_id)
    assert Keyring(FLEET_KEY, len(ids) - 1).choose_next_generation() == len(ids) + 1
