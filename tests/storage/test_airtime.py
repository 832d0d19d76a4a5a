"""Node processes that share one gateway through the database."""

import asyncio
from datetime import UTC, datetime, timedelta
from random import Random
from unittest.mock import AsyncMock, Mock
from uuid import uuid4

import pytest
from msgspec import structs

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations import after_restore
from cuesta.domain.airtime import LEASE_CHARGE_DURATION_S, LEASE_DURATION_S
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, Channel
from cuesta.lorawan.server_records import GatewayHour, GatewayLog, LoggedDownlink
from cuesta.node.gateways.measurements import MEASUREMENT_INTERVAL_S, measure_airtime
from cuesta.reconciler.airtime.assumptions import Measurement
from cuesta.reconciler.airtime.charges import Charges
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.settings import DeliverySettings
from cuesta.storage.backups.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.gateways.airtime import exchange_airtime
from cuesta.storage.restore.restored_airtime import backdate_airtime_loss
from tests.storage.test_reserve import renew_share
from tests.support.storage import FLEET_KEY

FRAME_S = 0.37
SF7_FRAGMENT_S = 0.118
PADDED_FRAGMENT_BYTES = 51 + 15  # This includes MAC commands.


class Process:
    def __init__(self, database, is_release=False):
        self.is_release = is_release
        self.database = database
        self.process_id = uuid4()
        self.account = AirtimeAccount("hill", EU868.sub_bands[0], is_enforced=False, is_leased=True)

    async def renew_lease(self, now, is_in_use=True, is_answered=True):
        report = self.account.build_report(now, is_in_use)
        [grant] = await exchange_airtime(self.database, self.process_id, [report])
        if is_answered:
            self.account.apply_grant(report, grant)

    def send_frames(self, now, count, reserve_fraction=0.0):
        reservations = [
            Reservation([], {self.account: FRAME_S}, now + 3601, is_emergency=self.is_release)
            for _ in range(count)
        ]
        return sum(reservation.pay_airtime(now, reserve_fraction) for reservation in reservations)


async def test_concurrent_owners_that_crash_and_lose_answers_stay_within_the_allowance(database):
    stream = Random(1)
    sent_times = []
    processes = [Process(database) for _ in range(3)]
    for now in range(0, 5 * 3600, 240):
        renewals = [process.renew_lease(now, is_answered=stream.random() < 0.8) for process in processes]
        in_flight = asyncio.gather(*renewals)
        await asyncio.sleep(0)
        for process in processes:
            sent_times += [now] * process.send_frames(now, stream.randint(0, 20))
        await in_flight
        if stream.random() < 0.1:
            processes[stream.randrange(3)] = Process(database)
    hourly_counts = [sum(start <= time <= start + 3600 for time in sent_times) for start in sent_times]
    assert 30 < max(hourly_counts) * FRAME_S <= 36
    assert sent_times[-1] > 3 * 3600


@pytest.mark.parametrize(("is_released", "expected_count"), [(True, 92), (False, 91)])
async def test_successor_gets_all_but_the_lease_of_a_crashed_owner(database, is_released, expected_count):
    owner, successor = Process(database), Process(database)
    await owner.renew_lease(0)
    sent_count = owner.send_frames(0, 1)
    await owner.renew_lease(0)
    sent_count += owner.send_frames(0, 1)
    if is_released:
        await owner.renew_lease(1, is_in_use=False)
    for now in range(2, 22):
        await successor.renew_lease(now)
        sent_count += successor.send_frames(now, 20)
    assert sent_count == expected_count


async def test_lease_is_low_before_its_last_frame_and_not_after_the_renewal(database):
    process = Process(database)
    await process.renew_lease(0)
    assert Reservation([], {process.account: 0.33}, 3601).pay_airtime(0)
    assert process.account.can_pay(0.33, 0, reserve_fraction=0.0)
    assert process.account.is_lease_low(0)
    await process.renew_lease(0)
    assert not process.account.is_lease_low(0)


async def test_crash_loop_leaves_most_of_an_idle_gateway(database):
    for now in range(10):
        await Process(database).renew_lease(now)
    assert await spend_airtime(database, 10) > 65


async def test_one_large_reservation_does_not_enlarge_the_next_lease(database):
    process = Process(database)
    reservation = Reservation([], {process.account: 2.5}, 3601)
    assert not reservation.pay_airtime(0)
    await process.renew_lease(0)
    assert reservation.pay_airtime(0)
    await process.renew_lease(1)
    assert process.account.lease_s < 1


async def test_without_the_database_a_node_spends_its_lease_until_it_expires_and_then_its_reserve(database):
    process = Process(database)
    for _ in range(4):  # The lease grows with use.
        process.send_frames(0, 5)
        await process.renew_lease(0)
    assert process.send_frames(LEASE_DURATION_S - 1, 5) == 5
    assert process.send_frames(LEASE_DURATION_S, 5) == 0
    assert process.send_frames(LEASE_DURATION_S, 5, reserve_fraction=0.025) == 2


async def spend_airtime(database, now, max_count=100):
    """Return the number of frames that a new process sends before it stops."""
    process = Process(database)
    sent_count = 0
    for _ in range(20):
        await process.renew_lease(now)
        sent_count += process.send_frames(now, max_count - sent_count)
    await process.renew_lease(now, is_in_use=False)
    return sent_count


async def test_replacing_restore_keeps_the_airtime_of_stopped_nodes(database, tmp_path):
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    assert await spend_airtime(database, 0, max_count=50) == 50
    await renew_share(database, uuid4(), 0.02, 0.04, 60)
    await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    assert await spend_airtime(database, 1) == 42
    assert await renew_share(database, uuid4(), 0.02, 0.04, 60) == 0.01


@pytest.mark.parametrize("source", ["archive", "file", "file, twice"])
async def test_airtime_that_a_restore_has_lost_counts_as_spent(
    database, open_database, create_database, tmp_path, source
):
    if source == "archive":
        await finish_archive_restore(database)
    else:
        await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
        database = open_database(create_database())
        for _ in source.split():
            await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    assert await spend_airtime(database, 0) == 0
    assert await renew_share(database, uuid4(), 0.01, 0.04, LEASE_CHARGE_DURATION_S) == 0


async def test_wait_for_lost_airtime_counts_from_the_stated_time(
    database, open_database, create_database, tmp_path, capsys
):
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    restored = open_database(url := create_database())
    await restore_backup(restored, tmp_path / "backup.zip", replace=False, fleet_key=FLEET_KEY)

    async def state_loss(age_minutes):
        lost_at = datetime.now(UTC) - timedelta(minutes=age_minutes)
        await asyncio.to_thread(after_restore.restore_airtime, lost_at.isoformat(), url)
        return "delivers no fence until" in capsys.readouterr().out, await spend_airtime(restored, 0)

    with pytest.raises(CommandError, match="in the future"):
        await state_loss(-60)
    assert await state_loss(75) == (True, 0)
    assert await state_loss(83) == (False, 92)


async def test_restore_loses_no_lease_where_the_network_enforces_the_duty_cycle(database):
    await finish_archive_restore(database)
    process = Process(database)
    process.account = AirtimeAccount("hill", EU868.sub_bands[0], is_enforced=True, is_leased=False)
    await process.renew_lease(0)
    assert process.account.get_used_s(0) == 0


async def measure_and_send(process, now, hour, large_fragments=False, log=None, has_broker=False):
    """Return the number of frames that `process` sends `now` seconds after any restore.

    `hour` is one hour of statistics, a list of them, or None if the server is unavailable.
    """
    await backdate_airtime_loss(process.database, datetime.now(UTC) - timedelta(seconds=now))
    await process.renew_lease(now)
    ranches = Mock(gateways={"north": Mock(account_use_times={process.account: now})})
    server = Mock(
        fetch_gateway_hours=AsyncMock(return_value=[hour] if isinstance(hour, GatewayHour) else hour),
        fetch_gateway_log=AsyncMock(return_value=log),
    )
    settings = DeliverySettings("chirpstack", large_fragments=large_fragments)
    server.networks.get_gateway_network = lambda _: Mock(delivery=settings, has_broker=has_broker)
    await measure_airtime(process.database, ranches, server, Mock(get_time=lambda _: now), set())
    sent_count = 0
    for _ in range(20):
        await process.renew_lease(now + 1)
        sent_count += process.send_frames(now + 1, 100)
    return sent_count


def build_sf7_hour(downlink_count):
    frequency_hz = EU868.sub_bands[0].min_frequency_hz + 100_000
    return GatewayHour(1800, 500, downlink_count, {frequency_hz: downlink_count}, {5: downlink_count})


@pytest.mark.parametrize(
    ("uplink_count", "downlink_count", "expected_count"), [(500, 0, 65), (500, 5, 27), (500, 9, 0), (0, 0, 0)]
)
async def test_gateway_statistics_free_the_airtime_that_a_restore_has_lost(
    database, uplink_count, downlink_count, expected_count
):
    await finish_archive_restore(database)
    process = Process(database)
    await process.renew_lease(0)
    # The statistics can lack the last frames before the loss.
    assert not process.account.needs_measurement("statistics", 0)
    counts_by_frequency = {
        process.account.sub_band.min_frequency_hz + 100_000: downlink_count,
        869_525_000: 40,
    }
    hour = GatewayHour(
        600, uplink_count, downlink_count + 40, counts_by_frequency, {0: downlink_count, 3: 40}
    )
    assert await measure_and_send(process, 90, hour) == expected_count


@pytest.mark.parametrize("is_release", [False, True])
@pytest.mark.parametrize("archived_count", [0, 150])
async def test_gateway_that_has_just_served_a_rollout_delivers_after_a_restore(
    database, archived_count, is_release
):
    """A fence needs the log: the next test has equal statistics for gateways with and without airtime."""
    former = Process(database)
    former.account.charge_frames(-600, archived_count * SF7_FRAGMENT_S)
    await former.renew_lease(-600, is_in_use=False)
    await finish_archive_restore(database)
    hour, log = build_sf7_hour(150), None if is_release else build_sf7_log(4000, 150, PADDED_FRAGMENT_BYTES)
    assert await measure_and_send(Process(database, is_release), 90, hour, large_fragments=True) == 0
    assert await measure_and_send(Process(database, is_release), 90, hour, log=log) == 8


def build_sf7_log(duration_s, downlink_count, payload_bytes=51):
    channel = Channel(EU868.sub_bands[0].min_frequency_hz + 100_000, DataRate(7))
    return GatewayLog(0, duration_s, [LoggedDownlink(2000, "hill", channel, payload_bytes)] * downlink_count)


@pytest.mark.parametrize("has_broker", [False, True])
@pytest.mark.parametrize(
    ("log", "is_sent"),
    [(None, False), (build_sf7_log(4000, 85, 242), False), (build_sf7_log(4000, 85), True)],
)
async def test_frames_from_before_a_restore_count_as_the_longest_unless_they_are_logged(
    database, log, is_sent, has_broker
):
    await finish_archive_restore(database)
    count = await measure_and_send(Process(database), 90, build_sf7_hour(85), log=log, has_broker=has_broker)
    assert bool(count) == is_sent


@pytest.mark.parametrize("has_broker", [False, True])
async def test_the_frame_log_does_not_free_the_airtime_of_group_frames(database, has_broker):
    await finish_archive_restore(database)
    process = Process(database)
    sub_band = EU868.get_sub_band(EU868.rx2_frequency_hz)
    process.account = AirtimeAccount("hill", sub_band, is_enforced=False, is_leased=True)
    hour = GatewayHour(1800, 500, 900, {EU868.rx2_frequency_hz: 900}, {3: 60})
    count = await measure_and_send(process, 90, hour, log=build_sf7_log(4000, 0), has_broker=has_broker)
    assert bool(count) != has_broker


@pytest.mark.parametrize(
    ("is_release", "counts_by_data_rate", "log", "is_sent"),
    [
        (False, {5: 2}, None, True),
        (False, {5: 2, 0: 3}, None, False),
        (False, {5: 2, 0: 3}, build_sf7_log(2100, 56), True),
        (True, {5: 2, 0: 3}, None, True),
    ],
)
async def test_counts_by_data_rate_are_only_lower_bounds(
    database, is_release, counts_by_data_rate, log, is_sent
):
    await finish_archive_restore(database)
    hour = structs.replace(build_sf7_hour(59), counts_by_data_rate=counts_by_data_rate)
    count = await measure_and_send(Process(database, is_release), 90, hour, log=log, has_broker=True)
    assert bool(count) == is_sent


async def test_a_release_counts_logged_frames_that_are_longer_than_the_statistics_suggest(database):
    await finish_archive_restore(database)
    log = build_sf7_log(4000, 90, payload_bytes=242)
    assert await measure_and_send(Process(database, is_release=True), 90, build_sf7_hour(90), log=log) == 0


@pytest.mark.parametrize("is_release", [False, True])
async def test_airtime_for_lost_leases_is_freed_once_they_have_expired(database, is_release):
    await finish_archive_restore(database)
    process = Process(database, is_release)
    process.account.pending_count = 1

    async def send_after_frames(now, frame_count):
        log = None if is_release else build_sf7_log(4000, frame_count, PADDED_FRAGMENT_BYTES)
        return await measure_and_send(process, now, build_sf7_hour(frame_count), log=log)

    assert await send_after_frames(90, 190) == 0
    assert await send_after_frames(LEASE_DURATION_S, 200) == 0
    assert await send_after_frames(680, 210) == 0
    sent_count = await send_after_frames(740, 210)
    assert 0.8 * 36 < 210 * SF7_FRAGMENT_S + sent_count * FRAME_S < 36


@pytest.mark.parametrize("hour", [GatewayHour(1800, 0, 0, {}, {}), build_sf7_hour(500)], ids=["none", "full"])
@pytest.mark.parametrize(
    ("duration_s", "downlink_count", "expected_count"), [(4000, 0, 65), (4000, 150, 17), (3000, 0, 0)]
)
async def test_the_frame_log_frees_the_airtime_that_the_statistics_do_not(
    database, hour, duration_s, downlink_count, expected_count
):
    await finish_archive_restore(database)
    log = build_sf7_log(duration_s, downlink_count)
    assert await measure_and_send(Process(database), 90, hour, log=log) == expected_count


@pytest.mark.parametrize("cause", ["assumption", "assumption of a crashed node", "stopped node", "restore"])
@pytest.mark.parametrize(
    ("hour", "sends_fence", "sends_release"),
    [
        pytest.param(build_sf7_hour(0), True, True, id="idle"),
        pytest.param(build_sf7_hour(300), False, False, id="full"),
        pytest.param(GatewayHour(1800, 0, 0, {}, {}), False, True, id="no statistics"),
        pytest.param([], False, True, id="refused"),
        pytest.param(None, False, False, id="unavailable"),
        pytest.param(
            [GatewayHour(80, 9, 0, {}, {}), GatewayHour(3680, 0, 0, {}, {})], False, False, id="new hour"
        ),
    ],
)
async def test_only_a_release_disregards_assumed_airtime_and_only_without_records(
    database, cause, hour, sends_fence, sends_release
):
    former, process = Process(database), Process(database)
    if cause == "restore":
        await finish_archive_restore(database)
    elif cause == "stopped node":
        former.account.unread.add_charge(3000, 100)
    else:
        (process if cause == "assumption" else former).account.charge_other_frames(-600, 100, is_assumed=True)
    await former.renew_lease(0, is_in_use=cause == "assumption of a crashed node")
    assert bool(await measure_and_send(process, 90, hour)) == sends_fence
    await process.renew_lease(91, is_in_use=False)
    process.account.own = Charges()
    process.is_release = True
    assert bool(await measure_and_send(process, 92, hour)) == sends_release
    process.is_release = False
    assert sends_fence or not await measure_and_send(process, 94, hour)


async def test_statistics_free_the_expired_lease_of_a_crashed_node(database):
    crashed = Process(database)
    crashed.account.unpaid_airtime_s = 5
    await crashed.renew_lease(0)
    process = Process(database)
    assert await measure_and_send(process, 600, build_sf7_hour(0)) == 78
    assert await measure_and_send(process, 760, build_sf7_hour(78)) > 5


async def test_the_unspent_lease_of_a_crashed_owner_is_free_after_it_has_expired(database):
    """CL2: a successor has the gateway's whole allowance, less the frames that the server has logged."""
    owner = Process(database)
    sent_count = 0
    for _ in range(4):  # The lease grows with use.
        sent_count += owner.send_frames(0, 10)
        await owner.renew_lease(0)
    assert sent_count > 0
    now = 2 * LEASE_DURATION_S
    channel = Channel(EU868.sub_bands[0].min_frequency_hz + 100_000, DataRate(9))
    hour = GatewayHour(1800, 500, sent_count, {channel.frequency_hz: sent_count}, {3: sent_count})
    log = GatewayLog(now - 4000, now, [LoggedDownlink(0, "hill", channel, 45)] * sent_count)
    successor = Process(database)
    for offset_s in (0, MEASUREMENT_INTERVAL_S):  # A node reads the records only once the account is busy.
        sent_count += await measure_and_send(successor, now + offset_s, hour, log=log)
    assert sent_count == 92


async def test_lease_covers_several_slow_fragments_while_collars_wait(database):
    process = Process(database)
    process.account.fragment_airtime_s, process.account.pending_count = 2.8, 5
    await process.renew_lease(0)
    assert sum(Reservation([], {process.account: 2.8}, 3601).pay_airtime(1) for _ in range(5)) == 3


@pytest.mark.parametrize(
    ("reported_timestamp", "log", "is_sent"),
    [(290, None, True), (0, None, False), (290, build_sf7_log(4000, 90, 242), False)],
    ids=["current", "late", "lost"],
)
async def test_statistics_disprove_no_frame_that_they_can_lack(database, reported_timestamp, log, is_sent):
    process = Process(database)
    process.account.charge_other_frames(100, 36, is_assumed=True)
    hour = structs.replace(build_sf7_hour(0), reported_timestamp=reported_timestamp)
    assert bool(await measure_and_send(process, 300, hour, log=log)) == is_sent


async def test_late_statistics_disprove_no_frame_from_after_the_latest_read_of_the_log(database):
    process = Process(database)
    process.account.assumptions.measurements["log"] = Measurement(250, [], [], is_complete=True)
    process.account.charge_other_frames(260, 36, is_assumed=True)
    hour = structs.replace(build_sf7_hour(0), reported_timestamp=100)
    assert await measure_and_send(process, 335, hour) == 0


@pytest.mark.parametrize(("logged_count", "is_sent"), [(0, True), (90, False)])
async def test_beside_a_complete_log_a_lost_statistics_message_frees_no_airtime(
    database, logged_count, is_sent
):
    process = Process(database)
    process.account.assumptions.measurements["log"] = Measurement(250, [], [], is_complete=True)
    process.account.charge_other_frames(260, 36, is_assumed=True)
    log = build_sf7_log(4000, logged_count, payload_bytes=242)
    assert await measure_and_send(process, 325, build_sf7_hour(0), log=log) == 0
    process.account.pending_count = 1
    assert bool(await measure_and_send(process, 355, build_sf7_hour(0), log=log)) == is_sent


@pytest.mark.parametrize(
    ("pending_count", "assumed_at", "is_due"), [(1, 260, True), (0, 260, False), (1, 100, False)]
)
def test_the_log_is_read_again_soon_only_if_collars_wait_for_newer_assumptions(
    pending_count, assumed_at, is_due
):
    account = Process(None).account
    account.assumptions.measurements["log"] = Measurement(250, [(3000, 30)], [(3000, 30)], is_complete=True)
    account.charge_other_frames(assumed_at, 36, is_assumed=True)
    account.pending_count = pending_count
    assert account.needs_measurement("log", 280) == is_due


@pytest.mark.parametrize(("assumed_at", "is_sent"), [(289, True), (295, False)])
async def test_unanswered_sensors_delay_a_release_only_while_the_log_can_lack_their_answers(
    database, assumed_at, is_sent
):
    """The log of time 300 is the same whether or not the uplinks of time 295 get their answers."""
    process = Process(database, is_release=True)
    for sent_at, airtime_s in (100, 200), (assumed_at, 15):
        process.account.charge_other_frames(sent_at, airtime_s, is_assumed=True)
    frame_count = round(24 / SF7_FRAGMENT_S)
    log = build_sf7_log(4000, frame_count, PADDED_FRAGMENT_BYTES)
    sent_count = await measure_and_send(process, 300, build_sf7_hour(frame_count), log=log)
    assert bool(sent_count) == is_sent
    assert 24 + sent_count * FRAME_S < 36


async def test_no_number_of_sensors_blocks_a_release_on_a_half_used_gateway(database):
    process = Process(database, is_release=True)
    for sent_at in range(301):
        process.account.charge_other_frames(sent_at, 2.8, is_assumed=True)
    process.account.unread.add_charge(3900, 7 * 2.8)
    frame_count = round(18 / SF7_FRAGMENT_S)
    log = build_sf7_log(4000, frame_count)
    sent_count = await measure_and_send(process, 300, build_sf7_hour(frame_count), log=log)
    assert 18 + 11 + 3 < 18 + 11 + sent_count * FRAME_S < 36


async def test_a_complete_log_still_counts_after_a_failed_read_but_not_after_three(database):
    """The statistics have lost the frames that were sent after the log was read."""
    process = Process(database)
    process.account.pending_count = 1
    process.account.assumptions.measurements["log"] = Measurement(250, [], [], is_complete=True)
    process.account.charge_other_frames(260, 36, is_assumed=True)
    sent_counts = [await measure_and_send(process, now, build_sf7_hour(0)) for now in (350, 380, 410)]
    assert list(map(bool, sent_counts)) == [False, False, True]


@pytest.mark.parametrize("is_release", [False, True])
async def test_beside_a_complete_log_recent_assumptions_count_as_far_as_a_gateway_can_have_sent_them(
    database, is_release
):
    """No earlier uplink was answered. The gateway can have transmitted for 11 s that the log lacks."""
    process = Process(database, is_release)
    for assumed_at, airtime_s in (100, 200), (295, 100):
        process.account.charge_other_frames(assumed_at, airtime_s, is_assumed=True)
    sent_count = await measure_and_send(process, 300, build_sf7_hour(0), log=build_sf7_log(4000, 0))
    assert 30 < 11 + sent_count * FRAME_S < 36
    process.account.release_requested_at = 305
    assert process.account.needs_measurement("log", 310)
