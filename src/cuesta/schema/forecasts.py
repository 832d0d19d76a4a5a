"""Forecasts of a dawn rush."""

from datetime import datetime
from typing import Annotated, Literal

from pydantic import Field

from cuesta.schema.base import RanchId, RequestModel, ResourceId, ResponseModel

_Seconds = Annotated[float, Field(ge=0, le=4 * 3600)]


class ForecastMove(RequestModel):
    ranch_id: RanchId
    herd_id: ResourceId | None = Field(default=None, description="Null moves all of the ranch's herds.")
    paddock_id: ResourceId | None = Field(
        default=None, description="Null assumes a new paddock with as many corners as the herd's fence."
    )
    start_s: _Seconds | None = Field(default=None, description="Null assumes a time within `spread_s`.")


class ForecastRequest(RequestModel):
    moves: Annotated[list[ForecastMove], Field(min_length=1, max_length=10_000)] | None = Field(
        default=None, description="Null moves every herd that has no move scheduled within 24 hours."
    )
    spread_s: _Seconds = 1800.0
    deadline_s: _Seconds = Field(default=3600.0, description="A ranch is late if its p99 exceeds this.")


class GatewayAdvice(ResponseModel):
    location: list[float] = Field(description="Longitude and latitude.")
    herd_id: str = Field(description="The herd that grazes there.")
    p99_s: float | None
    late_collar_count: int


class RanchForecast(ResponseModel):
    ranch_id: str
    name: str
    collar_count: int = Field(description="Moving collars that the forecast covers.")
    unobserved_collar_count: int = Field(description="Moving collars of herds that have not been heard.")
    planned_collar_count: int = Field(description="Collars left out because their move is already scheduled.")
    p50_s: float | None = None
    p99_s: float | None = Field(default=None, description="Null without collars, or if it exceeds 12 hours.")
    late_collar_count: int = 0
    is_late: bool = False
    planning_lead_s: float | None = Field(
        default=None, description="For a late ranch: if saved this far ahead, all moves are stored in time."
    )
    gateway: GatewayAdvice | None = Field(default=None, description="For a late ranch: the best new gateway.")
    advice: Literal["plan_ahead", "add_gateway"] | None = None


class Forecast(ResponseModel):
    id: str
    status: Literal["running", "complete", "failed"]
    created_at: datetime
    deadline_s: float
    ranches: list[RanchForecast] = Field(description="The slowest first. Empty unless complete.")
