"""A takeover after an outage leaves an `unrecorded` period, in which no silence is proven."""

import time
from math import inf

import pytest

from cuesta.protocol.report import Containment
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.escapes.incidents import fetch_incidents
from cuesta.storage.escapes.recording_gaps import Watermark, advance_watermarks, record_overtaken_contacts
from tests.support.storage import COW_1, build_contact

OVERDUE_AGE_S, CURRENT_AGE_S = 60, -3600


@pytest.mark.parametrize(
    ("watermarks", "expected"),
    [
        ([("a", 100, OVERDUE_AGE_S), ("b", 3000, CURRENT_AGE_S)], [("unrecorded", 100, 3000)]),
        ([("a", 100, OVERDUE_AGE_S)], [("unrecorded", 100, inf)]),
        (
            [("a", 100, OVERDUE_AGE_S), ("b", 200, CURRENT_AGE_S)],
            [("silent", 0, inf), ("unrecorded", 100, 200)],
        ),
        ([("a", 100, OVERDUE_AGE_S), ("a", 3000, CURRENT_AGE_S)], [("silent", 0, inf)]),
        ([("a", 100, CURRENT_AGE_S), ("b", 101, CURRENT_AGE_S)], [("silent", 0, inf)]),
        (  # The clock was behind.
            [("a", 3000, CURRENT_AGE_S), ("a", -86400, OVERDUE_AGE_S), ("b", 3010, CURRENT_AGE_S)],
            [("silent", 0, inf), ("unrecorded", 3000, 3010)],
        ),
    ],
)
async def test_only_an_overdue_watermark_that_its_term_never_advances_is_a_gap(ranch, watermarks, expected):
    start = ranch.now
    for term_id, offset_s, age_s in watermarks:
        watermark = Watermark(ranch.id, term_id, start + offset_s)
        await advance_watermarks(ranch.database, [watermark], time.time() - age_s)
    async with ranch.database.read() as connection:
        incidents = await fetch_incidents(connection, ranch.id, [COW_1], 0, inf, start + 4000, 99)
    assert [(each.kind, each.started_at - start, each.ended_at - start) for each in incidents] == expected


async def test_a_backlog_that_a_successor_has_overtaken_is_a_gap(ranch):
    earlier, later = (build_contact(COW_1, ranch.now + offset_s, ranch_id=ranch.id) for offset_s in (10, 20))
    for contact in (later, earlier):
        await write_contacts(ranch.database, [contact])
        await record_overtaken_contacts(ranch.database, [contact])
    query = "SELECT started_at, ended_at FROM recording_gaps WHERE ranch_id = $1"
    assert await ranch.database.fetch(query, ranch.id) == [(earlier.seen_at, later.seen_at)]


async def test_an_overtaken_backlog_leaves_the_successors_time_recorded(ranch):
    contacts = [build_contact(COW_1, ranch.now + offset_s, ranch_id=ranch.id) for offset_s in (20, 900, 10)]
    for contact in contacts:
        await write_contacts(ranch.database, [contact])
    await record_overtaken_contacts(ranch.database, contacts[-1:])
    query = "SELECT FROM recording_gaps WHERE ranch_id = $1 AND ended_at > $2"
    assert not await ranch.database.fetch(query, ranch.id, contacts[0].seen_at)


async def test_an_overtaken_backlog_is_one_gap_and_keeps_its_unfenced_period(ranch):
    contacts = [
        build_contact(COW_1, ranch.now + offset_s, ranch_id=ranch.id, containment=Containment.NOT_ENTERED)
        for offset_s in (10, 310, 610)
    ]
    await write_contacts(ranch.database, [build_contact(COW_1, ranch.now + 900, ranch_id=ranch.id)])
    for index in range(len(contacts)):
        await record_overtaken_contacts(ranch.database, contacts[index : index + 2])
    async with ranch.database.read() as connection:
        incidents = await fetch_incidents(connection, ranch.id, [COW_1], 0, inf, ranch.now + 900, 99)
    assert [
        (each.kind, each.started_at - ranch.now, each.ended_at - ranch.now, each.is_uncertain)
        for each in incidents
    ] == [("unfenced", 10, 900, True), ("unrecorded", 10, 620, False)]
