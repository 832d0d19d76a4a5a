from itertools import pairwise

import pytest
from msgspec.structs import replace

from cuesta.checker.index import index_events
from cuesta.checker.radio_use import check_radio_use
from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.tags import derive_collar_key
from tests.support.histories import HistoryBuilder
from tests.support.simulated_group import MEMBER_COUNT, SCHEDULE, TRIANGLE, SimulatedGroup
from tests.support.world import EPOCH, FLEET_KEY, create_driver


def test_warmup_precedes_time_0_and_a_share_of_the_newer_collars_has_protocol_3():
    driver = create_driver(
        "warmup_s=900",
        "fleet.collar_count=200",
        "collar.group_fraction=0.5",
        "collar.protocol_1_fraction=0.5",
    )
    driver.advance_by(900)
    uplinks = driver.select_events(Uplink)
    assert driver.cell.time_s == 0
    assert uplinks[0].received_at == pytest.approx(EPOCH - 900, abs=10)
    assert 35 < len({uplink.dev_eui for uplink in uplinks if uplink.port == 11}) < 65


def test_members_report_in_one_burst_without_sharing_a_slot_and_a_channel():
    group = SimulatedGroup()
    group.driver.events.clear()
    group.advance_to_windows()
    uplinks = sorted(group.driver.select_events(Uplink), key=lambda uplink: uplink.dev_eui)
    offsets_s = [uplink.received_at - uplinks[0].received_at for uplink in uplinks]
    assert offsets_s == pytest.approx([index // 2 * 0.16 for index in range(MEMBER_COUNT)], abs=0.016)
    assert all(first.frequency_hz != second.frequency_hz for first, second in pairwise(uplinks))


@pytest.mark.parametrize("region", ["EU868", "US915"])
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_one_frame_reaches_all_members_and_counts_as_one_downlink(dialect, region):
    group = SimulatedGroup(f"network_server.dialect={dialect}", f"radio.region={region}")
    assert group.cell.send_multicast_frame(group.build_frame(group.advance_to_windows()[0]))
    assert group.list_enforced_versions() == [1] * MEMBER_COUNT
    result = group.cell.get_result()
    assert result.traffic.measured_downlink_count == result.radio_use.group_frame_count == 1
    assert [frame.is_from_backend for frame in result.gateways[0].frames if frame.start_s > 0] == [True]


@pytest.mark.parametrize(
    ("delay_s", "counter_offset"), [(0.04, 0), (-0.025, 0), (0, 1), (0, -4), (0, 65_536)]
)
def test_frame_outside_the_window_or_its_counters_is_missed(delay_s, counter_offset):
    group = SimulatedGroup()
    frame = group.build_frame(group.advance_to_windows()[0])
    frame = replace(
        frame, transmit_at=frame.transmit_at + delay_s, frame_counter=frame.frame_counter + counter_offset
    )
    assert group.cell.send_multicast_frame(frame)
    assert group.list_enforced_versions() == []


@pytest.mark.parametrize("override", ["collar.clock_error_s=0.05", "collar.clock_sync_interval_s=7200"])
def test_poor_clocks_miss_the_frame(override):
    group = SimulatedGroup(override)
    group.cell.send_multicast_frame(group.build_frame(group.advance_to_windows()[0]))
    assert 0 < len(group.list_enforced_versions()) < MEMBER_COUNT


def test_member_takes_one_fragment_per_uplink():
    group = SimulatedGroup()
    dev_eui = group.dev_euis[0]
    plan = plan_transfer(Assignment(1, TRIANGLE))
    group.enqueue_unicast(dev_eui, plan.build_payload(derive_collar_key(FLEET_KEY, dev_eui), dev_eui, 0))
    first_window, second_window = group.advance_to_windows()
    group.cell.send_multicast_frame(group.build_frame(first_window, version=2, member_bitmap=0b1111))
    group.cell.send_multicast_frame(group.build_frame(second_window, version=3))
    assert group.list_enforced_versions() == [1, 2, 2, 2, 3, 3]


def test_members_keep_the_checkers_rules_through_reboots():
    group = SimulatedGroup("collar.reboots_per_day=20", "collar.clock_sync_interval_s=600")
    for version in range(1, 4):
        group.cell.send_multicast_frame(group.build_frame(group.advance_to_windows()[0], version))
        group.driver.advance_by(4000)
    [ranch] = index_events(HistoryBuilder().finish())
    ranch.radio_logs = [logger.build_event(0, "ranch") for logger in group.cell.list_radio_loggers()]
    assert sum(len(log.fragments) for log in ranch.radio_logs) > 3 * MEMBER_COUNT
    assert list(check_radio_use(ranch)) == []


@pytest.mark.parametrize(("window_offset_ms", "listener_count"), [(16_300, 2), (6_300, 4)])
def test_member_listens_only_between_its_rx2_and_16_s_after_its_uplink(window_offset_ms, listener_count):
    group = SimulatedGroup(schedule=replace(SCHEDULE, window_offset_ms=window_offset_ms))
    group.cell.send_multicast_frame(group.build_frame(group.advance_to_windows()[0]))
    assert len(group.list_enforced_versions()) == listener_count


def test_group_frames_count_against_the_gateways_limit():
    group = SimulatedGroup("radio.max_downlinks_per_minute=1", "collar.idle_interval_s=60")
    first_window, second_window = group.advance_to_windows()
    group.cell.send_multicast_frame(group.build_frame(first_window, member_bitmap=1))
    group.cell.send_multicast_frame(group.build_frame(second_window))
    assert group.list_enforced_versions() == [1]


def test_equally_strong_gateways_collide_in_one_window():
    group = SimulatedGroup(
        "fleet.gateway_count=2",
        "radio.path_loss_exponent=0",
        "radio.shadowing_sigma_db=0",
        "radio.fading_sigma_db=0",
    )
    frame = group.build_frame(group.advance_to_windows()[0])
    group.cell.send_multicast_frame(replace(frame, gateway_ids=tuple(group.gateway_ids)))
    assert group.list_enforced_versions() == []
    assert group.cell.get_result().radio_use.group_frame_count == 2


def test_empty_windows_are_charged():
    group = SimulatedGroup()
    initial_receive_s = group.cell.get_result().radio_use.receive_s
    group.driver.advance_by(3000)
    use = group.cell.get_result().radio_use
    assert use.collar_s == MEMBER_COUNT * 4500
    # RX1 at SF7, RX2 at SF9 and two group windows follow each of a member's 10 uplinks.
    assert use.receive_s - initial_receive_s == pytest.approx(
        10 * MEMBER_COUNT * (0.0241 + 0.0364 + 2 * 0.0564), rel=0.001
    )
