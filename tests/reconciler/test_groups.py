"""Group delivery, with the reconciler against a simulated cell."""

from dataclasses import replace
from itertools import combinations
from random import Random

import pytest
from msgspec import structs

from benchmarks.in_process import finish_run
from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.protocol.capabilities import GROUP_CAPABILITIES
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.report import decode_report, encode_report
from cuesta.protocol.shared_key_groups import build_leave_payload
from cuesta.protocol.v3.bursts import BURST_SLOT_DURATIONS_MS, MAX_LISTEN_DELAY_MS, ROUNDS_PER_CYCLE
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.group_frames import divide_message
from cuesta.protocol.v3.reporter import ANNOUNCEMENT_REPORT_COUNT
from cuesta.reconciler.groups.burst_layout import BurstLayout, SlotPlan
from cuesta.reconciler.groups.demand import GroupDemand
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transfers.delivery import Delivery
from cuesta.simulator.in_process import EPOCH, CellRun
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.reconciler.harness import Ranch
from tests.support.fences import KEY, build_payloads
from tests.support.simulated_group import TRIANGLE
from tests.support.world import load_small_scenario

COLLAR_COUNT = 40
SETTLED_S = -4000  # All collars have heard their group by then. The edit follows at time 0.


class Herd:
    def __init__(self, *overrides, **options):
        self.scenario = load_small_scenario(
            f"fleet.collar_count={COLLAR_COUNT}", "collar.group_fraction=1", "warmup_s=7200", *overrides
        )
        self.edits = plan_edits(self.scenario)
        self.settings = replace(DeliverySettings(**describe_network(self.scenario)), **options)
        self.run = CellRun(self.scenario, build_layout(self.scenario)[0], self.edits, self.settings)
        (self.reconciler,) = self.run.reconcilers.values()
        self.roster = self.reconciler.groups.roster
        self.collars = list(self.roster.collars.values())

    def advance(self, until_s):
        self.run.advance(until_s)
        return self

    @property
    def now(self):
        return EPOCH + self.run.cell.time_s

    @property
    def firmwares(self):
        return [self.get_firmware(collar.record.dev_eui) for collar in self.collars]

    def get_firmware(self, dev_eui):
        return self.run.cell._radio._devices[dev_eui]._application.firmware

    def list_labels(self):
        return [collar.status.group_label for collar in self.roster.collars.values()]

    def change_record(self, collar, **changes):
        self.reconciler.update_collar(structs.replace(collar.record, **changes))
        self.reload_groups()

    def reload_groups(self):
        records = tuple(state.record for state in self.roster.groups.values())
        self.reconciler.groups.update_groups(RanchGroups(records, 0))

    def change_owner(self):
        records = tuple(
            structs.replace(state.record, session_periods=state.sessions.periods)
            for state in self.roster.groups.values()
        )
        self.reconciler.downlinks.cancel_unwritten()
        self.reconciler = RanchReconciler(self.settings, keyring=self.reconciler.keyring)
        self.run.reconcilers = dict.fromkeys(self.run.reconcilers, self.reconciler)
        self.reconciler.groups.update_groups(RanchGroups(records, 0))
        for collar in self.collars:
            record = structs.replace(
                collar.record,
                last_seen_at=collar.last_seen_at,
                capabilities=collar.capabilities,
                uplink_order=collar.build_contact().uplink_order,
            )
            self.reconciler.update_collar(record)
        self.roster = self.reconciler.groups.roster
        self.collars = list(self.roster.collars.values())

    def deliver_edit(self):
        result = finish_run(self.run, self.scenario, self.edits)
        report = build_report(self.scenario, [result], wall_time_s=0, settings={})
        assert report.unconfirmed_count == report.duty_cycle_violation_count == 0
        return report


def record_frames(herd):
    frames = []
    send_frame = herd.run.cell.send_multicast_frame
    herd.run.cell.send_multicast_frame = lambda frame: frames.append(frame) or send_frame(frame)
    return frames


def find_idle_burst_s(herd, earliest_s, state=None):
    schedule = (state or next(iter(herd.roster.groups.values()))).group.schedule
    round_index = schedule.find_next_round(round(1000 * (EPOCH + earliest_s)))
    return schedule.get_start_ms(round_index + -round_index % ROUNDS_PER_CYCLE) / 1000 - EPOCH


@pytest.mark.parametrize(
    "override",
    [
        "radio.region=EU868",
        "radio.region=US915",
        "radio.region=AS923-1",
        "radio.region=AS923-1-DWELL",
        "network_server.dialect=chirpstack",
    ],
)
def test_herd_gets_its_fence_within_one_cycle_from_a_few_frames(override):
    report = Herd(override).deliver_edit()
    assert report.groups.assignment_count == COLLAR_COUNT
    assert report.latency_s.max < 420
    assert report.downlinks_per_confirmation < 0.35
    assert report.max_downlink_payload_bytes <= 51
    assert report.completion_estimates.p90_within_25_percent_ratio == 1


@pytest.mark.parametrize(
    ("overrides", "options"),
    [
        (['network_server.gateway_roles=["packet_broker"]'], {}),
        (["collar.invalid_clock_fraction=1"], {}),
        ([], {"group_delivery": False}),
        ([], {"rx1_delay_s": 15}),
    ],
)
def test_no_group_is_formed_where_none_can_work(overrides, options):
    herd = Herd(*overrides, **options)
    herd.run.advance(SETTLED_S)
    assert not herd.roster.groups
    assert not any(herd.list_labels())


def test_member_of_a_group_with_a_shared_key_is_told_to_leave():
    ranch = Ranch()
    collar = ranch.add_collar(capabilities=GROUP_CAPABILITIES)
    build_report, downlinks = collar.build_report, []

    def build_member_report(*arguments):
        report = decode_report(build_report(*arguments))
        status = structs.replace(report.status, group_label=0 if downlinks else 37)
        return encode_report(structs.replace(report, status=status))

    collar.build_report = build_member_report
    collar.receive_downlink = lambda payload, now: downlinks.append(payload)
    for _ in range(20):
        ranch.exchange_frames(collar)
    assert downlinks == [build_leave_payload(KEY, collar.dev_eui)]
    assert not ranch.reconciler.groups.roster.groups


def test_members_that_hear_no_frame_leave_and_get_the_fence_by_unicast(monkeypatch):
    herd = Herd()
    monkeypatch.setattr(herd.run.cell, "send_multicast_frame", lambda frame: True)
    herd.run.advance(-5500)
    assert any(herd.list_labels())
    herd.run.advance(-1)
    assert not any(herd.list_labels())
    assert herd.deliver_edit().groups.assignment_count == 0


@pytest.mark.parametrize("is_accepted", [True, False])
def test_unicast_delivers_when_the_network_stops_sending_group_frames(monkeypatch, is_accepted):
    herd = Herd()
    herd.run.advance(-1)
    monkeypatch.setattr(herd.run.cell, "send_multicast_frame", lambda frame: is_accepted)
    assert herd.deliver_edit().latency_s.max < 3600


def test_unicast_delivers_if_no_group_frame_is_ever_worth_sending(monkeypatch):
    monkeypatch.setattr("cuesta.reconciler.groups.sender.MIN_GAIN_S", 1e9)
    assert Herd().deliver_edit().latency_s.max < 3600


def test_ranch_with_poor_clocks_leaves_its_groups():
    herd = Herd("collar.clock_error_s=0.1")
    herd.run.advance(-1)
    assert herd.roster.groups
    assert not any(herd.list_labels())


def list_group_keys(herd):
    return {herd.roster.find_joined_member(collar).membership.group.key for collar in herd.collars[1:]}


@pytest.mark.parametrize("change", ["departure", "retirement"])
def test_group_stays_in_service_when_a_member_leaves(change):
    herd = Herd().advance(SETTLED_S)
    keys = list_group_keys(herd)
    if change == "departure":
        herd.reconciler.remove_collar(herd.collars[0].record.dev_eui)
    else:
        herd.change_record(herd.collars[0], herd_id="")
    herd.advance(-1)
    assert list_group_keys(herd) == keys
    frames = record_frames(herd)
    for collar in herd.collars[1:]:
        herd.change_record(collar, assignments=(Assignment(1, herd.edits[0].fence),))
    herd.advance(450)
    assert [firmware.flash.active.version for firmware in herd.firmwares] == [0] + [1] * (COLLAR_COUNT - 1)
    assert len(frames) < COLLAR_COUNT / 2


@pytest.mark.parametrize("change", ["new_key", "forgery_after_retirement"])
def test_group_key_is_replaced_when_a_thief_can_have_it(change, two_groups):
    herd = Herd().advance(SETTLED_S)
    collar = herd.collars[0]
    state = herd.roster.get_state(herd.roster.members[collar.record.dev_eui])
    other_keys = list_group_keys(herd) - {state.group.key}
    if change == "new_key":
        herd.change_record(collar, key=bytes(16))
    else:
        herd.change_record(collar, herd_id="")
        member = next(member for member, _ in herd.roster.iterate_collars(state))
        forged_payload = divide_message(bytes(10)).build_payload(0)
        assert herd.get_firmware(member.dev_eui).receive_group_frame(forged_payload, herd.now)
    herd.advance(-1)
    assert state.group.key not in list_group_keys(herd)
    assert other_keys < list_group_keys(herd)


def test_late_collar_takes_a_free_slot_of_an_existing_group():
    herd = Herd()
    late_collar = herd.collars[0]
    herd.reconciler.remove_collar(late_collar.record.dev_eui)
    previous_records = [state.record for state in herd.advance(-5000).roster.groups.values()]
    herd.reconciler.update_collar(late_collar.record)
    assert herd.deliver_edit().groups.assignment_count == COLLAR_COUNT
    records = [state.record for state in herd.roster.groups.values()]
    assert [record.group for record in records] == [record.group for record in previous_records]
    for record, previous in zip(records, previous_records, strict=True):
        assert record.dev_euis[: len(previous.dev_euis)] == previous.dev_euis


def test_split_herd_is_regrouped_while_its_old_groups_still_serve_it(two_groups):
    herd = Herd()
    herd.run.advance(SETTLED_S)
    for collar in herd.collars[::2]:
        herd.change_record(collar, herd_id="other")
    for time_s in range(SETTLED_S, 0, 100):
        herd.run.advance(time_s)
        assert all(map(herd.roster.find_joined_member, herd.collars))
    groups = {
        (each.record.herd_id, herd.roster.find_joined_member(each).membership.group) for each in herd.collars
    }
    assert len(groups) == len({group for _, group in groups}) == 2


def test_penned_member_never_takes_the_fence_of_its_herd():
    herd = Herd()
    herd.run.advance(SETTLED_S)
    penned, *others = herd.collars
    fence = herd.edits[0].fence
    herd.change_record(penned, assignments=(Assignment(1, fence),))
    for collar in others:
        herd.change_record(collar, assignments=(Assignment(2, fence),))
    herd.run.advance(SETTLED_S + 900)
    assert penned.active.receipt.version == 1
    assert {collar.record.confirmed_version for collar in others} == {2}


def test_only_a_collar_that_keeps_reporting_an_unverified_version_counts_as_overtaken():
    ranch = Ranch()
    collar = ranch.add_collar(capabilities=GROUP_CAPABILITIES)
    for payload in build_payloads(Assignment(900, NO_FENCE), dev_eui=collar.dev_eui):
        collar.receive_downlink(payload, ranch.now)
    for _ in range(4):
        assert ranch.reconciler.unverified_versions.list_overtaken_collars() == []
        ranch.handle_event(ranch.build_uplink(collar))
    assert ranch.reconciler.unverified_versions.list_overtaken_collars() == [collar.dev_eui]


def test_silent_collar_with_a_pending_fence_does_not_block_the_setups():
    herd = Herd()
    herd.run.advance(-6800)
    silent_record = structs.replace(
        herd.collars[0].record,
        dev_eui="F" * 16,
        gateway_id=herd.collars[0].receptions[0].gateway_id,
        assignments=(Assignment(1, herd.edits[0].fence),),
    )
    herd.reconciler.update_collar(silent_record)
    herd.run.advance(SETTLED_S)
    assert all(collar.status.has_heard_group for collar in herd.collars)


@pytest.mark.parametrize(("channel_count", "is_compact"), [(3, False), (3, True), (8, False)])
@pytest.mark.parametrize("spreading_factor", range(7, 13))
def test_bursts_end_within_the_listening_limit_and_do_not_overlap(
    spreading_factor, channel_count, is_compact
):
    layout = BurstLayout(DeliverySettings())
    schedules = []
    random = Random(1)
    plan = SlotPlan(spreading_factor, channel_count, is_compact, is_large=True)
    member_count = layout.get_max_member_count(plan)
    for _ in range(30):
        schedule = layout.build_schedule(plan, member_count)
        assert schedule.members_per_slot <= channel_count
        assert schedule.window_offset_ms + schedule.window_spacing_ms <= MAX_LISTEN_DELAY_MS
        schedules.append(layout.place_burst(schedule, schedules, schedules[-3:], random))
    burst_ms = schedule.get_slot_offset_ms(member_count - 1) + schedule.slot_ms
    assert all(
        abs(first.phase_ms - second.phase_ms) >= burst_ms for first, second in combinations(schedules, 2)
    )
    assert len({schedule.seed for schedule in schedules}) == 1


def test_member_whose_uplink_must_stay_unanswered_gets_no_group_frame():
    herd = Herd()
    herd.run.advance(SETTLED_S)
    state = next(iter(herd.roster.groups.values()))
    member = state.members[0]
    collar = herd.roster.collars[member.dev_eui]
    delivery = Delivery(collar, Assignment(1, NO_FENCE), DeliverySettings().encoding)
    demand = GroupDemand(state, herd.roster, {member.dev_eui: delivery})
    window_at = collar.uplink_at + 8
    assert demand.find_transfer(member, window_at)
    delivery.retry_at = collar.uplink_at + 1
    assert demand.find_transfer(member, window_at) is None


@pytest.mark.parametrize("spreading_factor", range(7, 13))
def test_receipt_fits_the_slot_of_a_burst(spreading_factor):
    collar = Protocol3Collar("0" * 16, KEY)
    for payload in build_payloads(Assignment(100_000, TRIANGLE), dev_eui=collar.dev_eui):
        for _ in range(ANNOUNCEMENT_REPORT_COUNT):
            collar.build_report((100, 100), 90)  # The details that are pending since boot are sent first.
        collar.receive_downlink(payload, 0)
    airtime_s = compute_uplink_airtime_s(len(collar.build_report((100, 100), 90)), DataRate(spreading_factor))
    assert collar.flash.active.version
    assert 1000 * airtime_s < BURST_SLOT_DURATIONS_MS[spreading_factor]


def test_herd_whose_collars_are_heard_late_still_forms_few_groups():
    herd = Herd("fleet.collar_count=100", "radio.frame_loss_probability=0.6").advance(-1)
    assert len(herd.roster.members) > 90
    assert len(herd.roster.groups) == 2


@pytest.mark.parametrize(("collar_count", "is_compact"), [(40, False), (360, True)])
def test_groups_are_compact_only_where_reports_fill_the_channels(collar_count, is_compact):
    herd = Herd(
        f"fleet.collar_count={collar_count}",
        "radio.channel_count=3",
        "radio.min_spreading_factor=11",
        "collar.enforce_duty_cycle=false",
    ).advance(-1)
    assert {state.group.schedule.is_compact for state in herd.roster.groups.values()} == {is_compact}
    report = herd.deliver_edit()
    assert report.groups.assignment_count > 0.9 * report.assignment_count


@pytest.mark.parametrize(("collar_count", "is_large"), [(200, False), (300, True)])
def test_groups_exceed_64_members_only_on_a_crowded_gateway(collar_count, is_large):
    herd = Herd(f"fleet.collar_count={collar_count}", "fleet.gateway_count=1").advance(-6000)
    assert (max(len(state.members) for state in herd.roster.groups.values()) > 64) == is_large


def test_set_ups_use_the_whole_rate_of_a_gateway():
    herd = Herd("fleet.collar_count=250", "fleet.gateway_count=1").advance(-7200 + 3600)
    assert sum(firmware.membership is not None for firmware in herd.firmwares) > 240
