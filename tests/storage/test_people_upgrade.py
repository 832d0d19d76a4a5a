"""The tokens, destinations and events of earlier releases after the migration."""

import pytest

from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.cooperative.event_stream import EventFilter, list_events
from cuesta.storage.maintenance.schema import NUMBERED_MIGRATION_IDS, apply_migrations, list_migration_ids
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.notifications import outbox
from cuesta.storage.notifications.destinations import list_destinations
from cuesta.storage.people.devices import list_devices
from cuesta.storage.people.invitations import accept_invitation
from cuesta.storage.people.tokens import NewToken, find_tokens, list_tokens, save_token
from tests.support.api import open_database
from tests.support.storage import FLEET_KEY

RELEASED_ROWS = """
    INSERT INTO ranches VALUES ('north', 'North', 'UTC', 100, 0, 1);
    INSERT INTO event_counters VALUES ('north', 2);
    INSERT INTO events VALUES ('north', 1, 'animal_outside', 10), ('north', 2, 'animal_outside', 20);
    INSERT INTO tokens (ranch_id, name, token_hash, revoked_at) VALUES
        ('north', 'Ana', 'phone', NULL), ('north', 'Ana', 'laptop', NULL), ('north', 'Ana', 'lost', now()),
        ('north', 'Luis', 'dismissed', now());
    INSERT INTO destinations
    SELECT 'north', id, 'url', 'E-Mail', NULL, 'en', '{animal_outside}', 1
    FROM unnest(ARRAY['ana-email', 'luis', 'office']) AS id;
"""


async def test_tokens_become_people_and_destinations_keep_their_undelivered_events(database_url):
    async with open_database(database_url) as database:
        async with database.write(timeout_s=None) as connection:
            await apply_migrations(connection, NUMBERED_MIGRATION_IDS)
            await connection.execute(RELEASED_ROWS)
        await migrate(database)
        [phone], [laptop] = [
            await find_tokens(database, secret_hash) for secret_hash in (b"phone", b"laptop")
        ]
        assert (phone.status, laptop.status, phone.person_id) == ("active", "active", laptop.person_id)
        records = await list_destinations(database, "north", "", 9)
        expected = [("Ana", True), ("Luis", False), (None, True)]
        assert [(record.person_name, record.has_access) for record in records] == expected
        assert [record.is_withheld for record in records] == [False, False, True]
        assert "ranch_released" in records[0].event_types
        assert [lease.cursor for lease in await outbox.lease_recipients(database, ["north"], 9)] == [1, 1, 1]
        assert [event["sequence"] for event in await list_events(database, EventFilter(), 0, 9)] == [1, 2]


# Dora's phone has both ranches. Marc's has accepted Luis's invitation. One Ana has a laptop in north alone.
# Eva's new phone has revoked her lost one in north, which has added a device and invited a vet in south.
ROWS_OF_RELEASE_0_4 = """
    INSERT INTO ranches (ranch_id, name, time_zone, queue_limit, last_version, revision)
    VALUES ('north', 'North', 'UTC', 100, 0, 1), ('south', 'South', 'UTC', 100, 0, 1);
    INSERT INTO tokens (token_id, person_id, ranch_id, name, role, token_hash, invitation_hash, created_by)
    SELECT md5(ranch_id || device)::uuid, md5(ranch_id || name)::uuid, ranch_id, name, 'owner',
        CASE WHEN device <> 'open' THEN device::bytea END, device::bytea, md5(ranch_id || creator)::uuid
    FROM (VALUES
        ('north', 'Dora', 'dora', NULL), ('south', 'Dora', 'dora', NULL),
        ('north', 'Marc', 'marc', NULL), ('south', 'Luis', 'marc', NULL),
        ('north', 'Juan', 'first-juan', NULL), ('south', 'Juan', 'second-juan', NULL),
        ('north', 'Ana', 'ana', NULL), ('south', 'Ana', 'ana', NULL), ('north', 'Ana', 'laptop', NULL),
        ('north', 'Eva', 'new', NULL), ('south', 'Eva', 'lost', NULL),
        ('south', 'Eva', 'finder', 'lost'), ('south', 'Vet', 'open', 'lost')
    ) AS rows (ranch_id, name, device, creator);
    UPDATE tokens SET revocation_requested_by = ARRAY[md5('northnew')::uuid] WHERE token_hash = 'lost';
    INSERT INTO destinations (ranch_id, destination_id, url, service, language, event_types, person_id)
    SELECT 'south', name, 'url', 'E-Mail', 'en', '{}', md5('south' || name)::uuid
    FROM unnest(ARRAY['Dora', 'Eva']) AS name;
"""


async def create_release_0_4(database):
    async with database.write(timeout_s=None) as connection:
        migration_ids = [name for name in list_migration_ids() if name <= "0151_reinstated_tokens"]
        await apply_migrations(connection, migration_ids)
        await connection.execute(ROWS_OF_RELEASE_0_4)


async def test_upgrade_merges_only_people_with_the_same_name_and_devices(database_url):
    async with open_database(database_url) as database:
        await create_release_0_4(database)
        await migrate(database)
        rows = await database.fetch(
            "SELECT min(name) FROM tokens GROUP BY person_id HAVING count(DISTINCT ranch_id) > 1"
        )
        assert rows == [("Dora",)]
        north, south = await find_tokens(database, b"marc")
        assert north.device_id == south.device_id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One person with two devices has equal rows.")
async def test_upgrade_separates_two_people_who_were_invited_with_one_name(database_url):
    """In this history, the phone and the laptop in north belong to two people who are both named Ana."""
    async with open_database(database_url) as database:
        await create_release_0_4(database)
        await migrate(database)
        records = [record for record in await list_tokens(database, "north") if record.name == "Ana"]
        assert len({record.person_id for record in records}) == 2


async def test_upgrade_keeps_a_pending_revocation_until_its_device_is_admitted(database_url):
    async with open_database(database_url) as database:
        await create_release_0_4(database)
        await migrate(database)
        [lost] = await find_tokens(database, b"lost")
        assert (lost.status, bool(lost.revoked_elsewhere_at)) == ("active", True)
        invitation = NewToken("south", "Eva", "owner", None, b"code", membership_id=lost.membership_id)
        await save_token(database, invitation, is_invitation=True)
        await accept_invitation(database, b"code", b"renewed", None, b"new", "same_person")
        records = [record for record in await list_tokens(database, "south") if record.name in ("Eva", "Vet")]
        assert sorted(record.status for record in records) == ["active"] + ["revoked"] * 3
        destinations = await list_destinations(database, "south", "", 9)
        assert [(record.person_name, record.has_access) for record in destinations] == [
            ("Dora", True),
            ("Eva", True),
        ]


async def test_restore_over_release_0_4_keeps_a_later_device_and_its_revocation(database_url, tmp_path):
    async with open_database(database_url) as database:
        await create_release_0_4(database)
        await write_backup(database, tmp_path / "backup", FLEET_KEY)
        async with database.write() as connection:
            await connection.execute(
                """INSERT INTO tokens (person_id, ranch_id, name, role, token_hash)
                SELECT person_id, ranch_id, name, role, 'later' FROM tokens WHERE token_hash = 'dora';
                UPDATE tokens SET revoked_at = now() WHERE token_hash = 'dora'"""
            )
        await restore_backup(database, tmp_path / "backup", replace=True, fleet_key=FLEET_KEY)
        [device] = await list_devices(database, b"later")
        assert sorted(record.ranch_id for record in device) == ["north", "south"]
        assert (await list_destinations(database, "south", "", 1))[0].has_access
        assert {record.status for record in await find_tokens(database, b"dora")} == {"revoked"}
        assert await database.fetch(
            "SELECT token_hash FROM tokens WHERE revocation_requested_by <> '{}'"
        ) == [(b"lost",)]
