"""Checks ChirpStack's region configuration file, whose settings the API does not show to an API key."""

from pathlib import Path
from typing import Annotated

import msgspec

from cuesta.integrations.findings import RECOMMENDED_RX2_INDEX, Finding, check_region, check_rx2_data_rate
from cuesta.lorawan.regions import REGIONS, RegionName

_RX1_ADVICE = "Set rx1_delay = 1. Only a device profile's excess over it gives the backend time to enqueue."
# The backend predicts each downlink's gateway, window and size from the defaults of these settings.
_FIXED_SETTINGS = (
    "rx2_prefer_on_rx1_dr_lt",
    "rx2_prefer_on_link_budget",
    "gateway_prefer_min_margin",
    "rx1_dr_offset",
    "repeater_compatible",
)
_RX2_FREQUENCIES_HZ = {0, *(region.get_rx2_channel(12).frequency_hz for region in REGIONS.values())}


class _Network(msgspec.Struct):
    rx_window: int = 0
    rx2_prefer_on_rx1_dr_lt: int = 0
    rx2_prefer_on_link_budget: bool = False
    gateway_prefer_min_margin: float = 10.0
    rx1_dr_offset: int = 0
    repeater_compatible: bool = False
    rx2_frequency: int = 0
    downlink_tx_power: int = -1
    uplink_dwell_time_400ms: bool = False
    downlink_dwell_time_400ms: bool = False
    rx1_delay: int = 1
    rx2_dr: Annotated[int, msgspec.Meta(ge=0, le=13)] = 0


class _Region(msgspec.Struct, kw_only=True):
    id: str
    common_name: str = ""
    network: _Network


class _Configuration(msgspec.Struct):
    regions: list[_Region]


def _check_dwell_time(network: _Network, region_name: RegionName, scope: str) -> list[Finding]:
    has_limit = network.uplink_dwell_time_400ms or network.downlink_dwell_time_400ms
    value = f"{'400 ms' if has_limit else 'none'} ({scope})"
    if (expected_name := "AS923-1-DWELL" if has_limit else "AS923-1") != region_name:
        return [Finding("Dwell time", "change", value, f"Set the network's region to {expected_name}.")]
    if has_limit and network.rx_window != 2:
        advice = "At SF10, RX1 carries 11 bytes, and the server discards a longer item. Set rx_window = 2."
        return [Finding("Dwell time", "change", value, advice)]
    return []


def check_region_file(
    path: Path | None,
    rx2_spreading_factor: int,
    rx_window: int,
    tx_power_dbm: int,
    region_name: RegionName = "EU868",
) -> list[Finding]:
    """Raise ValueError if `path` is not a region configuration."""
    if path is None:
        return [Finding("RX2 data rate", "unknown", "hidden from API keys", "Pass --region-file.")]
    results = []
    for region in msgspec.toml.decode(path.read_bytes(), type=_Configuration).regions:
        network = region.network
        scope = f"region {region.id}"
        remedy = f"Set rx2_dr = {RECOMMENDED_RX2_INDEX}."
        results.append(check_rx2_data_rate(network.rx2_dr, rx2_spreading_factor, scope, remedy))
        if region.common_name:
            results += check_region(region.common_name, region_name, scope)
        if region_name.startswith("AS923"):
            results += _check_dwell_time(network, region_name, scope)
        if network.rx1_delay > 1:
            results.append(Finding("RX1 delay", "change", f"{network.rx1_delay} s ({scope})", _RX1_ADVICE))
        if network.rx_window != rx_window:
            advice = f"Set CUESTA_RX_WINDOW={network.rx_window} on the nodes."
            results.append(Finding("Receive window", "change", f"{network.rx_window} ({scope})", advice))
        if (power_dbm := network.downlink_tx_power) != tx_power_dbm:
            advice = (
                f"Group frames bypass the server. Set CUESTA_DOWNLINK_TX_POWER_DBM={power_dbm} on the nodes."
            )
            results.append(Finding("downlink_tx_power", "change", f"{power_dbm} ({scope})", advice))
        if network.rx2_frequency not in _RX2_FREQUENCIES_HZ:
            advice = "Use the region's standard frequency."
            results.append(Finding("rx2_frequency", "change", f"{network.rx2_frequency} ({scope})", advice))
        results += [
            Finding(name, "change", f"{getattr(network, name)} ({scope})", "Remove it, to use the default.")
            for name in _FIXED_SETTINGS
            if getattr(network, name) != getattr(_Network(), name)
        ]
    return results
