"""Constraints on webhook fields, checked during decoding so that no later stage sees an invalid value."""

import re
from datetime import datetime
from functools import lru_cache
from sys import intern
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


@lru_cache(maxsize=8192)  # The receptions of one gateway share the result.
def convert_gateway(gateway_id: str, location: GatewayLocation | None) -> tuple[str, Location | None]:
    """Checking `gateway_id` during decoding would repeat the check for every reception."""
    if not _GATEWAY_ID.fullmatch(gateway_id):
        raise WebhookError(f"gateway_id {gateway_id[:100]!r} does not match {_GATEWAY_ID.pattern}")
    return intern(gateway_id), _convert_location(location) if location else None


def _convert_location(location: GatewayLocation) -> Location | None:
    """Return None for an unset or impossible location, which is no reason to refuse an uplink."""
    longitude, latitude = location.longitude, location.latitude
    if longitude is None or latitude is None or longitude == latitude == 0:
        return None
    return (longitude, latitude) if abs(longitude) <= 180 and abs(latitude) <= 90 else None
