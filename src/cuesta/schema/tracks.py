"""An animal's positions over a period."""

from datetime import datetime
from typing import Annotated, Literal

from pydantic import Field

from cuesta.schema.base import Geometry, RequestModel, ResponseModel
from cuesta.schema.collars import Position

TrackFormat = Literal["geojson", "gpx", "csv"]

MAX_RETENTION_DAYS = 730


class TrackPoint(ResponseModel):
    time: datetime
    position: Position
    dev_eui: str
    fence_version: int | None = Field(description="The `version` of one of the track's `fences`.")
    follows_gap: bool = Field(description="No line joins this position to the previous one.")


class TrackGap(ResponseModel):
    started_at: datetime
    ended_at: datetime


class TrackFence(ResponseModel):
    """A fence, from the collar's confirmation to that of the next version, within the track's period."""

    started_at: datetime
    ended_at: datetime
    dev_eui: str
    version: int
    edit_id: str
    paddock_name: str | None
    geometry: Geometry
    previous_geometry: Geometry | None = Field(description="The fence that a handover kept open at first.")


class Track(ResponseModel):
    items: list[TrackPoint]
    gaps: list[TrackGap] = Field(
        description="The parts of the period without a position for over 15 minutes."
    )
    fences: list[TrackFence]
    kept_since: datetime = Field(description="Earlier positions have expired.")


class TrackSettingsRequest(RequestModel):
    retention_days: Annotated[int, Field(strict=True, ge=1, le=MAX_RETENTION_DAYS)]


class TrackSettings(ResponseModel):
    retention_days: int
