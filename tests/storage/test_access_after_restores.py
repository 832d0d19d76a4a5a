"""No restore revives access that has ended, or stops a destination's alerts without saying so."""

from functools import partial
from random import Random

import pytest

from cuesta.storage.backups.backup import finish_archive_restore, restore_backup
from cuesta.storage.maintenance.schema import MIGRATION_DIRECTORY
from cuesta.storage.notifications import destinations
from cuesta.storage.people.access_changes import revoke_token, set_role
from cuesta.storage.people.access_log import list_entries
from cuesta.storage.people.consequences import Actor
from cuesta.storage.people.tokens import log_token_changes
from cuesta.storage.restore.restored_destinations import (
    reinstate_destinations,
    remove_suspended_destinations,
)
from cuesta.storage.restore.restored_tokens import list_suspended_tokens, reinstate_tokens
from tests.restores.access import ACCESS_WEIGHTS, Installation
from tests.storage.test_after_restore import run_guide
from tests.support.storage import FLEET_KEY


@pytest.fixture
def installation(ranch, database_url, tmp_path):
    return Installation(ranch.database, ranch.id, tmp_path, partial(run_guide, database_url))


async def test_destinations_keep_their_alerts_through_changes_after_the_backup(installation):
    ana, berta = [await installation.create_token(name) for name in ("Ana", "Berta")]
    for name, person in [("new-phone", ana), ("back-to-ranch", berta), ("new-person", None)]:
        await installation.put_destination(name, person_id=person and person.person_id)
    await installation.put_destination("assigned")
    path = await installation.write_backup()
    await installation.put_destination("new-person", person_id=(await installation.create_token("Eva")).id)
    for name in ("back-to-ranch", "assigned", "new"):
        await installation.put_destination(name, person_id=None)
    await installation.create_token("Ana")
    for token in (ana, berta):
        await installation.revoke_token(token)
    await installation.restore_backup(path)
    assert list((await installation.list_destinations()).values()) == [True] * 5


@pytest.mark.parametrize("restores_earlier_backup_first", [False, True])
async def test_ended_token_takes_its_descendants_with_it(installation, restores_earlier_backup_first):
    ana = await installation.create_token("Ana")
    earlier_path = await installation.write_backup()
    await installation.create_token("gate-script", ana)
    path = await installation.write_backup()
    await installation.revoke_token(ana)
    await installation.restore_backup(earlier_path if restores_earlier_backup_first else path, True)
    await installation.restore_backup(path)


@pytest.mark.parametrize("is_demoted", [False, True])
async def test_later_backup_ends_what_a_reinstated_token_has_created(installation, is_demoted):
    database = installation.database
    ana = await installation.create_token("Ana")
    phone = await installation.create_token("Ana", ana)
    earlier_path = await installation.write_backup()
    if is_demoted:
        await installation.set_role(ana, "viewer")
    else:
        await revoke_token(database, installation.ranch_id, ana.id, Actor(phone.id))
    path = await installation.write_backup()
    await installation.drop_schemas()
    await restore_backup(database, earlier_path, replace=False, fleet_key=FLEET_KEY)
    await reinstate_tokens(database, [ana.id, phone.id])
    await installation.create_token("second-script", await installation.create_token("script", ana))
    phone_script = await installation.create_token("phone-script", phone)
    await restore_backup(database, path, replace=True, fleet_key=FLEET_KEY)
    expected_ids = {phone.id, ana.id if is_demoted else phone_script.id}
    assert set(await installation.list_valid_tokens()) == expected_ids


async def test_used_invitation_stays_unusable_after_a_second_restore(installation):
    await installation.create_token("Ana", is_invitation=True)
    path = await installation.write_backup()
    await installation.accept_code(installation.codes[0])
    for loses_database in (True, False):
        await installation.restore_backup(path, loses_database)


@pytest.mark.parametrize("restores_earlier_backup_first", [False, True])
async def test_second_restore_keeps_the_later_role_and_url(installation, restores_earlier_backup_first):
    database = installation.database
    ana = await installation.create_token("Ana")
    await installation.put_destination("office")
    await installation.write_backup()
    await set_role(database, installation.ranch_id, ana.person_id, "viewer")
    change = destinations.DestinationChange(installation.ranch_id, "office", "administrator")
    await destinations.put_destination(database, change, destinations.Address("later", "", None), {}, True)
    await installation.write_backup()
    await installation.drop_schemas()
    for path in sorted(installation.backup_paths, reverse=not restores_earlier_backup_first):
        await restore_backup(database, path, replace=True, fleet_key=FLEET_KEY)
    assert [token.role for token in await list_suspended_tokens(database)] == ["viewer"]
    assert await database.fetch("SELECT url, is_suspended FROM destinations") == [("later", True)]


@pytest.mark.parametrize("is_removed_first", [False, True])
async def test_later_backup_replaces_the_destinations_of_a_finished_restore(installation, is_removed_first):
    await installation.put_destination("office")
    if is_removed_first:
        await installation.remove_destination("office")
    earlier_path = await installation.write_backup()
    await installation.put_destination("office")
    path = await installation.write_backup()
    expected_rows = await installation.database.fetch("SELECT url, service FROM destinations")
    await installation.restore_backup(earlier_path, loses_database=True)
    await installation.restore_backup(path)
    assert await installation.database.fetch("SELECT url, service FROM destinations") == expected_rows


@pytest.mark.parametrize("is_reinstated", [False, True])
async def test_destination_that_a_later_backup_has_removed_gets_no_alerts(installation, is_reinstated):
    database, name = installation.database, f"{installation.ranch_id}/office"
    await installation.put_destination("office")
    earlier_path = await installation.write_backup()
    await installation.remove_destination("office")
    path = await installation.write_backup()
    await installation.drop_schemas()
    await restore_backup(database, earlier_path, replace=False, fleet_key=FLEET_KEY)
    await reinstate_destinations(database, [name] if is_reinstated else [])
    await installation.replace_database(path, FLEET_KEY)
    assert await installation.list_destinations() == ({name: False} if is_reinstated else {})


async def test_removal_of_a_suspended_destination_is_logged(installation):
    await installation.put_destination("office")
    await finish_archive_restore(installation.database)
    await remove_suspended_destinations(installation.database)
    [entry] = await list_entries(installation.database, installation.ranch_id, None, 1)
    assert (entry.author, entry.action, entry.subject) == ("administrator", "destination_removed", "office")


async def test_upgrade_ends_the_access_that_a_restore_of_release_0_3_has_revived(installation):
    database = installation.database
    ana, lost_phone = [await installation.create_token(name) for name in ("Ana", "Berta")]
    await installation.create_token("gate-script", ana)
    phone = await installation.create_token("Berta", lost_phone)
    await installation.create_token("Eva", is_invitation=True)
    await finish_archive_restore(database)
    await reinstate_tokens(
        database,
        [each.id for each in await list_suspended_tokens(database) if each.id not in (ana.id, lost_phone.id)],
    )
    async with database.write() as connection:
        await connection.execute("UPDATE tokens SET is_suspended = false")
        await log_token_changes(connection, None, "token_revoked", [ana, lost_phone])
        await connection.execute(
            "UPDATE tokens SET invitation_expires_at = now() + '1 day' WHERE name = 'Eva'"
        )
    assert len(await installation.list_valid_tokens()) == 3
    async with database.write() as connection:
        await connection.execute((MIGRATION_DIRECTORY / "0151_reinstated_tokens.sql").read_text())
    assert list(await installation.list_valid_tokens()) == [phone.id]


@pytest.mark.parametrize("loses_database", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
async def test_a_member_without_a_device_is_restored_unless_removed(installation, loses_database, is_removed):
    ana = await installation.create_token("Ana")
    await installation.put_destination("office", person_id=ana.person_id)
    await installation.sign_out(installation.codes[0])
    path = await installation.write_backup()
    [member] = (await installation.list_valid_tokens()).values()
    if is_removed:
        await installation.revoke_token(member)
    await installation.restore_backup(path, loses_database)
    assert list((await installation.list_destinations()).values()) == [not is_removed]


@pytest.mark.parametrize("further_weights", [{}, {"sign out": 3}], ids=str)
@pytest.mark.parametrize("seed", range(3))
async def test_random_changes_of_access_between_repeated_restores(installation, seed, further_weights):
    stream = Random(seed)
    await installation.write_backup()
    for _ in range(80):
        await installation.perform_random_step(
            stream,
            ACCESS_WEIGHTS | further_weights | {"back up": 2, "restore file": 3, "restore archive": 0.5},
        )
