import pytest

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.lorawan.events import Uplink
from cuesta.protocol.report import decode_report
from tests.support.world import create_driver


@pytest.mark.parametrize(
    ("override", "is_slotted"),
    [
        ("collar.clock_error_s=0.02", True),
        ("collar.clock_error_s=0.5", False),
        ("collar.invalid_clock_fraction=1", False),
        ("collar.protocol_1_fraction=1", False),
    ],
)
def test_uplinks_start_on_the_grid_only_with_valid_time_and_all_have_a_position(override, is_slotted):
    driver = create_driver("radio.min_spreading_factor=12", "fleet.collar_count=1", override)
    driver.advance_by(30_000)
    uplinks = driver.select_events(Uplink)
    start_times = [
        each.received_at - compute_uplink_airtime_s(len(each.payload), DataRate(12)) for each in uplinks
    ]
    assert all((time - start_times[0] + 0.021) % 1.74 < 0.042 for time in start_times) is is_slotted
    assert len(uplinks) >= 85
    assert all((item := decode_report(each.payload).telemetry).position or item.offset for each in uplinks)
