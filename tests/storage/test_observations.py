"""Escapes, positions and readiness, from a real collar through a reconciler into the database."""

import itertools
import math
import time

import pytest
from msgspec import structs

from cuesta.lorawan.events import Reception, Uplink
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Fence
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import (
    NO_RECEIPT,
    NO_TRANSFER,
    ActiveSection,
    Containment,
    HandoverState,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
    decode_report,
    encode_report,
)
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.escapes.escapes import filter_escaped_collars
from cuesta.storage.escapes.incidents import fetch_incidents
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.maintenance.schema import NUMBERED_MIGRATION_IDS, apply_migrations
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.ranches.transactions import write_ranch
from cuesta.storage.registration.registration import retire_collar
from cuesta.storage.signals import poll_signals
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import COW_1, FLEET_KEY, RanchDriver

OUTSIDE = (CENTER[0] + 5000, CENTER[1])
DAY_S = 86400


class CollarDriver:
    def __init__(self, ranch):
        self.ranch = ranch
        self.session_id = "first"
        self.frame_counter = 0
        self.version = 0
        self.clock_error_s = 0
        self.progress = NO_TRANSFER

    async def start_node(self):
        self.reconciler = RanchReconciler(DeliverySettings(max_downlinks_per_minute=6))
        await self.load_record()

    async def load_record(self):
        self.reconciler.update_collar(await self.ranch.load_record(COW_1))

    async def confirm_fence(self):
        self.version = (await self.ranch.save([COW_1], create_paddock(self.version + 1))).version
        self.ranch.now += 1
        await self.ranch.acknowledge(COW_1, received_at=self.ranch.now)
        await self.load_record()

    def build_uplink(self, name="contained", position=None, version=None, after_s=30):
        self.ranch.now += after_s
        self.frame_counter += 1
        position = position or (CENTER if name == "contained" else OUTSIDE)
        report = Report(
            ActiveSection(
                Receipt(self.version if version is None else version, b""), Containment[name.upper()]
            ),
            self.progress,
            NO_RECEIPT,
            TelemetrySection(position, None),
            StatusSection(True, HandoverState.NONE),
        )
        return Uplink(
            dev_eui=COW_1,
            queue_address=COW_1,
            received_at=self.ranch.now + self.clock_error_s,
            session_id=self.session_id,
            frame_counter=self.frame_counter,
            port=PORT,
            payload=encode_report(report),
            frequency_hz=868_100_000,
            spreading_factor=7,
            bandwidth_hz=125_000,
            receptions=[Reception("g1", -90.0, 9.0)],
        )

    async def deliver_uplink(self, uplink):
        commands = self.reconciler.handle_event(uplink, self.ranch.now)
        if contact := commands and commands.escape_contact:
            escaped_dev_euis = await write_contacts(self.ranch.database, [contact])
            self.reconciler.resolve_escape(contact, COW_1 in escaped_dev_euis)
        await write_contacts(self.ranch.database, self.reconciler.drain_contacts())
        return uplink

    async def send_reports(self, name="contained", count=1, **options):
        return [await self.deliver_uplink(self.build_uplink(name, **options)) for _ in range(count)]

    def receive_challenge(self):
        payload = self.reconciler.downlinks.get_queue(COW_1).downlinks[-1].request.payload
        firmware = Collar(COW_1, bytes(16))
        firmware.receive_downlink(payload, self.ranch.now)
        self.progress = decode_report(firmware.build_report(CENTER, 90)).progress

    async def prove_return(self):
        assert (await self.get_status()).containment == "escaped"
        await self.send_reports()
        self.receive_challenge()
        await self.send_reports()

    async def replay_uplinks(self, uplinks, interval_s=1):
        for uplink in uplinks:
            self.ranch.now += interval_s
            await self.deliver_uplink(structs.replace(uplink, received_at=self.ranch.now))

    async def get_status(self):
        return await self.ranch.get_collar(COW_1)

    async def get_escape_state(self):
        """Return the containment and the number of `animal_outside` events."""
        events = await self.ranch.list_events()
        return (await self.get_status()).containment, events.count(("animal_outside", COW_1, None))

    async def list_incidents(self):
        async with self.ranch.database.read() as connection:
            return await fetch_incidents(connection, self.ranch.id, [COW_1], 0, math.inf, self.ranch.now, 99)


@pytest.fixture
async def collar(ranch):
    driver = CollarDriver(ranch)
    await driver.start_node()
    await driver.confirm_fence()
    await driver.send_reports()
    return driver


@pytest.mark.parametrize("live_session_id", ["first", "rejoined"])
async def test_a_replay_delays_neither_an_escape_nor_its_end(collar, live_session_id):
    old_uplinks = await collar.send_reports(count=3)
    collar.session_id = live_session_id
    await collar.send_reports(count=17)
    await collar.replay_uplinks(old_uplinks)
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports()
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize("live_session_id", ["first", "rejoined"])
async def test_a_long_replay_does_not_end_an_escape(collar, live_session_id):
    old_uplinks = await collar.send_reports(count=8)
    collar.session_id = live_session_id
    await collar.send_reports("escaped", count=17)
    expected = await collar.get_status()
    await collar.start_node()
    await collar.replay_uplinks(old_uplinks, interval_s=200)
    status = await collar.get_status()
    assert (status.containment, status.position) == ("escaped", expected.position)


@pytest.mark.parametrize("names", [["contained"], ["escaped", "contained"]])
async def test_a_replay_of_an_unknown_session_does_not_end_an_escape(collar, names):
    collar.session_id = "unknown"
    old_uplinks = [collar.build_uplink(name) for name in names]
    collar.session_id = "rejoined"
    await collar.send_reports("escaped")
    await collar.replay_uplinks(old_uplinks)
    assert (await collar.get_status()).containment == "escaped"


async def test_a_new_session_ends_an_escape_by_its_duration_if_no_challenge_is_answered(collar):
    await collar.send_reports("escaped")
    collar.session_id = "rejoined"
    return_uplink, *_ = await collar.send_reports(count=4, after_s=300)
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports(after_s=300)
    [escape] = await collar.list_incidents()
    assert (escape.ended_at, escape.is_uncertain) == (return_uplink.received_at, True)


async def test_a_replay_remains_a_duplicate_after_a_prune_that_keeps_its_escape(collar):
    old_uplinks = await collar.send_reports("escaped", count=20, after_s=300)
    await prune_history(collar.ranch.database, retention_s=60, now=collar.ranch.now)
    await collar.replay_uplinks(old_uplinks[1:4])
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 0)  # The prune has deleted the only event.


async def test_a_replayed_escape_counts_once(collar):
    old_uplinks = await collar.send_reports("escaped", count=8)
    await collar.send_reports(count=17)
    await collar.start_node()
    await collar.replay_uplinks(old_uplinks, interval_s=200)
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize("clock_error_s", [0, DAY_S, -DAY_S])
async def test_each_escape_is_one_event_however_late_its_reports_arrive(collar, clock_error_s):
    collar.clock_error_s = clock_error_s
    event_count = 0
    names = ["contained", "escaped", "escaped", "contained", "escaped", "contained"]
    for late_indexes in itertools.chain(*(itertools.permutations([1, 2, 4], size) for size in range(4))):
        late_uplinks = {}
        for index, name in enumerate(names):
            late_uplinks[index] = collar.build_uplink(name)
            if index not in late_indexes:
                await collar.deliver_uplink(late_uplinks[index])
        for index in late_indexes * 2:
            await collar.deliver_uplink(late_uplinks[index])
        event_count += 2
        assert await collar.get_escape_state() == ("contained", event_count), late_indexes


@pytest.mark.parametrize("restarts_node", [False, True])
@pytest.mark.parametrize("last_name", ["contained", "escaped"])
async def test_a_late_return_separates_two_escapes(collar, last_name, restarts_node):
    start = collar.ranch.now
    await collar.send_reports("escaped")
    collar.session_id = "rejoined"
    await collar.send_reports("escaped")
    late_uplink = collar.build_uplink()
    await collar.send_reports("escaped", count=2)
    await collar.send_reports(last_name)
    if last_name == "contained":
        await collar.prove_return()
    if restarts_node:
        await collar.start_node()
    for _ in range(2):
        await collar.deliver_uplink(late_uplink)
        assert await collar.get_escape_state() == (last_name, 2)
    periods = [(each.started_at - start, each.ended_at - start) for each in await collar.list_incidents()]
    assert periods == [(30, 90), (120, 180 if last_name == "contained" else math.inf)]


@pytest.mark.parametrize("restarts_node", [False, True])
@pytest.mark.parametrize("is_return_late", [False, True])
async def test_a_late_escape_ends_at_the_first_report_of_the_return(collar, is_return_late, restarts_node):
    escape_uplink = collar.build_uplink("escaped")
    return_position = (CENTER[0] + 7, CENTER[1])
    return_uplink = collar.build_uplink(position=return_position)
    await collar.send_reports(count=int(is_return_late))
    await collar.deliver_uplink(return_uplink)
    collar.build_uplink()  # This uplink is lost.
    await collar.send_reports(count=5)
    if restarts_node:
        await collar.start_node()
    await collar.deliver_uplink(escape_uplink)
    assert await collar.get_escape_state() == ("contained", 1)
    [escape] = await collar.list_incidents()
    assert (escape.ended_at, escape.end_position) == (return_uplink.received_at, list(return_position))


@pytest.mark.parametrize("arrival_order", [(0, 1), (1, 0)])
async def test_a_return_before_a_takeover_separates_two_escapes(collar, arrival_order):
    escape_uplinks = [collar.build_uplink("escaped")]
    await collar.send_reports(count=2)
    await collar.start_node()
    escape_uplinks.append(collar.build_uplink("escaped"))
    for index in arrival_order * 2:
        await collar.deliver_uplink(escape_uplinks[index])
    assert await collar.get_escape_state() == ("escaped", 2)


async def test_a_return_that_can_be_a_replay_separates_two_escapes_as_uncertain(collar):
    old_uplinks = await collar.send_reports(count=2)
    collar.frame_counter = 1000
    await collar.send_reports("escaped", count=17)
    await collar.replay_uplinks(old_uplinks)
    collar.frame_counter = old_uplinks[-1].frame_counter
    await collar.send_reports("escaped", count=3)
    assert await collar.get_escape_state() == ("escaped", 2)
    assert (await collar.list_incidents())[0].is_uncertain


@pytest.mark.parametrize("arrival_order", [(0, 1), (1, 0)])
async def test_a_return_that_a_crash_loses_still_separates_two_escapes(collar, arrival_order):
    escape_uplinks = [collar.build_uplink("escaped")]
    collar.reconciler.handle_event(collar.build_uplink(), collar.ranch.now)
    await collar.start_node()
    escape_uplinks.append(collar.build_uplink("escaped"))
    for index in arrival_order:
        await collar.deliver_uplink(escape_uplinks[index])
    assert await collar.get_escape_state() == ("escaped", 2)
    first, second = await collar.list_incidents()
    assert (first.is_uncertain, first.ended_at, first.end_containment) == (True, second.started_at, None)


async def test_a_restamped_copy_that_overtakes_its_original_joins_its_escape(collar):
    collar.frame_counter = 1000
    await collar.send_reports("escaped")
    late_uplink = collar.build_uplink("escaped")
    await collar.send_reports(count=2)
    await collar.replay_uplinks([late_uplink])
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_late_escape_that_starts_a_session_continues_after_a_gap(collar):
    collar.session_id = "rejoined"
    late_uplink = collar.build_uplink("escaped")
    await collar.send_reports("not_entered")
    await collar.deliver_uplink(late_uplink)
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize(("changes_fence", "expected_count"), [(True, 2), (False, 3)])
async def test_a_restamped_report_does_not_absorb_the_next_escape(collar, changes_fence, expected_count):
    await collar.send_reports("escaped")
    late_uplink = collar.build_uplink("escaped")
    if changes_fence:
        await collar.confirm_fence()
    await collar.send_reports()
    await collar.replay_uplinks([late_uplink])
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", expected_count)


async def test_a_delayed_escape_from_after_a_takeover_continues_after_a_gap(collar):
    collar.reconciler = RanchReconciler(DeliverySettings())
    collar.reconciler.owned_since = collar.ranch.now
    await collar.load_record()
    late_uplink, _ = collar.build_uplink("escaped"), collar.build_uplink("escaped")
    await collar.deliver_uplink(late_uplink)
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_an_escape_that_outlasts_the_loaded_history_stays_one(collar):
    late_uplink = collar.build_uplink("escaped")
    await collar.start_node()
    collar.ranch.now += 60
    await collar.deliver_uplink(late_uplink)
    await collar.send_reports("escaped", count=8, after_s=1500)
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_a_return_ends_an_escape_that_another_owner_has_recorded(collar):
    former_owner = collar.reconciler
    await collar.start_node()
    await collar.send_reports("escaped")
    collar.reconciler = former_owner
    await collar.send_reports(count=2)
    assert await collar.get_escape_state() == ("contained", 1)


@pytest.mark.parametrize("has_polled", [False, True])
async def test_a_return_is_committed_if_another_node_has_recorded_the_escape(collar, has_polled):
    owner = collar.reconciler
    await collar.start_node()
    await collar.send_reports("escaped")
    if has_polled:
        [dev_euis] = (await poll_signals(collar.ranch.database, [collar.ranch.id])).escaped_dev_euis.values()
        owner.record_stored_escapes(dev_euis, collar.ranch.now)
    commands = owner.handle_event(collar.build_uplink(), collar.ranch.now)
    contact = commands.escape_contact
    if not has_polled:
        is_escaped = await filter_escaped_collars(collar.ranch.database, [COW_1]) == {COW_1}
        contact = owner.resolve_possible_return(*commands.possible_return, is_escaped)
    await write_contacts(collar.ranch.database, [contact])
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_possible_return_with_a_lower_version_does_not_end_a_late_escape(collar):
    await collar.confirm_fence()
    [return_uplink] = await collar.send_reports()
    collar.session_id = "unknown"
    collar.clock_error_s = -DAY_S
    await collar.send_reports("escaped")
    [escape] = await collar.list_incidents()
    assert escape.ended_at >= return_uplink.received_at


async def test_late_reports_after_a_rejoin_do_not_repeat_an_escape(collar):
    await collar.send_reports("escaped")
    collar.session_id = "rejoined"
    uplinks = [collar.build_uplink(name) for name in ("escaped", "contained", "contained")]
    for uplink in reversed(uplinks):
        await collar.deliver_uplink(uplink)
    await collar.prove_return()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_a_late_return_that_starts_a_session_separates_two_escapes(collar):
    await collar.send_reports("escaped")
    collar.session_id = "rejoined"
    late_uplink = collar.build_uplink()
    await collar.send_reports("escaped")
    await collar.deliver_uplink(late_uplink)
    assert await collar.get_escape_state() == ("escaped", 2)


async def test_a_node_with_an_old_record_does_not_erase_capabilities(collar):
    async with collar.ranch.database.write() as connection:
        await connection.execute("UPDATE contacts SET capabilities = $1", REFERENCE_CAPABILITIES.to_int())
    await collar.send_reports()
    assert (await collar.ranch.load_record(COW_1)).capabilities == REFERENCE_CAPABILITIES
    await collar.load_record()
    collar.reconciler.handle_event(collar.build_uplink(), collar.ranch.now)
    assert collar.reconciler.drain_contacts()[0].capabilities == REFERENCE_CAPABILITIES.to_int()


async def test_two_escapes_are_two_events_in_every_order_of_their_reports(collar):
    for run_index, order in enumerate(itertools.permutations(range(4))):
        uplinks = [collar.build_uplink(name) for name in ["escaped", "contained"] * 2]
        for index in order:
            await collar.deliver_uplink(uplinks[index])
        assert await collar.get_escape_state() == ("contained", 2 * run_index + 2), order


async def test_a_return_at_a_counter_reset_counts_once_the_collar_answers_a_challenge(collar):
    collar.frame_counter = 1000
    await collar.send_reports("escaped")
    collar.frame_counter = 10
    await collar.send_reports(count=3)
    assert await collar.get_escape_state() == ("escaped", 1)
    collar.receive_challenge()
    answers = await collar.send_reports(count=4)
    assert await collar.get_escape_state() == ("contained", 1)
    await collar.send_reports("escaped", count=17)
    await collar.start_node()
    await collar.replay_uplinks(answers, interval_s=300)
    assert await collar.get_escape_state() == ("escaped", 2)


async def test_a_late_escape_from_the_previous_fence_lasts(collar):
    late_uplink = collar.build_uplink("escaped")
    await collar.confirm_fence()
    await collar.send_reports("not_entered")
    await collar.deliver_uplink(late_uplink)
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize("order", [(0, 1, 2), (1, 0, 2), (0, 2, 1), (1, 2, 0)])
async def test_an_escape_from_the_next_fence_has_its_own_event(collar, order):
    uplinks = [collar.build_uplink("escaped")]
    await collar.confirm_fence()
    uplinks += collar.build_uplink("not_entered"), collar.build_uplink("escaped")
    for index in order:
        await collar.deliver_uplink(uplinks[index])
    for name in ["not_entered", "escaped"] * 4:  # An invalid fix starts no further escape.
        await collar.send_reports(name, after_s=1500)
    assert await collar.get_escape_state() == ("escaped", 2)


@pytest.mark.parametrize(("name", "version"), [("not_entered", None), ("no_fence", 0)])
async def test_an_escaped_animal_whose_collar_enforces_nothing_is_unfenced_too(collar, name, version):
    await collar.send_reports("escaped")
    await collar.confirm_fence()
    await collar.send_reports(name, count=5, version=version, after_s=1500)
    assert await collar.get_escape_state() == ("escaped", 1)
    assert [each.kind for each in await collar.list_incidents()] == ["escaped", "unfenced"]
    await collar.confirm_fence()
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 2)


@pytest.mark.parametrize("session_id", ["first", "rejoined"])
async def test_a_report_of_the_next_fence_proves_an_earlier_return(collar, session_id):
    await collar.send_reports("escaped")
    collar.session_id = session_id
    collar.frame_counter += 10
    await collar.send_reports()
    await collar.confirm_fence()
    await collar.send_reports("not_entered")
    assert await collar.get_escape_state() == ("not_entered", 1)


async def test_a_report_of_the_next_fence_does_not_prove_a_replay(collar):
    old_uplinks = await collar.send_reports(count=4)
    await collar.send_reports("escaped", count=17)
    await collar.replay_uplinks(old_uplinks)
    await collar.confirm_fence()
    await collar.send_reports("not_entered")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_a_far_pending_fence_makes_no_fix_implausible(collar):
    ring = tuple((x + 1_000_000, y) for x, y in create_paddock(1).rings[0])
    await collar.ranch.save([COW_1], Fence((ring,)))
    await collar.start_node()
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_another_spelling_of_an_ear_tag_ends_no_escape(collar):
    for animal_id in ("es 101", "ES101"):
        async with write_ranch(collar.ranch.database, collar.ranch.id, collar.ranch.now) as ranch:
            query = "UPDATE collars SET animal_id = $2 WHERE dev_eui = $1"
            await ranch.connection.execute(query, COW_1, animal_id)
            await update_periods(ranch, [COW_1])
        await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


async def test_escapes_during_a_database_outage_are_saved_with_the_next_contact(collar):
    for name in ["escaped", "contained", "contained", "escaped", "escaped", "contained"]:
        collar.reconciler.handle_event(collar.build_uplink(name), collar.ranch.now)
    await write_contacts(collar.ranch.database, collar.reconciler.drain_contacts())
    assert await collar.get_escape_state() == ("contained", 2)


async def test_an_escape_and_its_end_count_after_a_counter_reset(collar):
    collar.frame_counter = 1000
    await collar.send_reports()
    collar.frame_counter = 10
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)
    await collar.send_reports(count=2)
    await collar.prove_return()
    assert await collar.get_escape_state() == ("contained", 1)


async def test_containment_belongs_to_its_version_after_a_counter_reset(collar):
    collar.frame_counter = 1000
    await collar.send_reports()
    collar.frame_counter = 10
    await collar.confirm_fence()
    containments = []
    for _ in range(4):
        await collar.send_reports("not_entered")
        containments.append((await collar.get_status()).containment)
    assert containments == [None, None, "not_entered", "not_entered"]


@pytest.mark.parametrize("position", [(0, 0), (CENTER[0] + 3_000_000, CENTER[1])])
async def test_an_implausible_fix_is_discarded_and_flagged_if_it_recurs(collar, position):
    expected = await collar.get_status()
    await collar.start_node()
    for expected_flags in ([], ["implausible_position"]):
        await collar.send_reports("escaped", position=position)
        status = await collar.get_status()
        assert (status.position, status.flags) == (expected.position, expected_flags)
        assert await collar.get_escape_state() == ("contained", 0)
    await collar.send_reports("escaped", count=12)
    assert await collar.get_escape_state() == ("escaped", 1)
    assert (await collar.get_status()).flags == []


@pytest.mark.parametrize("reported_version", [0, 2])
async def test_a_newer_report_of_another_version_contradicts_the_receipt(collar, reported_version):
    await collar.ranch.save([COW_1], create_paddock(2), activate_at=int(collar.ranch.now) + DAY_S)
    late_uplink = collar.build_uplink("no_fence", version=0)
    await collar.send_reports()
    await collar.deliver_uplink(late_uplink)
    assert (await collar.get_status()).has_due_fence
    await collar.send_reports("no_fence", version=reported_version)
    assert not (await collar.get_status()).has_due_fence


@pytest.mark.parametrize(
    ("is_replaced", "receives_downlinks"), [(True, False), (False, False), (False, True)]
)
async def test_a_duplicate_from_before_a_restore_confirms_nothing(
    collar, is_replaced, receives_downlinks, open_database, create_database, tmp_path
):
    await write_backup(collar.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    collar.ranch.now = time.time() - 600
    old_uplinks = await collar.send_reports(count=3)
    if not is_replaced:
        collar.ranch = RanchDriver(open_database(create_database()), collar.ranch.id)
    await restore_backup(
        collar.ranch.database, tmp_path / "backup.zip", replace=is_replaced, fleet_key=FLEET_KEY
    )
    collar.ranch.now = time.time()
    await collar.start_node()
    await collar.replay_uplinks(old_uplinks)
    assert not (await collar.get_status()).has_due_fence
    if receives_downlinks:
        collar.receive_challenge()
    await collar.send_reports(count=1 if is_replaced or receives_downlinks else 2, after_s=300)
    assert (await collar.get_status()).has_due_fence
    assert "unrecorded" in [incident.kind for incident in await collar.list_incidents()]


async def test_an_escape_after_a_restore_is_separate_from_that_of_the_backup(collar, tmp_path):
    await collar.send_reports("escaped", count=2)
    await write_backup(collar.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await collar.send_reports()
    await restore_backup(collar.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await collar.start_node()
    await collar.send_reports("escaped", count=2)
    assert await collar.get_escape_state() == ("escaped", 2)


async def test_the_fence_is_unknown_from_a_backup_until_a_confirmation_after_its_restore(collar, tmp_path):
    await collar.ranch.run(retire_collar, COW_1)
    started_at = time.time()
    await write_backup(collar.ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_backup(collar.ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    collar.ranch.now = restored_at = time.time()
    await collar.ranch.register(cows=[COW_1])
    for expected_end in (math.inf, restored_at + 1, restored_at + 1):
        [incident] = [each for each in await collar.list_incidents() if each.kind == "unknown_fence"]
        assert started_at < incident.started_at < restored_at < incident.ended_at == expected_end
        await collar.confirm_fence()
        await collar.send_reports(after_s=0)  # The acknowledgement's report shows that no fence is open.


async def test_an_escape_counts_if_a_reset_repeats_the_latest_frame_counter(collar):
    collar.frame_counter -= 1
    await collar.send_reports("escaped")
    assert await collar.get_escape_state() == ("escaped", 1)


@pytest.mark.parametrize("clock_error_s", [-600, -DAY_S])
async def test_escapes_are_shown_after_a_rejoin_while_the_clock_has_stepped_back(collar, clock_error_s):
    collar.session_id = "rejoined"
    collar.clock_error_s = clock_error_s
    for expected_count in (1, 2):
        await collar.send_reports("escaped")
        assert await collar.get_escape_state() == ("escaped", expected_count)
        await collar.send_reports()


async def test_incidents_hold_escapes_and_unfenced_and_silent_periods(collar):
    start = collar.ranch.now
    for name, after_s in [("escaped", 10), ("contained", 10), ("not_entered", 10), ("contained", 4000)]:
        await collar.send_reports(name, after_s=after_s)
    collar.ranch.now += 4000
    assert [
        (each.kind, each.started_at - start, each.ended_at - start, each.position, each.end_position)
        for each in await collar.list_incidents()
    ] == [
        ("escaped", 10, 20, list(OUTSIDE), list(CENTER)),
        ("silent", 30, 4030, None, None),
        ("unfenced", 30, 4030, list(OUTSIDE), list(CENTER)),
        ("silent", 4030, math.inf, None, None),
    ]


async def test_a_reused_collar_shows_nothing_of_its_previous_animal(collar):
    await collar.send_reports("escaped")
    await collar.ranch.run(retire_collar, COW_1)
    collar.ranch.now += 60
    await collar.ranch.register(cows=[COW_1])
    status = await collar.get_status()
    assert (status.position, status.position_at, status.containment) == (None, None, None)
    await collar.send_reports()
    assert (await collar.get_status()).position is not None


async def test_an_escape_of_the_previous_release_continues_and_ends(open_database, database_url):
    ranch = RanchDriver(open_database(database_url), "north")
    async with ranch.database.write() as connection:
        await apply_migrations(connection, NUMBERED_MIGRATION_IDS[:1])
        await connection.execute(
            f"""
            INSERT INTO ranches VALUES ('north', 'North', 'UTC', 1000, 0, 1);
            INSERT INTO herds VALUES ('north', 'cows');
            INSERT INTO collars (dev_eui, ranch_id, herd_id, registered_at, revision)
            VALUES ('{COW_1}', 'north', 'cows', {ranch.now - 1}, 1)
            """
        )
        await apply_migrations(connection, NUMBERED_MIGRATION_IDS)
        await connection.execute(
            """
            INSERT INTO contacts (
                dev_eui, seen_at, escaped_at, containment, received_fragment_count, fragment_count
            ) VALUES ($1, $2, $2, $3, 0, 0)
            """,
            COW_1,
            ranch.now,
            Containment.ESCAPED,
        )
    await migrate(ranch.database)
    assert (await poll_signals(ranch.database, ["north"])).escaped_dev_euis == {"north": [COW_1]}
    assert (await poll_signals(ranch.database, ["south"])).escaped_dev_euis == {}
    collar = CollarDriver(ranch)
    await collar.start_node()
    await collar.confirm_fence()
    for name in ("escaped", "contained"):
        await collar.send_reports(name)
        assert await collar.get_escape_state() == (name, 0)
    [escape] = await collar.list_incidents()
    assert escape.ended_at == ranch.now
