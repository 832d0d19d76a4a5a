"""The cooperative's rollouts in progress."""

from datetime import datetime
from typing import Literal

from pydantic import Field

from cuesta.schema.base import ResponseModel
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.ranches import Ranch

DelayCause = Literal["gateway_silent", "gateway_backlog", "awaiting_reports", "unreachable_collars"]


class RanchDelay(Ranch):
    estimated_completion_at: datetime | None = Field(
        description="When its responsive collars should have their fences; null if none waits, or if unknown."
    )
    estimated_remaining_s: float | None = Field(description="The same estimate, in seconds from now.")
    cause: DelayCause | None = Field(description="Null if no collar waits.")
    blocked_count: int = Field(description="Waiting collars whose gateway is silent.")
    gateway_id: str | None = Field(description="The gateway that `cause` refers to.")
    gateway_name: str | None = Field(description="Its name, or else its id.")


class DawnTotals(ResponseModel):
    """These include the ranches that `limit` or `search` leaves out."""

    ranch_count: int
    unsummarized_count: int = Field(description="New ranches of a large fleet, which are not counted yet.")
    collar_count: int
    queue_length: int
    silent_gateway_count: int


class Dawn(ResponseModel):
    time: datetime
    summarized_at: datetime | None = Field(description="When the oldest ranch's figures were counted.")
    totals: DawnTotals
    ranches: list[RanchDelay] = Field(description="The last to finish is first.")
    gateways: list[GatewayLoad]
