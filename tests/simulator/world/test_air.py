"""Tests of the air model, including its validation against LoRaSim 0.2.1."""

from itertools import groupby
from math import inf, log10
from random import Random
from statistics import mean, stdev

import pytest

from cuesta.lorawan.airtime import DataRate, compute_airtime_s
from cuesta.simulator.scenario import NetworkServerSettings, RadioSettings
from cuesta.simulator.world.air import Air, DownlinkSignal, UplinkSignal
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.interference import CollisionModel
from cuesta.simulator.world.layout import GatewayLayout, draw_disc_position
from cuesta.simulator.world.propagation import BurstLoss, Links

STEADY_RADIO = RadioSettings(fading_sigma_db=0, frame_loss_probability=0)
CAPTURE = CollisionModel()
NO_CAPTURE = CollisionModel(capture_threshold_db=inf, expendable_preamble_symbols=0)


def create_gateways(count):
    return [
        Gateway(
            index, GatewayLayout(f"gateway-{index}", "", "", (0, 0)), STEADY_RADIO, NetworkServerSettings()
        )
        for index in range(count)
    ]


def create_links(*powers_dbm):
    """Return links on which a transmitter of 0 dBm is received with `powers_dbm`."""
    shadowing_db = [-power_dbm - STEADY_RADIO.path_loss_1km_db for power_dbm in powers_dbm]
    return Links(STEADY_RADIO, (1000, 0), [(0, 0)] * len(powers_dbm), shadowing_db, Random(0))


def create_uplink(*powers_dbm, start_s=0.0, spreading_factor=12, frequency_hz=1):
    return UplinkSignal(
        start_s, start_s + 1, frequency_hz, DataRate(spreading_factor), create_links(*powers_dbm), 0.0
    )


def transmit_uplinks(signals, model=CAPTURE):
    """Return the loss cause of each signal."""
    air = Air(create_gateways(len(signals[0].links.mean_losses_db)), model)
    events = [(signal.start_s, air.start_uplink, signal) for signal in signals]
    events += [(signal.end_s, air.finish_uplink, signal) for signal in signals]
    for _, handle_event, signal in sorted(events, key=lambda event: event[0]):
        handle_event(signal)
    return [signal.get_loss_cause() for signal in signals]


def measure_lorasim_delivery_ratio(node_count, mean_interval_s, coding_rate_denominator, model, seed):
    radio = RadioSettings(
        path_loss_1km_db=127.41 + 20.8 * log10(1000 / 40),
        path_loss_exponent=2.08,
        fading_sigma_db=0,
        frame_loss_probability=0,
    )
    airtime_s = compute_airtime_s(20, DataRate(12), coding_rate_denominator=coding_rate_denominator)
    stream = Random(seed)
    signals = []
    for _ in range(node_count):
        links = Links(radio, draw_disc_position((0, 0), 98.95, stream), [(0, 0)], [0.0], stream)
        time_s = 0.0
        while (time_s := time_s + stream.expovariate(1 / mean_interval_s)) < 86_400:
            signals.append(UplinkSignal(time_s, time_s + airtime_s, 1, DataRate(12), links, 14.0))
            time_s += airtime_s
    return transmit_uplinks(signals, model).count(None) / len(signals)


LORASIM_RUNS = {
    "A": ((200, 1000, 8, NO_CAPTURE), 0.505),
    "B": ((200, 1000, 8, CAPTURE), 0.585),
    "C": ((64, 1000, 5, CAPTURE), 0.878),
    "D": ((120, 1000, 5, CAPTURE), 0.777),
    "E": ((143, 300, 5, CAPTURE), 0.393),
}


@pytest.mark.parametrize(("arguments", "expected_ratio"), LORASIM_RUNS.values(), ids=LORASIM_RUNS)
def test_delivery_ratio_matches_lorasim(arguments, expected_ratio):
    ratio = mean(measure_lorasim_delivery_ratio(*arguments, seed) for seed in (1, 2, 3))
    print(f"delivery ratio {ratio:.3f}, LoRaSim {expected_ratio}")
    assert ratio == pytest.approx(expected_ratio, abs=0.03)


@pytest.mark.parametrize(
    ("signals", "expected_causes"),
    [
        pytest.param([create_uplink(-100), create_uplink(-105.9)], ["collision"] * 2, id="no capture"),
        pytest.param([create_uplink(-100), create_uplink(-106.1)], [None, "collision"], id="capture"),
        pytest.param(
            [create_uplink(power) for power in (-100, -107, -107)], ["collision"] * 3, id="summed power"
        ),
        pytest.param(
            [create_uplink(-100), create_uplink(-100, frequency_hz=2)], [None] * 2, id="other channel"
        ),
        pytest.param(
            [create_uplink(-100), create_uplink(-119, spreading_factor=7)], [None] * 2, id="other SF"
        ),
        pytest.param(
            [create_uplink(-100), create_uplink(-121, spreading_factor=7)],
            [None, "collision"],
            id="inter-SF interference",
        ),
        pytest.param([create_uplink(-100), create_uplink(-100, start_s=0.95)], [None] * 2, id="preamble"),
        pytest.param(
            [create_uplink(-100), create_uplink(-100, start_s=0.9)], ["collision"] * 2, id="overlap"
        ),
        pytest.param(
            [create_uplink(-100, -120), create_uplink(-120, -100)], [None] * 2, id="gateway diversity"
        ),
        pytest.param(
            [create_uplink(-142.4), create_uplink(-142.6, start_s=2)],
            [None, "below_sensitivity"],
            id="sensitivity",
        ),
        pytest.param(
            [create_uplink(-100, frequency_hz=index, start_s=index * 0.12) for index in range(10)],
            [None] * 8 + ["no_demodulator", None],
            id="eight demodulators",
        ),
    ],
)
def test_uplink_loss_causes(signals, expected_causes):
    assert transmit_uplinks(signals) == expected_causes


def test_transmitting_gateway_loses_overlapping_uplinks_on_every_channel():
    gateways = create_gateways(2)
    air = Air(gateways, CAPTURE)
    before, during, after = (
        create_uplink(-100, -110, start_s=index * 0.3, frequency_hz=index) for index in range(3)
    )
    air.start_uplink(before)
    air.start_downlink(DownlinkSignal(0.2, 0.5, 9, DataRate(9), gateways[0], 0.0))
    air.start_uplink(during)
    air.start_uplink(after)
    receivers = [
        [reception.gateway.index for reception in air.finish_uplink(signal)]
        for signal in (before, during, after)
    ]
    assert receivers == [[1], [1], [0, 1]]


@pytest.mark.parametrize(
    ("powers_dbm", "is_decoded"), [((-100, -107), True), ((-100, -103), False), ((-131, -150), False)]
)
def test_downlink_needs_sensitivity_and_capture_at_the_collar(powers_dbm, is_decoded):
    gateways = create_gateways(2)
    air = Air(gateways, CAPTURE)
    signals = [DownlinkSignal(0, 1, 1, DataRate(9), gateway, 0.0) for gateway in gateways]
    for signal in signals:
        air.start_downlink(signal)
    assert air.draw_downlink_reception(signals[0], create_links(*powers_dbm)) is is_decoded


def test_received_power_follows_distance_shadowing_and_fading():
    links = Links(RadioSettings(), (10_000, 0), [(0, 0)], [2.0], Random(1))
    powers_dbm = [links.draw_received_power_dbm(0, 16.0) for _ in range(10_000)]
    assert (mean(powers_dbm), stdev(powers_dbm)) == pytest.approx((16 - 123 - 27 - 2, 3), abs=0.1)


@pytest.mark.parametrize(("burst_frames", "expected_run_length"), [(1, 1 / 0.85), (3, 3)])
def test_burst_loss_has_the_configured_rate_and_length(burst_frames, expected_run_length):
    chain = BurstLoss(
        RadioSettings(frame_loss_probability=0.15, loss_burst_frames=burst_frames), 1, Random(1)
    )
    losses = [chain.draw_loss(0) for _ in range(100_000)]
    assert sum(losses) / len(losses) == pytest.approx(0.15, abs=0.01)
    assert mean(len(list(run)) for is_lost, run in groupby(losses) if is_lost) == pytest.approx(
        expected_run_length, rel=0.05
    )
