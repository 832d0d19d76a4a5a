from collections import defaultdict
from itertools import pairwise
from math import inf

import pytest

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.events import Join, Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import Assignment
from cuesta.protocol.report import Containment, decode_report
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag, derive_collar_key
from cuesta.simulator.world.messages import CollarFault, FenceEnforced, Webhook
from tests.support.world import EPOCH, FLEET_KEY, create_driver

ONE_COLLAR = "fleet.collar_count=1"


def list_uplink_intervals(driver):
    return [
        later.received_at - earlier.received_at for earlier, later in pairwise(driver.select_events(Uplink))
    ]


@pytest.mark.parametrize("region", ["EU868", "US915", "AU915", "AS923-1", "AS923-1-DWELL"])
@pytest.mark.parametrize(
    ("dialect", "webhook_format"), [("tts", "json"), ("chirpstack", "json"), ("chirpstack", "protobuf")]
)
def test_every_collar_enforces_and_confirms_the_planned_fence(region, dialect, webhook_format):
    driver = create_driver(
        f"radio.region={region}",
        "radio.min_spreading_factor=10",
        "radio.frame_loss_probability=0.15",
        f"network_server.dialect={dialect}",
        f"network_server.webhook_format={webhook_format}",
        f"network_server.rx_window={2 * (dialect == 'chirpstack' and region == 'AS923-1-DWELL')}",
        "collar.reboots_per_day=50",
    )
    (result,) = driver.run_rollout().edits
    assert driver.cell.is_converged()
    assert [output.fence.rings for output in driver.select_outputs(FenceEnforced)] == [
        (result.edit.ring,)
    ] * 10
    assert all(
        assignment.enforced_at_s < assignment.confirmed_at_s < inf for assignment in result.assignments
    )
    assert max(len(uplink.payload) for uplink in driver.select_events(Uplink)) <= (
        51 if region in ("EU868", "AS923-1") else 11
    )


def test_equal_seeds_give_equal_outputs():
    drivers = [create_driver("radio.frame_loss_probability=0.2", f"seed={seed}") for seed in (1, 1, 2)]
    results = [(driver.run_rollout(), driver.outputs) for driver in drivers]
    assert results[0] == results[1] != results[2]


def test_outputs_do_not_depend_on_the_step_size():
    coarse, fine = create_driver(), create_driver()
    coarse.advance_by(1000)
    for _ in range(4000):
        fine.advance_by(0.25)
    assert coarse.outputs == fine.outputs != []


def test_collar_polls_during_a_transfer_and_once_more_to_acknowledge():
    driver = create_driver(ONE_COLLAR)
    result = driver.run_rollout()
    driver.advance_by(700)
    assert list_uplink_intervals(driver) == pytest.approx([30, 30, 300, 300], rel=0.101)
    assert (result.traffic.measured_uplink_count, result.traffic.measured_downlink_count) == (3, 2)
    assert result.edits[0].assignments[0].fragment_count == 2


def test_fragment_count_is_that_of_the_shortest_body():
    driver = create_driver(ONE_COLLAR)
    (assignment,) = driver.run_rollout().edits[0].assignments
    for fragment_count in (5, 0):  # A raw body, and a due notice
        driver.cell.rollout.record_fragment(assignment.dev_eui, 1, fragment_count, is_multicast=False)
    assert driver.cell.get_result().edits[0].assignments[0].fragment_count == 2


@pytest.mark.parametrize(
    ("path_loss_db", "spreading_factor"), [(132, 7), (133, 8), (141, 10), (144, 12), (150, 12)]
)
def test_spreading_factor_is_the_lowest_with_the_rx1_margin(path_loss_db, spreading_factor):
    driver = create_driver(
        f"radio={{path_loss_1km_db={path_loss_db}, path_loss_exponent=0, shadowing_sigma_db=0}}"
    )
    driver.advance_by(300)
    assert {uplink.spreading_factor for uplink in driver.select_events(Uplink)} == {spreading_factor}


@pytest.mark.parametrize(
    ("override", "min_airtime_s", "max_airtime_s"),
    [
        ("radio.duty_cycle_model=sliding_hour", 66, 72),
        ("radio.duty_cycle_model=off_time", 66, 72),
        ("collar.enforce_duty_cycle=false", 170, 210),
    ],
)
def test_collar_duty_cycle_limits_the_airtime_of_an_hour(override, min_airtime_s, max_airtime_s):
    driver = create_driver(ONE_COLLAR, "radio.min_spreading_factor=12", "collar.idle_interval_s=30", override)
    driver.advance_by(3600)
    airtime_s = sum(compute_uplink_airtime_s(len(uplink.payload), DataRate(12)) for uplink in driver.events)
    assert min_airtime_s < airtime_s <= max_airtime_s


def test_scheduled_fence_activates_on_time_without_a_network():
    driver = create_driver("edits.activate_at_s=5000", "max_duration_s=4000")
    driver.run_rollout()
    assert driver.select_outputs(FenceEnforced) == []
    driver.cell.set_network_server_online(False)
    driver.advance_by(1500)
    assert [output.time_s for output in driver.select_outputs(FenceEnforced)] == [5000] * 10
    assert not driver.cell.is_converged()
    driver.cell.set_network_server_online(True)
    driver.advance_by(700)
    assert driver.cell.is_converged()


def test_animals_walk_into_their_fence_and_keep_moving_inside_it():
    driver = create_driver("edits.area_ha=[2, 2]")
    driver.run_rollout()
    driver.advance_by(4 * 3600)
    reports = defaultdict(list)
    for uplink in driver.select_events(Uplink):
        reports[uplink.received_at - EPOCH > 2 * 3600].append(decode_report(uplink.payload))
    early, late = reports[False], reports[True]
    assert any(report.active.containment is Containment.NOT_ENTERED for report in early)
    assert sum(report.active.containment is Containment.CONTAINED for report in late) > 0.95 * len(late)
    assert len({report.telemetry.position or report.telemetry.offset for report in late}) > len(late) / 2


def test_silent_and_deaf_collars_do_not_prevent_convergence():
    driver = create_driver("collar.silent_fraction=0.2", "collar.deaf_fraction=0.2")
    result = driver.run_rollout()
    assert driver.cell.is_converged()
    assert len(result.edits[0].reachable_assignments) == 6
    assert result.traffic.unreachable_downlink_count > 0
    driver.advance_by(5000)
    last_uplink_times_s = {
        uplink.dev_eui: uplink.received_at - EPOCH for uplink in driver.select_events(Uplink)
    }
    enforcing = {output.dev_eui for output in driver.select_outputs(FenceEnforced)}
    for collar in driver.layout.ranches[0].list_devices():
        assert (last_uplink_times_s.get(collar.dev_eui, 0) > 3601) == (collar.silent_from_s == inf)
        assert not (collar.is_deaf and collar.dev_eui in enforcing)


@pytest.mark.parametrize(
    ("override", "kind", "expected_version"),
    [
        ("reboots_per_day=24", "reboot", 1),
        ("rejoins_per_day=24", "rejoin", 1),
        ("storage_loss_fraction=1", "storage_loss", 0),
    ],
)
def test_collar_fault_resets_the_frame_counter(override, kind, expected_version):
    driver = create_driver(ONE_COLLAR, f"collar.{override}", "collar.idle_interval_s=30")
    confirmed_at_s = driver.run_rollout().edits[0].assignments[0].confirmed_at_s
    driver.advance_by(20_000)
    fault = next(fault for fault in driver.select_outputs(CollarFault) if fault.time_s > confirmed_at_s)
    uplink = next(
        uplink for uplink in driver.select_events(Uplink) if uplink.received_at > EPOCH + fault.time_s
    )
    assert (fault.kind, uplink.frame_counter) == (kind, 0)
    assert decode_report(uplink.payload).active.receipt.version == expected_version
    assert driver.select_events(Join)
    assert driver.cell.is_converged() == (expected_version == 1)


def test_reboot_discards_a_partial_transfer():
    driver = create_driver("collar.reboots_per_day=1440", "radio.max_downlinks_per_minute=0")
    driver.run_rollout()
    reports = [
        (uplink.frame_counter, decode_report(uplink.payload)) for uplink in driver.select_events(Uplink)
    ]
    assert sum(frame_counter == 0 for frame_counter, _ in reports) > 12
    assert all(frame_counter > 0 for frame_counter, report in reports if report.progress.bitmap)


def test_replacement_collar_starts_empty_and_must_confirm():
    driver = create_driver("collar.replaced_fraction=0.1")
    (replacement,) = driver.layout.ranches[0].replacements
    driver.run_rollout()
    enforcement_times_s = {output.dev_eui: output.time_s for output in driver.select_outputs(FenceEnforced)}
    assert driver.cell.is_converged()
    assert enforcement_times_s[replacement.collar.dev_eui] > replacement.at_s


def test_only_genuine_acknowledgements_are_marked_on_webhooks():
    driver = create_driver("collar.forged_report_probability=0.3", "collar.malformed_report_probability=0.3")
    driver.run_rollout()
    assignment = Assignment(1, driver.select_outputs(FenceEnforced)[0].fence)
    kinds = set()
    for webhook, event in zip(driver.select_outputs(Webhook), driver.events, strict=True):
        if isinstance(event, Uplink):
            kind = classify_report(event, assignment)
            kinds.add(kind)
            assert bool(webhook.report and webhook.report.confirmed_version) == (kind == "genuine")
    assert kinds == {"malformed", "no receipt", "forged", "genuine"}


def classify_report(uplink, assignment):
    try:
        receipt = decode_report(uplink.payload).active.receipt
    except DecodeError:
        return "malformed"
    key = derive_collar_key(FLEET_KEY, uplink.dev_eui)
    if receipt.tag == compute_receipt_tag(ReceiptKind.CONFIRMED, key, uplink.dev_eui, assignment):
        return "genuine"
    return "forged" if receipt.version else "no receipt"


def test_stopped_collars_leave_only_the_delayed_webhooks():
    driver = create_driver(
        "network_server.reorder_probability=1", "edits.activate_at_s=40000", "max_duration_s=9000"
    )
    driver.run_rollout()
    driver.cell.stop_collars()
    webhook_count = len(driver.events)
    driver.advance_by(610)
    assert len(driver.events) > webhook_count
    assert driver.cell.get_next_event_time() == inf


def test_offline_gateway_hears_nothing_until_it_returns():
    driver = create_driver()
    driver.cell.set_gateway_online("ranch-001-gateway-1", False)
    driver.advance_by(600)
    assert driver.events == []
    assert {cause for _, cause in driver.cell.get_result().traffic.uplink_outcomes} == {"gateway_offline"}
    driver.cell.set_gateway_online("ranch-001-gateway-1", True)
    driver.run_rollout()
    assert driver.cell.is_converged()


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_adr_bit_makes_lossy_collars_repeat_uplinks_without_further_webhooks(dialect):
    heard_ratios = []
    for adr_bit in ("false", "true"):
        driver = create_driver(
            ONE_COLLAR,
            f"network_server.dialect={dialect}",
            f"collar.adr_bit={adr_bit}",
            "radio.frame_loss_probability=0.5",
        )
        driver.advance_by(86_400)
        counters = [uplink.frame_counter for uplink in driver.select_events(Uplink)]
        assert len(counters) == len(set(counters))
        heard_ratios.append(len(counters) / max(counters))
    assert heard_ratios == pytest.approx([0.5, 1 - 0.5**3], abs=0.1)
