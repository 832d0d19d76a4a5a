"""Constraints on webhook fields, checked during decoding so that no later stage sees an invalid value."""

import re
from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from cuesta.integrations.errors import WebhookError
from cuesta.lorawan.events import Location

Eui = Annotated[str, Meta(pattern=r"\A[0-9A-Fa-f]{16}\Z")]
TIMED_UPLINK_PORT = 11  # Members of groups report on this port, and only their uplinks calibrate a gateway.

Timestamp = Annotated[datetime, Meta(tz=True)]
Uint32 = Annotated[int, Meta(ge=0, lt=2**32)]
Port = Annotated[int, Meta(ge=0, le=255)]
# This range is wide enough for a faulty gateway, and excludes NaN.
Decibels = Annotated[float, Meta(ge=-1000, le=1000)]
SpreadingFactor = Annotated[int, Meta(ge=5, le=12)]
Bandwidth = Literal[125_000, 250_000, 500_000]

# An FSK or LR-FHSS uplink has no LoRa parameters, but can carry an acknowledgement. It is reported at the
# slowest LoRa data rate, so that airtime and payload limits are estimated conservatively.
FALLBACK_SPREADING_FACTOR: SpreadingFactor = 12
FALLBACK_BANDWIDTH_HZ: Bandwidth = 125_000

_GATEWAY_ID = re.compile(r"[0-9A-Za-z_-]{1,64}")


class GatewayLocation(Struct, frozen=True, gc=False):
    longitude: float | None = 0.0
    latitude: float | None = 0.0


def convert_gateway(gateway_id: str, location: GatewayLocation | None) -> tuple[str, Location | None]:
    """An unset or impossible location becomes None, because it is no reason to refuse an uplink.

    With thousands of gateways, a cache of the results would cost more than this function.
    """
    if not _GATEWAY_ID.fullmatch(gateway_id):
        raise WebhookError(f"gateway_id {gateway_id[:100]!r} does not match {_GATEWAY_ID.pattern}")
    if location is None:
        return gateway_id, None
    longitude, latitude = location.longitude, location.latitude
    if longitude is None or latitude is None or not (longitude or latitude):
        return gateway_id, None
    is_possible = -180.0 <= longitude <= 180.0 and -90.0 <= latitude <= 90.0
    return gateway_id, (longitude, latitude) if is_possible else None
