"""Checks ChirpStack's region configuration file, whose settings the API does not show to an API key."""

from pathlib import Path
from typing import Annotated

import msgspec

from cuesta.integrations.findings import RECOMMENDED_RX2_INDEX, Finding, check_rx2_data_rate

_RX1_ADVICE = "Set rx1_delay = 1. Only a device profile's excess over it gives the backend time to enqueue."


class _Network(msgspec.Struct):
    rx1_delay: int = 1
    rx2_dr: Annotated[int, msgspec.Meta(ge=0, le=13)] = 0


class _Region(msgspec.Struct):
    id: str
    network: _Network


class _Configuration(msgspec.Struct):
    regions: list[_Region]


def check_region_file(path: Path | None, rx2_spreading_factor: int) -> list[Finding]:
    """Raise ValueError if `path` is not a region configuration."""
    if path is None:
        return [Finding("RX2 data rate", "unknown", "hidden from API keys", "Pass --region-file.")]
    results = []
    for region in msgspec.toml.decode(path.read_bytes(), type=_Configuration).regions:
        network, scope = region.network, f"region {region.id}"
        remedy = f"Set rx2_dr = {RECOMMENDED_RX2_INDEX}."
        results.append(check_rx2_data_rate(network.rx2_dr, rx2_spreading_factor, scope, remedy))
        if network.rx1_delay > 1:
            results.append(Finding("RX1 delay", "change", f"{network.rx1_delay} s ({scope})", _RX1_ADVICE))
    return results
