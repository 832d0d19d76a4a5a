import asyncio

import pytest

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations import after_restore
from cuesta.storage.backups.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.cooperative.event_stream import number_events
from cuesta.storage.errors import NotFoundError
from cuesta.storage.gateways.links import GatewayContact, announce_silence, write_gateway_contacts
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.notifications import destinations, outbox
from cuesta.storage.notifications.conditions import announce_conditions
from cuesta.storage.notifications.moves_at_risk import announce_moves_at_risk
from cuesta.storage.operations.herds import rename_herd
from cuesta.storage.ranches.event_log import NewEvent, append_events, list_events
from cuesta.storage.signals import poll_signals
from tests.support.storage import COW_1, COW_2, FENCE_A, FLEET_KEY, HOUR, START, build_contact


async def write_gateway_contact(ranch, seen_at):
    contact = GatewayContact(ranch.id, "g1", seen_at, seen_at, None, None, None)
    await write_gateway_contacts(ranch.database, [contact])


def build_change(ranch, destination_id):
    return destinations.DestinationChange(ranch.id, destination_id, "administrator")


async def put_destination(ranch, destination_id, url):
    change = build_change(ranch, destination_id)
    address = destinations.Address(url, "", None)
    await destinations.put_destination(
        ranch.database, change, address, {"event_types": ["battery_low"]}, True
    )


async def append_event(ranch):
    async with ranch.database.write() as connection:
        await append_events(connection, [NewEvent(ranch.id, "battery_low", START, COW_1)])


async def test_collar_heard_shortly_before_its_gateway_failed_is_not_reported_as_silent(database, ranch):
    await write_contacts(database, [build_contact(COW_1, START), build_contact(COW_2, START + 250)])
    await write_gateway_contact(ranch, START + 250)
    for now in range(START, START + HOUR, 120):
        await announce_silence(database, {ranch.id: now})
        await announce_conditions(database, {ranch.id: now}, {ranch.id: None})
    assert await ranch.list_events() == [("gateway_silent", None, None)]


async def test_gateway_has_time_to_report_after_a_restore(database, ranch, tmp_path):
    await write_gateway_contact(ranch, START)
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await announce_silence(database, {ranch.id: START + HOUR})
    assert await ranch.list_events() == []

    async with database.write() as connection:
        await connection.execute("UPDATE installation SET counter_floor = counter_floor - $1", HOUR * 10**6)
    await announce_silence(database, {ranch.id: START + 2 * HOUR})
    assert await ranch.list_events() == [("gateway_silent", None, None)]


async def test_restore_sends_nothing_to_a_removed_or_replaced_url(database, ranch, tmp_path):
    for name in ("kept", "removed", "replaced"):
        await put_destination(ranch, name, f"{name}-url")
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    await destinations.delete_destination(database, build_change(ranch, "removed"))
    await put_destination(ranch, "replaced", "new-url")
    await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await append_event(ranch)
    assert {lease.url for lease in await outbox.lease_recipients(database, [ranch.id], 9)} == {
        "kept-url",
        "new-url",
    }


@pytest.mark.parametrize("is_archive", [True, False])
async def test_restore_suspends_unknown_destinations_and_keeps_their_events(
    database, database_url, ranch, tmp_path, capsys, is_archive
):
    for name in ("kept", "removed"):
        await put_destination(ranch, name, f"{name}-url")
    if is_archive:
        await finish_archive_restore(database)
    else:
        await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
        async with database.write() as connection:
            await connection.execute("DELETE FROM recipients; DELETE FROM destinations")
        for _ in range(2):
            await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await append_event(ranch)
    assert await outbox.lease_recipients(database, [ranch.id], 9) == []
    records = await destinations.list_destinations(database, ranch.id, "", 9)
    assert [record.is_suspended for record in records] == [True, True]
    assert (await prune_history(database, HOUR)).event_count == 0

    with pytest.raises(CommandError, match="no suspended destination is named north/typo"):
        await asyncio.to_thread(
            after_restore.restore_destinations, database_url, ["north/removed", "north/typo"]
        )
    await asyncio.to_thread(after_restore.restore_destinations, database_url, ["north/kept"])
    assert "north/removed" in capsys.readouterr().out
    [lease] = await outbox.lease_recipients(database, [ranch.id], 9)
    events, _ = await outbox.read_undelivered_events(database, lease, lambda _: START)
    assert (lease.url, len(events)) == ("kept-url", 1)


async def test_a_node_leases_only_the_recipients_of_its_own_ranches(database, ranch):
    await put_destination(ranch, "ana", "url")
    await append_event(ranch)
    assert await outbox.lease_recipients(database, ["other"], 9) == []
    assert len(await outbox.lease_recipients(database, [ranch.id], 9)) == 1


async def test_removed_destination_retains_no_events(database, ranch):
    await put_destination(ranch, "ana", "url")
    await destinations.delete_destination(database, build_change(ranch, "ana"))
    await append_event(ranch)
    assert await destinations.list_destinations(database, ranch.id, "", 9) == []
    for operation in (destinations.request_test_message, destinations.delete_destination):
        with pytest.raises(NotFoundError):
            await operation(database, build_change(ranch, "ana"))
    assert (await prune_history(database, HOUR)).event_count == 1
    await append_event(ranch)
    await put_destination(ranch, "ana", "url")
    [lease] = await outbox.lease_recipients(database, [ranch.id], 9)
    assert lease.cursor == lease.last_sequence


async def test_move_at_risk_names_a_renamed_herd_by_its_present_id(database, ranch):
    edit = await ranch.save("cows", FENCE_A, activate_at=START + HOUR)
    await ranch.run(rename_herd, "cows", "heifers")
    await announce_moves_at_risk(database, ranch.id, [edit.version], START)
    assert [event.details["herd_id"] for event in await list_events(database, ranch.id, 0, 9)] == ["heifers"]


@pytest.mark.parametrize(("wait_s", "expected_url"), [(10, "healthy-url"), (600, "repaired-url")])
async def test_a_recipient_that_has_failed_yields_its_turn_for_a_limited_time(
    database, ranch, wait_s, expected_url
):
    for name in ("healthy", "repaired"):
        await put_destination(ranch, name, f"{name}-url")
    await append_event(ranch)
    async with database.write() as connection:
        await connection.execute("UPDATE recipients SET next_attempt_at = now()")
        await connection.execute(
            """UPDATE recipients SET failure_count = 1000, next_attempt_at = now() - make_interval(secs => $1)
            WHERE destination_id = 'repaired'""",
            wait_s,
        )
    assert [lease.url for lease in await outbox.lease_recipients(database, [ranch.id], 1)] == [expected_url]


async def test_a_recipient_with_one_failure_precedes_one_that_keeps_failing(database, ranch):
    for name in ("hanging", "working"):
        await put_destination(ranch, name, f"{name}-url")
    await append_event(ranch)
    async with database.write() as connection:
        await connection.executemany(
            """UPDATE recipients SET failure_count = $2, next_attempt_at = now() - make_interval(secs => $3)
            WHERE destination_id = $1""",
            [("hanging", 3, 75), ("working", 1, 0)],
        )
    assert [lease.url for lease in await outbox.lease_recipients(database, [ranch.id], 1)] == ["working-url"]


async def test_a_poll_shows_a_due_recipient_once_its_ranch_is_examined_or_has_an_event(database, ranch):
    await put_destination(ranch, "phone", "json://localhost/phone")
    assert (await poll_signals(database, [ranch.id])).outboxes == {}
    assert (await poll_signals(database, [ranch.id], [ranch.id])).outboxes == {ranch.id: True}
    await outbox.lease_recipients(database, [ranch.id], 1)
    cursor = (await poll_signals(database, [ranch.id])).stream_cursor
    await append_event(ranch)
    for is_numbered in (False, True):
        signals = await poll_signals(database, [ranch.id], [], cursor)
        assert (signals.outboxes, signals.has_unnumbered_events) == ({ranch.id: False}, not is_numbered)
        assert (await poll_signals(database, ["south"], [], cursor)).outboxes == {}
        await number_events(database)
    assert (await poll_signals(database, [ranch.id], [], signals.stream_cursor)).outboxes == {}
