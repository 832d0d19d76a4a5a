"""Gateways. Ranches share them, so a list has one item for each ranch that a gateway hears."""

from datetime import datetime
from typing import Annotated

from pydantic import Field

from cuesta.schema.base import Name, RequestModel, ResponseModel

Location = tuple[
    Annotated[float, Field(strict=True, ge=-180, le=180)], Annotated[float, Field(strict=True, ge=-90, le=90)]
]


class GatewayRequest(RequestModel):
    """An omitted field keeps its value."""

    name: Name | None = None
    location: Location | None = Field(
        default=None, description="Longitude and latitude. Null selects the network server's location."
    )


class Gateway(ResponseModel):
    gateway_id: str
    name: str | None
    location: list[float] | None = Field(description="Longitude and latitude.")
    last_seen_at: datetime | None = Field(description="Its latest uplink from any ranch, to within a minute.")


class DelayedHerd(ResponseModel):
    herd_id: str
    pending_collar_count: int


class GatewayLoad(Gateway):
    """The fields with defaults come from the ranch's owner, and have the default if it does not answer."""

    ranch_id: str
    is_silent: bool = Field(description="It has heard no collar for 15 minutes.")
    ranch_count: int = Field(description="The ranches whose collars it hears.")
    delayed_herds: list[DelayedHerd] = Field(description="The ranch's herds that wait for this gateway.")
    pending_collar_count: int = Field(description="The ranch's collars that wait for this gateway.")
    pending_fragment_count: int = 0
    total_pending_fragment_count: int = Field(default=0, description="Of all ranches.")
    backlog_s: float | None = Field(default=None, description="The time that all those fragments take.")
    downlinks_per_minute: float = 0.0
    downlink_limit_per_minute: int | None = Field(default=None, description="As configured or learned.")
    utilization: float = Field(default=0.0, description="The used fraction of its downlink capacity.")
    uplink_delivery_ratio: float | None = None
