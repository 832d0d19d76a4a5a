"""Rollouts converge behind both dialects, in every region, and with scheduled moves."""

import pytest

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
