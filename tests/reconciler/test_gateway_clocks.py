"""Group delivery through gateways without exact GPS time."""

import pytest

from cuesta.lorawan.concentrator_counter import compute_elapsed_s, shift_context
from cuesta.reconciler.airtime.gateway_clock import MIN_TOLERANCE_MS
from tests.reconciler.test_groups import COLLAR_COUNT, SETTLED_S, Herd, record_frames

NO_GPS = "network_server.gateway_gps_fraction=0"
CHIRPSTACK = "network_server.dialect=chirpstack"


def get_tolerance_ms(herd):
    (state,) = herd.roster.groups.values()
    return state.group.tolerance_ms


def assert_group_delivery(herd):
    report = herd.deliver_edit()
    assert report.groups.assignment_count == COLLAR_COUNT
    assert report.latency_s.p50 < 420
    assert report.downlinks_per_confirmation < 0.5


@pytest.mark.parametrize(
    "overrides",
    [
        (),
        ("network_server.backhaul_delay_s=0.3", "network_server.backhaul_jitter_s=0.1"),
        ("network_server.basics_station=true",),
        ("network_server.clock_steps=[{at_s=0, step_s=0.4}]",),
        (CHIRPSTACK,),
        (CHIRPSTACK, "network_server.webhook_format=protobuf", "network_server.backhaul_delay_s=0.3"),
    ],
)
def test_gateway_without_gps_serves_a_group(overrides):
    assert_group_delivery(Herd(NO_GPS, *overrides))


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_offset_of_a_derived_gps_time_is_compensated(dialect):
    herd = Herd(
        NO_GPS,
        "network_server.derived_gps_time_fraction=1",
        "network_server.backhaul_jitter_s=0.3",
        f"network_server.dialect={dialect}",
    )
    (gateway,) = herd.run.cell._radio.gateways.values()
    assert abs(gateway.layout.gps_time_error_s) > 0.05
    assert_group_delivery(herd)
    assert get_tolerance_ms(herd) == MIN_TOLERANCE_MS


def test_only_a_jittery_estimate_widens_the_window():
    def measure_tolerance_ms(*overrides):
        return get_tolerance_ms(Herd(*overrides).advance(SETTLED_S))

    assert measure_tolerance_ms() == measure_tolerance_ms(NO_GPS, CHIRPSTACK) == MIN_TOLERANCE_MS
    assert measure_tolerance_ms(NO_GPS, "network_server.backhaul_jitter_s=0.005") == MIN_TOLERANCE_MS
    assert 60 < measure_tolerance_ms(NO_GPS) < 120


@pytest.mark.parametrize(
    ("overrides", "expected_range"),
    [
        ((NO_GPS,), range(10, 30)),
        ((NO_GPS, "network_server.basics_station=true"), [0]),
        ((NO_GPS, CHIRPSTACK), [0]),
        ((), [0]),
    ],
)
def test_only_a_server_that_needs_round_trips_gets_keep_alive_downlinks(overrides, expected_range):
    herd = Herd(*overrides).advance(-1)
    (gateway,) = herd.run.cell._radio.gateways.values()
    assert sum(frame.start_s > -3600 for frame in gateway.result.frames) in expected_range


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_groups_resume_after_a_gateway_restart(dialect):
    herd = Herd(NO_GPS, f"network_server.dialect={dialect}").advance(-1000)
    (gateway_id,) = herd.run.cell._radio.gateways
    herd.run.cell.set_gateway_online(gateway_id, False)
    herd.run.cell.set_gateway_online(gateway_id, True)
    assert_group_delivery(herd)


def test_new_owner_uses_the_round_trips_of_its_predecessor():
    herd = Herd(NO_GPS).advance(-310)
    herd.change_owner()
    frames = record_frames(herd)
    assert herd.deliver_edit().latency_s.p50 < 420
    assert frames


@pytest.mark.parametrize("context", [bytes.fromhex("fffffff0"), bytes(8) + bytes.fromhex("0042000afffffff0")])
def test_context_is_shifted_across_the_wrap_of_its_counter(context):
    shifted = shift_context(context, 2.5)
    assert (len(shifted), shifted[:10][4:]) == (len(context), context[:10][4:])
    assert (compute_elapsed_s(context, shifted), compute_elapsed_s(shifted, context)) == (2.5, -2.5)
