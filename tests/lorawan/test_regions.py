import pytest

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.regions import AU915, EU868, MIN_PAYLOAD_LIMIT_BYTES, US915
from cuesta.lorawan.sensitivity import get_device_sensitivity_dbm


@pytest.mark.parametrize("region", [US915, AU915])
def test_uplink_payload_limits_respect_the_dwell_time(region):
    for data_rate, limit_bytes in region.uplink_payload_limits.items():
        assert compute_uplink_airtime_s(limit_bytes, data_rate) <= region.uplink_dwell_time_s
    assert region.max_uplink_spreading_factor == 10
    assert region.uplink_payload_limits[DataRate(10)] == MIN_PAYLOAD_LIMIT_BYTES
    assert compute_uplink_airtime_s(12, DataRate(10)) > region.uplink_dwell_time_s


@pytest.mark.parametrize(
    ("region", "uplink_frequency_hz", "expected_channel"),
    [
        (EU868, 867_300_000, (867_300_000, (9, 125_000))),
        (US915, 902_300_000, (923_300_000, (9, 500_000))),
        (US915, 905_300_000, (927_500_000, (9, 500_000))),
        (AU915, 917_000_000, (923_900_000, (9, 500_000))),
    ],
)
def test_rx1_channel_follows_from_the_uplink(region, uplink_frequency_hz, expected_channel):
    assert region.get_rx1_channel(uplink_frequency_hz, DataRate(9)) == expected_channel


def test_eu868_has_two_uplink_sub_bands_and_a_larger_rx2_allowance():
    sub_bands = {EU868.get_sub_band(frequency_hz) for frequency_hz in EU868.uplink_frequencies_hz}
    assert [sub_band.duty_cycle for sub_band in sub_bands] == [0.01, 0.01]
    assert EU868.get_sub_band(EU868.get_rx2_channel(9).frequency_hz).duty_cycle == 0.1


def test_frequency_of_another_region_is_refused():
    with pytest.raises(ValueError, match="923300000 Hz is outside the sub-bands of EU868"):
        EU868.get_sub_band(US915.rx2_frequency_hz)


def test_four_times_the_bandwidth_costs_6_db_of_sensitivity():
    assert get_device_sensitivity_dbm(DataRate(9, 500_000)) == pytest.approx(-124, abs=0.05)
