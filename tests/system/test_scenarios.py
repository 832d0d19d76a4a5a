"""Rollouts converge behind both dialects, in every region, and with scheduled moves."""

from statistics import fmean

import pytest

from cuesta.checker.events import GatewayLog
from cuesta.checker.history import read_history
from cuesta.lorawan.regions import EU868
from cuesta.simulator.run.output import HISTORY_FILENAME
from tests.support.simulation import assert_success, run_scenario

CHIRPSTACK = ["network_server.dialect=chirpstack", "network_server.retry_delays_s=[]"]


@pytest.mark.parametrize(
    "overrides",
    [
        pytest.param(["radio.region=US915"], id="tts-US915"),
        pytest.param([*CHIRPSTACK, "network_server.enforce_duty_cycle=false"], id="chirpstack-EU868"),
        pytest.param(
            [*CHIRPSTACK, "radio.region=AU915", "network_server.webhook_format=protobuf"],
            id="chirpstack-AU915",
        ),
    ],
)
async def test_rollout_survives_the_behaviours_of_real_servers(tmp_path, overrides):
    report = await run_scenario("server_behaviours", tmp_path, overrides, replays_webhooks=True)
    assert_success(report)
    assert report.max_downlink_payload_bytes <= 51
    assert report.duty_cycle_violation_count == 0


async def test_scheduled_moves_activate_on_time(tmp_path):
    report = await run_scenario("scheduled_moves", tmp_path, replays_webhooks=True)
    assert_success(report)
    assert report.scheduled_moves.assignment_count > 0


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_rollout_survives_restamped_duplicates_and_wrong_clocks(tmp_path, dialect):
    overrides = [f"network_server.dialect={dialect}"]
    assert_success(await run_scenario("wrong_clocks", tmp_path, overrides, replays_webhooks=True))


async def test_shared_gateways_keep_their_duty_cycle_through_takeovers(tmp_path):
    report = await run_scenario("shared_duty_cycle", tmp_path)
    assert_success(report)
    assert report.latency_s.max > 3600  # The allowance was exhausted.
    assert report.duty_cycle_violation_count == 0


async def test_downlinks_to_unregistered_devices_count_against_the_duty_cycle(tmp_path):
    overrides = [
        "faults=[]",
        "backend.node_count=1",
        "fleet.collar_count=16",
        "fleet.unregistered_devices_per_ranch=40",
        *(f"fleet.{key}=1" for key in ("ranch_count", "gateway_count", "ranches_per_cell")),
        "network_server.mac_command_probability=0.005",
        "network_server.other_downlink_probability=0.02",
        "edits.start_s=3000",
    ]
    report = await run_scenario("shared_duty_cycle", tmp_path, overrides)
    assert_success(report)
    assert report.latency_s.max > 1200  # The allowance was exhausted.


async def test_delayed_enqueues_reach_rx2_on_an_accelerated_clock(tmp_path):
    overrides = ["backend.node_count=1", "radio.link_margin_db=0", "radio.path_loss_1km_db=140"]
    assert_success(await run_scenario("small", tmp_path, [*overrides, "radio.max_downlinks_per_minute=0"]))
    logs = [event for event in read_history(tmp_path / HISTORY_FILENAME) if isinstance(event, GatewayLog)]
    assert fmean(frame.frequency_hz == EU868.rx2_frequency_hz for log in logs for frame in log.frames) > 0.2


async def test_statistics_free_the_airtime_that_is_assumed_for_the_devices_of_another_tenant(tmp_path):
    overrides = [
        "faults=[]",
        "backend.node_count=1",
        "fleet.collar_count=3",
        "fleet.unregistered_devices_per_ranch=10",
        *(f"fleet.{key}=1" for key in ("ranch_count", "gateway_count", "ranches_per_cell")),
        "network_server.has_other_tenant=true",
        "max_duration_s=172800",  # A node reads statistics in real time, however fast the simulation runs.
        "edits.start_s=3000",
    ]
    assert_success(await run_scenario("shared_duty_cycle", tmp_path, overrides))


@pytest.mark.parametrize(
    "server_overrides",
    [[], [*CHIRPSTACK, "network_server.enforce_duty_cycle=false", "network_server.rx_window=2"]],
    ids=["tts", "chirpstack"],
)
async def test_groups_continue_a_rollout_while_their_ranch_changes_network(tmp_path, server_overrides):
    report = await run_scenario("network_move", tmp_path, server_overrides)
    assert_success(report)
    assert report.groups.assignment_count > 0.6 * report.assignment_count
    assert report.latency_s.p99 < 1200  # It exceeds 3,400 s if the move ends the groups.


async def test_one_dawn_has_both_dialects_and_three_regions_while_servers_fail(tmp_path):
    overrides = [
        "fleet.ranch_count=4",
        "fleet.collar_count=160",
        "fleet.gateway_count=8",
        "edits.herd_fraction=1",
    ]
    overrides += ["edits.spread_s=300", "faults.at_s=200", "faults.duration_s=10", "backend.node_count=2"]
    report = await run_scenario("networks", tmp_path, overrides, replays_webhooks=True)
    assert_success(report)
    assert {(each.dialect, each.region) for each in report.networks if each.assignment_count} == {
        ("tts", "EU868"),
        ("tts", "AS923-1-DWELL"),
        ("chirpstack", "US915"),
        ("chirpstack", "EU868"),
    }
    assert all(fault.delivery_gap_s < 10 for fault in report.faults)  # The probes use the default network.
