"""The tokens, destinations and events of release 0.2.0 after the migration."""

from cuesta.storage.cooperative.event_stream import EventFilter, list_events
from cuesta.storage.maintenance.schema import NUMBERED_MIGRATION_IDS, apply_migrations
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.notifications import outbox
from cuesta.storage.notifications.destinations import list_destinations
from cuesta.storage.people.tokens import find_tokens
from tests.support.api import open_database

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
