"""The short update of a routine contact must have the result of the upsert."""

from random import Random

import pytest
from msgspec import structs

from cuesta.domain.status import SILENCE_S
from cuesta.protocol.records import CollarDetails, Condition
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.collars.collar_states import fetch_collar
from cuesta.storage.contacts import contacts as contact_storage
from cuesta.storage.contacts.contacts import (
    erase_position,
    forget_animals,
    record_refitting,
    upsert_contacts,
    write_contacts,
)
from tests.support.fences import create_paddock
from tests.support.storage import COWS, START, RanchDriver, build_contact

ROUTINE, UPSERTED = COWS[:2]
STEP_COUNT = 250
STATUS_VALUES = {
    "containment": [None, *Containment, *[Containment.CONTAINED] * 4],
    "reported_version": [None, 0, 1, 1, 2, 2],
    "reported_stored_version": [None, 0, 0, 0, 3],
    "condition": [None, None, Condition.NOT_RECEIVING],
    "capabilities": [None, 0, 5],
    "has_valid_time": [None, False, True],
    "handover": [None, *HandoverState],
    "fragment_count": [0, 3],
    "late_activation_s": [0, 40],
    "details": [None, CollarDetails(), CollarDetails(public_key_id=4)],
}
# Only the upsert reads these columns, within the statement that writes them.
SCRATCH_COLUMNS = "dev_eui", "uplink_fingerprint", "previous_settled_version", "straggling_at"


async def forget_versions(connection, dev_eui, now):
    query = (
        "UPDATE contacts SET (reported_version, reported_stored_version) = (NULL, NULL) WHERE dev_eui = $1"
    )
    await connection.execute(query, dev_eui)


OTHER_WRITES = [
    lambda connection, dev_eui, now: forget_animals(connection, [dev_eui], now),
    lambda connection, dev_eui, now: record_refitting(connection, [dev_eui], now),
    lambda connection, dev_eui, now: erase_position(connection, "north", dev_eui),
    forget_versions,
]


async def read_collar_records(database, dev_eui):
    [row] = await database.fetch("SELECT * FROM contacts WHERE dev_eui = $1", dev_eui)
    contact = {name: value for name, value in row.items() if name not in SCRATCH_COLUMNS}
    contact["has_valid_time"] = contact["has_valid_time"] is not False
    queries = (
        "SELECT kind, started_at, ended_at, version, position, end_position FROM incidents",
        "SELECT version, reported_at FROM settled_versions",
        "SELECT type, details::text FROM events",
    )
    return contact, [
        await database.fetch(f"{query} WHERE dev_eui = $1 ORDER BY 1, 2", dev_eui) for query in queries
    ]


def draw_contact(generator, status, now, report_number):
    def choose(usual_value, *rare_values):
        return generator.choice(rare_values) if generator.random() < 0.04 else usual_value

    seen_at = choose(now, now - 400)
    reported_at = choose(seen_at - 1, 0.0, None)
    fingerprint = choose(generator.randbytes(4), b"same")
    values = status | {
        "position": choose((generator.randrange(99), generator.randrange(99)), None),
        "position_at": choose(seen_at, seen_at - 300),
        "position_sent_at": seen_at - choose(1, 900),
        "reported_at": reported_at,
        "stored_reported_at": choose(reported_at, None, seen_at - 600),
        "battery_percent": choose(generator.randrange(100), None),
        "gateway_id": generator.choice(["g1", "g2", None]),
        "uplink_order": fingerprint + generator.randbytes(4) + generator.choice([b"", b"same"]),
        "uplink_fingerprint": None if status["details"] else fingerprint,
        "report_number": choose(report_number, report_number - 2) if status["details"] else choose(None, 0),
        "ranch_id": "north",
    }
    if status["containment"] is not Containment.ESCAPED:
        report = build_contact("", seen_at, **values).containment_reports
        values |= {"containment_reports": (), "inside_reports": report}
    return build_contact(ROUTINE, seen_at, **values)


@pytest.mark.parametrize("seed", range(6))
async def test_a_routine_write_equals_the_upsert(ranch, monkeypatch, seed):
    generator, database, now = Random(seed), ranch.database, START
    upserted = []

    async def record_upsert(database, contacts, lock_timeout_s):
        upserted.extend(contacts)
        return await upsert_contacts(database, contacts, lock_timeout_s)

    monkeypatch.setattr(contact_storage, "upsert_contacts", record_upsert)
    for step in range(STEP_COUNT):
        now += generator.choices([30, 300, SILENCE_S + 1], [4, 20, 1])[0]
        if step % 25 == 0:
            status = {name: generator.choice(values) for name, values in STATUS_VALUES.items()}
            status |= {
                "containment": Containment.CONTAINED,
                "reported_version": 1,
                "reported_stored_version": 0,
            }
        elif generator.random() < 0.15:
            name = generator.choice(list(STATUS_VALUES))
            status[name] = generator.choice(STATUS_VALUES[name])
        elif generator.random() < 0.06:
            other_write = generator.choice(OTHER_WRITES)
            async with database.write() as connection:
                for dev_eui in ROUTINE, UPSERTED:
                    await other_write(connection, dev_eui, now - 10)
        contact = draw_contact(generator, status, now, step + 2)
        await write_contacts(database, [contact])
        await upsert_contacts(database, [structs.replace(contact, dev_eui=UPSERTED)], None)
        assert await read_collar_records(database, ROUTINE) == await read_collar_records(database, UPSERTED)
    assert 0.1 * STEP_COUNT < len(upserted) < 0.85 * STEP_COUNT


def build_report(seen_at, containment=Containment.CONTAINED, **values):
    defaults = {"position": (int(seen_at) % 99, 1), "position_at": seen_at, "position_sent_at": seen_at}
    versions = {"reported_version": 1, "reported_stored_version": 0}
    return build_contact(ROUTINE, seen_at, containment=containment, **defaults | versions | values)


def build_unlogged_report(seen_at, containment=Containment.CONTAINED, **values):
    """Its log entry counts only during an escape."""
    contact = build_report(seen_at, containment, **values)
    return structs.replace(contact, containment_reports=(), inside_reports=contact.containment_reports)


SEQUENCES = {
    "delayed position after an erasure": [
        build_unlogged_report(START + 1),
        OTHER_WRITES[0],
        build_unlogged_report(START + 300, position=None),
        build_unlogged_report(START + 600, position_sent_at=START - 300),
    ],
    "return that only an inside report shows": [
        build_report(START + 1, Containment.ESCAPED),
        build_report(START + 300, containment_reports=()),
        build_unlogged_report(START + 600),
    ],
    "return behind a repeated escape": [
        build_report(START + 1, Containment.ESCAPED),
        build_report(
            START + 600,
            Containment.ESCAPED,
            containment_reports=(),
            inside_reports=build_report(START + 300).containment_reports,
        ),
    ],
    "first valid fix outside a new fence": [
        build_report(START + 300, Containment.NOT_ENTERED, position_at=START - 300),
        build_report(START + 600, Containment.NOT_ENTERED),
    ],
}


@pytest.mark.parametrize("steps", SEQUENCES.values(), ids=SEQUENCES)
async def test_a_repeated_status_that_changes_another_record_gets_the_upsert(ranch, steps):
    database = ranch.database
    await ranch.save("cows", create_paddock(1))
    await ranch.acknowledge(ROUTINE, UPSERTED)
    for step in steps:
        if callable(step):
            async with database.write() as connection:
                for dev_eui in ROUTINE, UPSERTED:
                    await step(connection, dev_eui, START + 100)
            continue
        await write_contacts(database, [step])
        await upsert_contacts(database, [structs.replace(step, dev_eui=UPSERTED)], None)
        assert await read_collar_records(database, ROUTINE) == await read_collar_records(database, UPSERTED)


async def test_a_former_ranch_cannot_repeat_the_status_of_a_transferred_collar(ranch):
    values = {"containment": Containment.CONTAINED, "reported_version": 1, "reported_stored_version": 0}

    async def report(ranch_id, seen_at):
        fields = values | {"position": (seen_at % 99, 1), "position_at": seen_at, "containment_reports": ()}
        await write_contacts(ranch.database, [build_contact(ROUTINE, seen_at, ranch_id=ranch_id, **fields)])
        return (await ranch.read(fetch_collar, ROUTINE)).seen_at

    await RanchDriver(ranch.database, "south").create(bulls=["F" * 16])
    async with ranch.database.write() as connection:
        await connection.execute("INSERT INTO departures VALUES ('south', $1, 1)", ROUTINE)
    assert await report("north", START) == START
    assert await report("south", START + 300) == START
    assert await report("north", START + 600) == START + 600
