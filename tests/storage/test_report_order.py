"""Reports whose order the frame counters and timestamps leave open."""

import pytest
from msgspec import structs

from cuesta.protocol.report import NO_RECEIPT, Receipt, Report, TelemetrySection, decode_report, encode_report
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.escapes.escapes import record_lost_returns
from tests.storage.test_observations import CollarDriver
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import COW_1


@pytest.fixture
async def collar(ranch):
    driver = CollarDriver(ranch)
    await driver.start_node()
    await driver.confirm_fence()
    driver.frame_counter = 1000
    await driver.send_reports()
    return driver


async def start_restored_node(collar):
    await collar.start_node()
    record = await collar.ranch.load_record(COW_1)
    collar.reconciler.update_collar(structs.replace(record, order_lost_at=collar.ranch.now))


async def test_a_replay_of_a_lost_report_ends_no_escape(collar):
    lost_uplinks = [collar.build_uplink() for _ in range(3)]
    await start_restored_node(collar)
    collar.frame_counter -= 3
    await collar.send_reports("escaped")
    await collar.replay_uplinks(lost_uplinks[1:2])
    collar.frame_counter += 1
    await collar.prove_return()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_replay_of_a_lost_escape_does_not_absorb_the_next_one(collar):
    lost_uplinks = [collar.build_uplink(name) for name in ("escaped", "contained")]
    await start_restored_node(collar)
    await collar.replay_uplinks(lost_uplinks[:1])
    await collar.send_reports("escaped", after_s=80)
    assert await collar.get_escape_state() == ("escaped", 2)


async def test_lost_reports_during_an_escape_do_not_delay_its_end(collar):
    await collar.send_reports("escaped")
    collar.frame_counter += 10
    await collar.send_reports("escaped", after_s=330)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_the_first_inside_report_after_a_long_loss_gets_the_challenge(collar):
    await collar.send_reports("escaped")
    collar.frame_counter += 10
    await collar.prove_return()
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize(("paddock_number", "expected_count"), [(1, 1), (2, 2)])
async def test_a_report_without_a_fix_separates_only_escapes_from_different_fences(
    collar, paddock_number, expected_count
):
    await collar.send_reports("escaped")
    await collar.ranch.save([COW_1], create_paddock(3))
    collar.version = (await collar.ranch.save([COW_1], create_paddock(paddock_number))).version
    await collar.load_record()
    uplink = collar.build_uplink("not_entered")
    report = structs.replace(decode_report(uplink.payload), telemetry=TelemetrySection(None, None))
    await collar.deliver_uplink(structs.replace(uplink, payload=encode_report(report)))
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", expected_count)


async def test_a_slow_server_clock_hides_no_lost_fence(collar):
    collar.clock_error_s = -1800
    await collar.send_reports()
    await collar.send_reports("no_fence", version=0)
    assert not (await collar.get_status()).has_due_fence


async def test_a_repeated_report_does_not_change_the_end_of_an_escape(collar):
    escaped_uplink = await collar.deliver_uplink(collar.build_uplink("escaped"))
    collar.session_id, collar.frame_counter = "rejoined", 0
    await collar.send_reports("escaped")
    return_uplink, _ = await collar.send_reports(count=2)
    expected = await collar.list_incidents()
    await collar.deliver_uplink(escaped_uplink)
    assert await collar.list_incidents() == expected
    await collar.prove_return()
    [escape] = await collar.list_incidents()
    assert escape.ended_at == return_uplink.received_at


async def test_a_rejoin_during_a_long_escape_does_not_delay_its_end(collar):
    await collar.send_reports("escaped")
    collar.session_id = "rejoined"
    await collar.send_reports("escaped", count=5, after_s=300)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_the_reports_since_a_crash_explain_a_gap_in_an_escape(collar):
    late_uplink = collar.build_uplink("escaped")
    collar.ranch.now += 30
    collar.reconciler.remove_collar(COW_1)
    collar.reconciler.owned_since = collar.ranch.now
    await collar.load_record()
    await collar.deliver_uplink(late_uplink)
    collar.build_uplink("escaped", after_s=270)
    await collar.send_reports("escaped", after_s=300)
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize(("after_s", "expected_status"), [(30, "pending"), (600, "stored")])
async def test_a_small_report_without_a_stored_move_shows_a_loss_only_before_its_time(
    collar, after_s, expected_status
):
    ranch = collar.ranch
    await ranch.save([COW_1], create_paddock(2), activate_at=int(ranch.now) + 600)
    await ranch.acknowledge(COW_1, kind=ReceiptKind.STORED, received_at=ranch.now)
    uplink = collar.build_uplink()
    report = Report(active=decode_report(uplink.payload).active)
    await collar.deliver_uplink(structs.replace(uplink, payload=encode_report(report)))
    uplink = collar.build_uplink(after_s=after_s)
    await collar.deliver_uplink(structs.replace(uplink, payload=encode_report(Report(stored=NO_RECEIPT))))
    assert (await collar.get_status()).status == expected_status


@pytest.mark.parametrize("is_replay", [False, True])
async def test_an_animal_stays_unfenced_until_a_counter_reset_differs_from_a_replay(collar, is_replay):
    """The two inside reports follow a reset, or are replays while the collar has no fix and loses uplinks."""
    await collar.confirm_fence()
    await collar.send_reports("not_entered")
    live_counter, collar.frame_counter = collar.frame_counter, 0
    await collar.send_reports(count=2, after_s=300)
    assert (await collar.get_status()).containment == "not_entered"
    expected = "not_entered" if is_replay else "contained"
    collar.frame_counter += live_counter * is_replay
    await collar.send_reports(expected, after_s=300)
    assert (await collar.get_status()).containment == expected
    assert [each.kind for each in await collar.list_incidents()] == ["unfenced"]


@pytest.mark.parametrize(
    ("missing_count", "backup_after_s", "is_uncertain"), [(1, 60, True), (0, 60, False), (1, 4000, False)]
)
async def test_a_restore_can_have_lost_a_delayed_return(collar, missing_count, backup_after_s, is_uncertain):
    await collar.send_reports("escaped", count=2)
    collar.frame_counter += missing_count
    await collar.send_reports()
    [escape] = await collar.list_incidents()
    async with collar.ranch.database.write() as connection:
        await record_lost_returns(connection, collar.ranch.now + backup_after_s)
    assert await collar.list_incidents() == [escape._replace(is_uncertain=is_uncertain)]


async def test_an_uplink_from_before_a_counter_reset_is_committed_before_its_webhook_succeeds(collar):
    delayed_uplink = collar.build_uplink()
    await collar.send_reports()
    delayed_uplink = structs.replace(delayed_uplink, frame_counter=1010)
    assert collar.reconciler.handle_event(delayed_uplink, collar.ranch.now).escape_contact


@pytest.mark.parametrize("session_id", ["first", "rejoined"])
async def test_a_replay_from_before_the_first_fence_divides_no_escape(collar, session_id):
    old_uplinks = [collar.build_uplink("no_fence", version=0)]
    collar.session_id = session_id
    await collar.send_reports(after_s=7200)
    await collar.send_reports("escaped")
    collar.ranch.now += 3900
    await collar.replay_uplinks(old_uplinks)
    await collar.confirm_fence()
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize("cause", ["invalid fix", "new fence", "storage loss"])
async def test_a_replay_ends_no_escape_while_the_collar_enforces_nothing(collar, cause):
    collar.session_id, collar.frame_counter = "second", 0
    old_uplinks = await collar.send_reports(count=20)
    await collar.send_reports("escaped", after_s=7200)
    if cause == "new fence":
        await collar.confirm_fence()
    options = {"name": "no_fence", "version": 0} if cause == "storage loss" else {"name": "not_entered"}
    await collar.send_reports(**options)
    await collar.replay_uplinks(old_uplinks[2:3])
    await collar.send_reports(**options)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize("has_newer_position", [False, True])
async def test_a_former_owners_late_write_shows_its_position_unless_there_is_a_newer_one(
    collar, has_newer_position
):
    initial_position = (await collar.get_status()).position
    collar.reconciler.handle_event(collar.build_uplink(position=(CENTER[0] + 9, CENTER[1])), collar.ranch.now)
    late_contacts = collar.reconciler.drain_contacts()
    await collar.start_node()
    uplink = collar.build_uplink()
    small_payload = encode_report(Report(active=decode_report(uplink.payload).active))
    await collar.deliver_uplink(
        uplink if has_newer_position else structs.replace(uplink, payload=small_payload)
    )
    await write_contacts(collar.ranch.database, late_contacts)
    assert ((await collar.get_status()).position == initial_position) == has_newer_position


async def test_a_lost_uplink_divides_no_escape_from_a_fence_that_is_newer_than_the_restore(collar):
    restored_at = collar.ranch.now = collar.ranch.now + 600
    await start_restored_node(collar)
    await collar.send_reports("escaped")
    await collar.ranch.database.fetch("UPDATE installation SET version_floor = $1", collar.version)
    collar.version = (await collar.ranch.save([COW_1], create_paddock(2))).version
    record = await collar.ranch.load_record(COW_1)
    collar.reconciler.update_collar(structs.replace(record, order_lost_at=restored_at))
    await collar.send_reports("escaped")
    collar.frame_counter += 1
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_a_lost_uplink_divides_no_escape_once_a_move_from_after_the_restore_is_stored(collar):
    collar.ranch.now += 600
    await collar.ranch.database.fetch("UPDATE installation SET version_floor = $1", collar.version)
    edit = await collar.ranch.save([COW_1], create_paddock(2), activate_at=int(collar.ranch.now) + 7200)
    await start_restored_node(collar)
    await collar.send_reports("escaped")
    for _ in range(2):
        uplink = collar.build_uplink("escaped")
        report = structs.replace(decode_report(uplink.payload), stored=Receipt(edit.version, b""))
        await collar.deliver_uplink(structs.replace(uplink, payload=encode_report(report)))
        collar.frame_counter += 1
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize(("lost_count", "expected_count"), [(0, 1), (1, 2)])
async def test_reports_without_a_containment_divide_no_escape_after_a_restore(
    collar, lost_count, expected_count
):
    collar.ranch.now += 600
    await start_restored_node(collar)
    await collar.send_reports("escaped")
    collar.frame_counter += lost_count
    payload = encode_report(Report(stored=NO_RECEIPT))
    for _ in range(3):
        await collar.deliver_uplink(structs.replace(collar.build_uplink(), payload=payload))
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", expected_count)


@pytest.mark.xfail(strict=True, reason="A received downlink does not prove the uplink that it answered live.")
async def test_a_lost_uplink_divides_no_escape_if_the_report_before_it_got_a_new_fence(collar):
    """Only the answer to the first escaped report can have delivered the new version."""
    collar.ranch.now += 600
    await collar.ranch.database.fetch("UPDATE installation SET version_floor = $1", collar.version)
    edit = await collar.ranch.save([COW_1], create_paddock(2))
    await start_restored_node(collar)
    await collar.send_reports("escaped")
    collar.frame_counter += 1
    await collar.send_reports("escaped", version=edit.version)
    assert await collar.get_escape_state() == ("escaped", 1)
