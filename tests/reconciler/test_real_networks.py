"""The reconciler against simulated cells whose network servers behave in the less convenient ways."""

from itertools import pairwise

import pytest

from benchmarks.in_process import run_cell
from cuesta.checker.events import GatewayLog
from cuesta.checker.promises import find_violations
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.support.histories import HistoryBuilder
from tests.support.world import load_small_scenario

CHIRPSTACK = "network_server.dialect=chirpstack"
NO_LIMIT = "radio.max_downlinks_per_minute=0"
UNENFORCED = CHIRPSTACK, NO_LIMIT, "network_server.enforce_duty_cycle=false"
THREE_RANCHES = "fleet.ranch_count=3", "fleet.gateway_count=3", "fleet.ranches_per_cell=3"
SF12 = "radio.min_spreading_factor=12"
MAC_COMMANDS = "network_server.mac_command_probability=0.05"


def run_rollout(collar_count, *overrides):
    """Return the report and the gateways of a rollout, which must converge within the duty cycle."""
    scenario = load_small_scenario(
        f"fleet.collar_count={collar_count}", "edits.herd_fraction=1", "max_duration_s=18000", *overrides
    )
    cell = run_cell(scenario, build_layout(scenario)[0], plan_edits(scenario), {})
    history = HistoryBuilder()
    for gateway in cell.gateways:
        history.add(GatewayLog, gateway.gateway_id, gateway.frames)
    assert find_violations(history.finish()) == []
    report = build_report(scenario, [cell], wall_time_s=0, settings={})
    assert report.unconfirmed_count == 0
    return report, cell.gateways


@pytest.mark.parametrize(
    ("collar_count", "overrides"),
    [
        (45, [SF12]),
        (45, [SF12, "network_server.queue_api_delay_s=2", "max_duration_s=36000"]),
        (45, [SF12, "network_server.tx_ack_loss_probability=0.2"]),
        (45, [SF12, "network_server.other_downlink_probability=0.003"]),
        (45, [SF12, "network_server.deduplicate=false"]),
        (45, [SF12, "collar.rejoins_per_day=4"]),
        (60, [SF12, MAC_COMMANDS]),
        (45, [SF12, MAC_COMMANDS, "network_server.mac_command_bytes=15"]),
        (45, [SF12, MAC_COMMANDS, "network_server.initial_frame_counter=65530"]),
        (30, [SF12, 'network_server.gateway_roles=["own", "private", "own"]']),
        (45, [SF12, 'network_server.gateway_roles=["own", "two_antennas"]']),
        (170, ["radio.min_spreading_factor=10", "collar.data_rate_drop_probability=0.1"]),
        (230, ["radio.min_spreading_factor=10", "network_server.mac_command_probability=0.01"]),
    ],
)
def test_ranches_keep_the_duty_cycle_of_shared_gateways(collar_count, overrides):
    report, _ = run_rollout(collar_count, *UNENFORCED, *THREE_RANCHES, *overrides)
    assert report.latency_s.max > 3600  # The allowance was exhausted.


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(("spreading_factor", "collar_count"), [(11, 50), (12, 30)])
def test_frequent_mac_commands_are_charged_from_the_first_uplink(spreading_factor, collar_count, seed):
    overrides = (
        f"radio.min_spreading_factor={spreading_factor}",
        "network_server.mac_command_probability=0.05",
    )
    report, _ = run_rollout(collar_count, *UNENFORCED, *overrides, f"seed={seed}")
    assert report.latency_s.max > 3600


def test_backlogged_gateway_uses_most_of_its_allowance():
    _, [gateway] = run_rollout(40, *UNENFORCED, SF12)
    rx1_frames = [frame for frame in gateway.frames if frame.frequency_hz < 869e6 and frame.start_s < 7200]
    assert len(rx1_frames) * gateway.airtime_s / len(gateway.frames) > 0.85 * 2 * 72


def test_outage_of_the_queue_api_costs_no_airtime():
    report, _ = run_rollout(10, *UNENFORCED, SF12, "network_server.queue_api_outage_s=[0, 1200]")
    assert report.latency_s.max < 2400


def test_server_that_uses_only_rx2_gets_the_allowance_of_rx2():
    report, [gateway] = run_rollout(60, *UNENFORCED, SF12, "network_server.rx_window=2")
    assert {frame.frequency_hz for frame in gateway.frames} == {869_525_000}
    assert report.latency_s.max < 1800


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_basics_station_keeps_its_own_off_time_on_867_mhz(dialect):
    overrides = NO_LIMIT, f"network_server.dialect={dialect}", "network_server.basics_station=true"
    report, [gateway] = run_rollout(60, *overrides)
    starts_s = [frame.start_s for frame in gateway.frames if frame.frequency_hz < 868e6]
    assert min(later - earlier for earlier, later in pairwise(starts_s)) > 90
    assert report.latency_s.p50 < 900


@pytest.mark.parametrize("limit", [0, 3, 6])
def test_default_settings_are_as_fast_as_a_configured_limit(limit):
    overrides = "fleet.gateway_count=2", f"radio.max_downlinks_per_minute={limit}"
    configured, _ = run_rollout(100, *overrides)
    learned, _ = run_rollout(100, *overrides, "backend.configure_downlink_limit=false")
    assert learned.latency_s.p50 < 1.1 * configured.latency_s.p50


@pytest.mark.parametrize("role", ["packet_broker", "relay"])
def test_forwarded_gateways_each_have_their_own_capacity(role):
    own, _ = run_rollout(150, "fleet.gateway_count=3")
    forwarded, _ = run_rollout(150, "fleet.gateway_count=3", f'network_server.gateway_roles=["{role}"]')
    assert forwarded.latency_s.p50 < 1.1 * own.latency_s.p50


def test_receive_only_gateway_sends_nothing_and_a_forwarded_one_is_tried_last():
    roles = 'network_server.gateway_roles=["receive_only", "packet_broker", "prefer_other", "own"]'
    _, gateways = run_rollout(20, "fleet.gateway_count=4", roles)
    counts = [len(gateway.frames) for gateway in gateways]
    assert 0 == counts[0] <= counts[1] < counts[2] < counts[3]


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_fragments_shrink_to_fit_beside_lasting_mac_commands(dialect):
    report, _ = run_rollout(
        3,
        SF12,
        "radio.rx2_spreading_factor=12",
        f"network_server.dialect={dialect}",
        "network_server.mac_command_probability=0.5",
        "network_server.rejected_mac_command_fraction=1",
        "edits.area_ha=[190, 200]",
    )
    assert report.latency_s.p50 < 1800
