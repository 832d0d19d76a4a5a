"""Judges the network server settings that decide rollout speed. The adapters supply values and remedies."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.data_rate_index import get_downlink_index, get_downlink_spreading_factor
from cuesta.lorawan.regions import RegionName

RECOMMENDED_RX1_DELAY_S = 5  # This delay leaves the backend about 4 s to enqueue on either server.
_RECOMMENDED_RX2_SPREADING_FACTOR = 9
RECOMMENDED_RX2_INDEX = get_downlink_index("EU868", _RECOMMENDED_RX2_SPREADING_FACTOR)
SETUP_REMEDY = "Run `cuesta network-server setup`."
GROUP_FRAMES = "Group frames"
_FRAGMENT_BYTES = 51
_REGION_PREFIXES = {
    "EU868": ("EU868", "EU_863"),
    "US915": ("US915", "US_902"),
    "AU915": ("AU915", "AU_915"),
    "AS923": ("AS923", "AS_92"),
}


@dataclass(frozen=True)
class Finding:
    """`unknown` means that the server's API does not show the setting."""

    setting: str
    status: Literal["ok", "change", "unknown"]
    value: str
    advice: str = ""


def describe_group_support(value: str) -> Finding:
    advice = "Only gateways with GPS time are used for them."
    return Finding(GROUP_FRAMES, "ok", value, advice)


def describe_group_obstacle(cause: str, remedy: str) -> Finding:
    advice = (
        f"Fences go by unicast, which takes six times as long. {remedy} Or set CUESTA_GROUP_DELIVERY=false."
    )
    return Finding(GROUP_FRAMES, "change", cause, advice)


def check_webhook_token(url: str, headers: Mapping[str, str], expected_token: str | None) -> Finding:
    """`url` and `headers` are those of the registered webhook. The finding contains neither token."""
    if expected_token is None:
        return Finding("Webhook", "ok", url, "Set CUESTA_WEBHOOK_TOKEN to check its token too.")
    values = [value.strip() for name, value in headers.items() if name.lower() == "authorization"]
    if values != [f"Bearer {expected_token}"]:
        return Finding("Webhook", "change", "its bearer token is not CUESTA_WEBHOOK_TOKEN", SETUP_REMEDY)
    return Finding("Webhook", "ok", url)


def check_region(server_region: str, region: RegionName, scope: str) -> list[Finding]:
    """`server_region` is a ChirpStack common name, or a frequency plan of The Things Stack."""
    if server_region.upper().startswith(_REGION_PREFIXES[region.partition("-")[0]]) and not re.match(
        r"AS_?923_[234](_|$)", server_region
    ):
        return []
    advice = f"The nodes assume {region}, and answer no uplink outside it. Set the network's region."
    return [Finding("Region", "change", f"{server_region} ({scope})", advice)]


def check_rx1_delay(delay_s: int, scope: str, remedy: str) -> Finding:
    """`scope` names the devices that have this value."""
    value = f"{delay_s} s ({scope})"
    if delay_s >= RECOMMENDED_RX1_DELAY_S:
        return Finding("RX1 delay", "ok", value)
    return Finding("RX1 delay", "change", value, f"A late fragment waits for the next uplink. {remedy}")


def check_rx2_data_rate(index: int, configured_spreading_factor: int, scope: str, remedy: str) -> Finding:
    spreading_factor = get_downlink_spreading_factor(index)
    if index < RECOMMENDED_RX2_INDEX:  # Only EU868 and AS923 have such downlink indexes.
        slow_s, fast_s = (
            compute_downlink_airtime_s(_FRAGMENT_BYTES, DataRate(factor))
            for factor in (spreading_factor, _RECOMMENDED_RX2_SPREADING_FACTOR)
        )
        advice = f"RX2 carries {slow_s / fast_s:.1f}x the fragments at DR{RECOMMENDED_RX2_INDEX}. {remedy}"
    elif spreading_factor != configured_spreading_factor:
        advice = f"The nodes assume another data rate. Set CUESTA_RX2_SPREADING_FACTOR={spreading_factor}."
    else:
        advice = ""
    return Finding(
        "RX2 data rate", "change" if advice else "ok", f"DR{index}, SF{spreading_factor} ({scope})", advice
    )
