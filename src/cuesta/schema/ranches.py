"""Ranches, tokens, events and the cooperative view."""

from datetime import datetime
from typing import Annotated, Any

from pydantic import AfterValidator, Field

from cuesta.event_types import EventType
from cuesta.schema.base import Name, NetworkId, RequestModel, ResponseModel
from cuesta.time_zones import list_time_zone_names


def _require_known_time_zone(name: str) -> str:
    if name not in list_time_zone_names():
        raise ValueError(f"{name!r} is not an IANA time zone such as 'Europe/Madrid'")
    return name


TimeZoneName = Annotated[Name, AfterValidator(_require_known_time_zone)]


class RanchRequest(RequestModel):
    """An omitted field keeps its value, or takes the default in a new ranch."""

    name: Name | None = Field(default=None, description="By default, the id.")
    queue_limit: Annotated[int, Field(strict=True, ge=1, le=10_000_000)] | None = None
    time_zone: TimeZoneName | None = None
    network_id: NetworkId | None = Field(
        default=None, description="If the ranch has collars, its present network becomes the previous one."
    )
    previous_network_id: None = Field(default=None, description="An explicit null ends a move.")


class Ranch(ResponseModel):
    id: str
    name: str
    time_zone: str
    queue_limit: int
    queue_length: int = Field(description="Collars that count against `queue_limit`.")
    collar_count: int
    synced_count: int
    unreachable_count: int
    network_id: str
    previous_network_id: str | None = Field(description="It serves the collars that have not rejoined yet.")


class UtcOffset(ResponseModel):
    starts_at: datetime
    ends_at: datetime
    offset_s: int
    abbreviation: str


class RanchDetail(Ranch):
    utc_offsets: list[UtcOffset] = Field(
        default=[], description="The rules by which the backend reads local times, for the years around now."
    )
    time: datetime = Field(description="The backend's clock, which decides what is due.")
    owner: str | None = Field(description="The node that delivers the ranch's fences, if it answered.")
    moved_collar_count: int | None = Field(
        default=None, description="During a move, the collars whose latest uplink came through `network_id`."
    )
    wrong_region_collar_count: int | None = Field(
        default=None, description="The collars whose latest uplink was outside their network's region."
    )


class Event(ResponseModel):
    sequence: int = Field(description="Increases within a ranch. Pass it as `after` to resume.")
    type: EventType
    occurred_at: datetime
    dev_eui: str | None
    animal_id: str | None = Field(description="The ear tag of the animal that wore the collar at the time.")
    herd_id: str | None
    edit_id: str | None
    details: dict[str, Any] = Field(description="Further facts, which depend on `type`.")


class Node(ResponseModel):
    address: str
    is_live: bool
    ranch_count: int
    collar_count: int
