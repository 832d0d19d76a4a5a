import csv
from pathlib import Path

import pytest

from cuesta.lorawan.airtime import (
    DataRate,
    compute_airtime_s,
    compute_downlink_airtime_s,
    compute_uplink_airtime_s,
)

VECTORS_PATH = Path(__file__).parents[3] / "shared" / "research" / "airtime_vectors.csv"


@pytest.mark.skipif(not VECTORS_PATH.exists(), reason=f"the external test data {VECTORS_PATH} is absent")
def test_airtime_equals_the_vectors_of_other_implementations():
    rows = list(csv.DictReader(VECTORS_PATH.read_text().splitlines()))
    assert len(rows) == 105
    for row in rows:
        airtime_s = compute_airtime_s(
            int(row["phy_payload_bytes"]),
            DataRate(int(row["spreading_factor"]), int(row["bandwidth_hz"])),
            crc_enabled=row["crc_enabled"] == "1",
            coding_rate_denominator=int(row["coding_rate_denominator"]),
            preamble_symbols=int(row["preamble_symbols"]),
            explicit_header=row["explicit_header"] == "1",
            low_data_rate_optimization=row["low_data_rate_optimization"] == "1",
        )
        assert airtime_s * 1e6 == pytest.approx(int(row["expected_airtime_us"]), abs=1e-3), row


@pytest.mark.parametrize(
    ("spreading_factor", "uplink_ms", "downlink_ms"),
    [(7, 61.7, 118.0), (9, 205.8, 369.7), (10, 411.6, 698.4), (11, 823.3, 1478.7), (12, 1482.8, 2793.5)],
)
def test_lorawan_frames_add_the_mac_overhead_and_only_uplinks_have_a_crc(
    spreading_factor, uplink_ms, downlink_ms
):
    assert round(1000 * compute_uplink_airtime_s(12, DataRate(spreading_factor)), 1) == uplink_ms
    assert round(1000 * compute_downlink_airtime_s(51, DataRate(spreading_factor)), 1) == downlink_ms
