"""The causes of a herd's last confirmations: lost labels, frames and receipts, and full gateways."""

from collections import Counter
from itertools import combinations

import pytest
from msgspec import structs

from cuesta.protocol.v3.report import Format
from cuesta.protocol.v3.report_codec import decode_report
from cuesta.reconciler.groups.burst_layout import BurstLayout, SlotPlan
from cuesta.reconciler.groups.coverage import GroupLinks
from cuesta.reconciler.groups.sender import GroupSender
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import EPOCH
from cuesta.simulator.world.messages import Webhook
from tests.reconciler.test_full_gateways import get_radio
from tests.reconciler.test_group_faults import assign_fence
from tests.reconciler.test_group_gateways import assign_release
from tests.reconciler.test_groups import SETTLED_S, Herd, find_idle_burst_s, record_frames

SMALL_REPORTS = "radio.region=US915", "radio.min_spreading_factor=10"


def drop_uplinks(herd, is_dropped):
    """Make the backend miss each uplink for which `is_dropped(dev_eui, payload)` is true."""
    handle_event = herd.reconciler.handle_event

    def filter_event(event, now):
        is_missed = hasattr(event, "receptions") and is_dropped(event.dev_eui, event.payload)
        return None if is_missed else handle_event(event, now)

    herd.reconciler.handle_event = filter_event


def test_collar_whose_first_reports_are_lost_joins_without_a_request():
    herd = Herd()
    dev_eui, report_counts = herd.collars[0].record.dev_eui, Counter()

    def is_dropped(sender, _):
        report_counts[sender] += 1
        return sender == dev_eui and report_counts[sender] <= 10

    drop_uplinks(herd, is_dropped)
    while report_counts[dev_eui] <= 10:
        herd.advance(herd.run.cell.time_s + 1)
    assert herd.collars[0].capabilities.has_signed_groups
    assert herd.advance(herd.run.cell.time_s + 700).list_labels()[0]


def test_repeated_set_up_makes_a_collar_report_its_label_at_once():
    herd = Herd(*SMALL_REPORTS)
    firmware, lost_times = herd.firmwares[0], []

    def is_dropped(sender, payload):
        is_label = firmware.membership and decode_report(payload).format is Format.CONDITION
        if sender == firmware.dev_eui and is_label and len(lost_times) < 3:
            lost_times.append(herd.run.cell.time_s)
            return True
        return False

    drop_uplinks(herd, is_dropped)
    while len(lost_times) < 3:
        assert herd.advance(herd.run.cell.time_s + 10).run.cell.time_s < -1000
    assert herd.advance(lost_times[-1] + 700).list_labels()[0]


@pytest.mark.parametrize(
    ("loss", "burst_frame_count", "expected_count"), [(0, 1, 2), (0.25, 3, 4)], ids=["good", "lossy"]
)
def test_members_open_more_windows_on_lossy_links(loss, burst_frame_count, expected_count):
    overrides = f"radio.frame_loss_probability={loss}", f"radio.loss_burst_frames={burst_frame_count}"
    herd = Herd("fleet.collar_count=100", "warmup_s=14400", *overrides).advance(-1)
    counts = Counter(
        each.membership.group.schedule.window_count for each in herd.firmwares if each.membership
    )
    assert counts[expected_count] >= 95


@pytest.mark.parametrize(("rx1_delay_s", "expected_count"), [(1, 4), (5, 4), (6, 3), (12, 2)])
def test_further_windows_leave_time_for_a_burst(rx1_delay_s, expected_count):
    layout = BurstLayout(DeliverySettings(rx1_delay_s=rx1_delay_s))
    assert layout.build_schedule(SlotPlan(7), 30).window_count == expected_count
    assert layout.get_max_member_count(SlotPlan(7)) >= 30


def test_test_frames_use_only_the_windows_that_every_member_opens(monkeypatch):
    monkeypatch.setattr(GroupLinks, "useful_window_count", 2)
    herd = Herd()
    reserve_frame = GroupSender._reserve_frame
    monkeypatch.setattr(
        GroupSender,
        "_reserve_frame",
        lambda sender, *arguments: reserve_frame(sender, *arguments) if sender._window_index >= 2 else None,
    )
    assert all(herd.advance(-5500).list_labels())
    monkeypatch.setattr(GroupLinks, "useful_window_count", 4)
    frames = record_frames(herd)
    herd.advance(-4500)
    assert not frames


def test_member_of_a_compact_group_is_prompted_until_its_receipt_is_heard(monkeypatch):
    monkeypatch.setattr("cuesta.reconciler.groups.herd_channels._MIN_COMPACT_LOAD", 0)
    herd = Herd()
    burst_s = find_idle_burst_s(herd.advance(SETTLED_S), SETTLED_S + 100)
    assert all(each.membership.group.schedule.is_compact for each in herd.firmwares)
    herd.advance(burst_s - 50)
    assign_release(herd)
    # This includes the receipts of its own round and of the next idle one, and the first repetition.
    dev_eui = herd.collars[0].record.dev_eui
    drop_uplinks(herd, lambda sender, _: sender == dev_eui and herd.run.cell.time_s < burst_s + 350)
    assert herd.advance(burst_s + 420).collars[0].record.confirmed_version == 1


def test_frames_of_groups_with_equal_window_times_do_not_collide(two_groups, monkeypatch):
    monkeypatch.setattr(
        "cuesta.reconciler.groups.burst_layout.BurstLayout.place_burst",
        lambda _, schedule, *__: structs.replace(schedule, window_offset_ms=9000),
    )
    herd = Herd("fleet.gateway_count=2").advance(SETTLED_S)
    frames = record_frames(herd)
    assign_fence(herd)
    herd.advance(SETTLED_S + 900)
    assert len({frame.session.address for frame in frames}) == 2
    assert all(abs(first.transmit_at - other.transmit_at) > 0.1 for first, other in combinations(frames, 2))
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}


def test_late_webhook_does_not_show_an_offline_gateway_as_online():
    herd = Herd("fleet.gateway_count=2").advance(SETTLED_S)
    cell, gateways = herd.run.cell, herd.reconciler.groups._links.gateways
    outputs = []
    while not any(isinstance(output, Webhook) and output.event_type == "uplink" for output in outputs):
        outputs = cell.advance(0)
    delayed = next(output for output in outputs if isinstance(output, Webhook))
    for device in get_radio(herd)._devices.values():
        device.stop_transmitting()
    offline_s = cell.time_s + 30
    herd.advance(offline_s + 200)
    herd.run._handle_webhook(structs.replace(delayed, time_s=offline_s + 200))
    assert herd.roster.collars[delayed.dev_eui].uplink_at > EPOCH + offline_s
    assert max(gateway.online_at for gateway in gateways.values()) < EPOCH + offline_s


def test_attacked_members_disperse_and_get_unicast_at_the_rate_of_the_gateway():
    herd = Herd("fleet.collar_count=60", "collar.stolen_count=1", "edits.start_s=1500")
    herd.advance(1500)
    assert sum(each._group_receiver.is_dispersed for each in herd.firmwares) > 30
    unicast_s = Herd("fleet.collar_count=60", "collar.group_fraction=0").deliver_edit().latency_s.max
    assert herd.deliver_edit().latency_s.max < unicast_s


def test_set_ups_continue_during_a_rollout_on_a_crowded_gateway(monkeypatch):
    overrides = "fleet.collar_count=330", "fleet.herd_size=330", "warmup_s=1800"
    report = Herd(*overrides).deliver_edit()
    monkeypatch.setattr("cuesta.reconciler.groups.late_setups._MIN_BACKLOG_S", float("inf"))
    assert report.latency_s.p99 < 0.8 * Herd(*overrides).deliver_edit().latency_s.p99
