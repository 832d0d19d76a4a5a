"""Ranches, tokens, events and the cooperative view."""

from datetime import datetime
from functools import cache
from typing import Annotated, Any
from zoneinfo import available_timezones

from pydantic import AfterValidator, Field

from cuesta.event_types import EventType
from cuesta.schema.base import Name, RequestModel, ResponseModel

_get_time_zone_names = cache(available_timezones)


def _require_known_time_zone(name: str) -> str:
    if name not in _get_time_zone_names():
        raise ValueError(f"{name!r} is not an IANA time zone such as 'Europe/Madrid'")
    return name


TimeZoneName = Annotated[Name, AfterValidator(_require_known_time_zone)]


class RanchRequest(RequestModel):
    """An omitted field keeps its value, or takes the default in a new ranch."""

    name: Name | None = Field(default=None, description="By default, the id.")
    queue_limit: Annotated[int, Field(strict=True, ge=1, le=10_000_000)] | None = None
    time_zone: TimeZoneName | None = None


class Ranch(ResponseModel):
    id: str
    name: str
    time_zone: str
    queue_limit: int
    queue_length: int = Field(description="Collars that count against `queue_limit`.")
    collar_count: int
    synced_count: int
    unreachable_count: int


class RanchDetail(Ranch):
    time: datetime = Field(description="The backend's clock, which decides what is due.")
    owner: str | None = Field(description="The node that delivers the ranch's fences, if it answered.")


class Event(ResponseModel):
    sequence: int = Field(description="Increases within a ranch. Pass it as `after` to resume.")
    type: EventType
    occurred_at: datetime
    dev_eui: str | None
    edit_id: str | None
    details: dict[str, Any] = Field(description="Further facts, which depend on `type`.")


class Node(ResponseModel):
    address: str
    is_live: bool
    ranch_count: int
    collar_count: int
