"""A takeover after an outage leaves an `unrecorded` period, in which no silence is proven."""

import time
from math import inf

import pytest

from cuesta.protocol.report import Containment
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.escapes.incidents import fetch_incidents
from cuesta.storage.escapes.recording_gaps import (
    SELECT_GAPS,
    Watermark,
    advance_watermarks,
    record_overtaken_contacts,
)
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
@pytest.mark.parametrize("continues_epochs", [True, False])
async def test_only_an_overdue_watermark_that_its_term_never_advances_is_a_gap(
    ranch, watermarks, expected, continues_epochs
):
    start = ranch.now
    epochs = {}
    for term_id, offset_s, age_s in watermarks:
        watermark = Watermark(ranch.id, term_id, start + offset_s)
        epoch = epochs.get(term_id) if continues_epochs else None
        epochs[term_id] = await advance_watermarks(ranch.database, [watermark], time.time() - age_s, epoch)
    async with ranch.database.read() as connection:
        incidents = await fetch_incidents(connection, ranch.id, [COW_1], 0, inf, start + 4000, 99)
    assert [(each.kind, each.started_at - start, each.ended_at - start) for each in incidents] == expected


async def list_gaps(database):
    return list(map(tuple, await database.fetch(f"{SELECT_GAPS} ORDER BY 1, 2")))


async def test_an_epoch_advances_only_the_ranches_that_its_node_still_has(database):
    overdue_at, current_at = time.time() - OVERDUE_AGE_S, time.time() - CURRENT_AGE_S
    epoch = None
    for offset_s in (0, 10):
        watermarks = [Watermark("north", "a", 100 + offset_s), Watermark("south", "b", 200 + offset_s)]
        epoch = await advance_watermarks(database, watermarks, overdue_at, epoch)
    assert await list_gaps(database) == [("north", 110, inf), ("south", 210, inf)]
    await advance_watermarks(database, [Watermark("south", "b", 220)], current_at, epoch)
    assert await list_gaps(database) == [("north", 110, inf)]


async def test_an_owner_takes_back_a_watermark_that_a_failed_peer_has_written(database):
    overdue_at, current_at = time.time() - OVERDUE_AGE_S, time.time() - CURRENT_AGE_S
    epoch = await advance_watermarks(database, [Watermark("north", "a", 100)], current_at)
    await advance_watermarks(database, [Watermark("north", "b", 101)], overdue_at)
    await advance_watermarks(database, [Watermark("north", "a", 102)], current_at, epoch)
    assert await list_gaps(database) == [("north", 101, 102)]
    assert len(await database.fetch("SELECT FROM watermark_epochs")) == 1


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
