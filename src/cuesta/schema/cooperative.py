"""Collars and events across all ranches."""

from typing import Annotated

from pydantic import AwareDatetime, Field

from cuesta.event_types import EventType
from cuesta.schema.base import REQUIRE_DATE_TIME_TEXT, Name, RanchId, RequestModel, ResponseModel
from cuesta.schema.inventory import CollarEquipment
from cuesta.schema.ranches import Event

_Time = Annotated[AwareDatetime, REQUIRE_DATE_TIME_TEXT]


class CollarMatch(CollarEquipment):
    """A search for a text does not fill the fields of `CollarEquipment`."""

    dev_eui: str
    animal_id: str | None
    herd_id: str | None
    ranch_id: str
    ranch_name: str
    is_retired: bool = False
    is_former: bool = Field(
        default=False, description="Whether the collar no longer has this ear tag, or has left this ranch."
    )


class CollarMatches(ResponseModel):
    items: list[CollarMatch] = Field(description="Collars with exactly that ear tag come first.")
    has_more: bool = Field(description="Whether more than `limit` collars match.")
    next_cursor: str | None = Field(default=None, description="Without `search`, the next page's `cursor`.")


class EventSelection(RequestModel):
    type: list[EventType] = Field(default=[], description="Repeatable. By default, every type.")
    ranch_id: RanchId | None = None
    animal: Name | None = Field(default=None, description="An ear tag or a DevEUI.")
    search: Name | None = Field(default=None, description="Part of an ear tag or a DevEUI.")
    since: _Time | None = None
    until: _Time | None = None


class CooperativeEvent(Event):
    stream_sequence: int = Field(description="Increases across all ranches. Pass it as `after` to resume.")
    sequence: int = Field(description="Its number in its ranch.")
    ranch_id: str
    ranch_name: str
    time_zone: str
