"""Which herds grazed which paddocks, and where the animals were."""

from datetime import datetime

from pydantic import Field

from cuesta.schema.base import Geometry, ResponseModel

_KNOWN_SINCE = "Set if an earlier release has pruned the history before this time."


class GrazingRecord(ResponseModel):
    """A time in which a herd had a constant head count in a paddock."""

    paddock_id: str
    paddock_name: str | None
    herd_id: str | None = Field(description="The herd's present or last id.")
    started_at: datetime
    ended_at: datetime | None = Field(description="Null while the record lasts.")
    animal_count: int
    area_ha: float = Field(description="The paddock's area at `started_at`.")
    animal_days: float = Field(description="Within the requested period.")
    animal_days_per_ha: float
    rest_days: float | None = Field(description="Before `started_at`. Null if no earlier grazing is known.")
    is_uncertain: bool = Field(description="A restore has lost the changes of a part of this time.")


class GrazingRecords(ResponseModel):
    items: list[GrazingRecord]
    known_since: datetime | None = Field(description=_KNOWN_SINCE)


class PaddockGrazing(ResponseModel):
    paddock_id: str
    paddock_name: str | None
    is_on_map: bool
    geometry: Geometry
    area_ha: float
    herd_ids: list[str]
    period_count: int = Field(description="The number of separate times in which the paddock had animals.")
    grazed_days: float
    animal_days: float
    animal_days_per_ha: float
    animal_count: int = Field(description="At the end of the requested period.")
    last_grazed_at: datetime | None
    rest_days: float | None = Field(description="At the end of the period. Null if no grazing is known.")
    is_uncertain: bool = Field(description="A restore has lost changes that these figures depend on.")


class GrazingSummary(ResponseModel):
    items: list[PaddockGrazing]
    unfenced_animal_days: float = Field(description="Animals with no due fence can have been in any paddock.")
    known_since: datetime | None = Field(description=_KNOWN_SINCE)


class GrazingCell(ResponseModel):
    longitude: float
    latitude: float
    position_count: int


class GrazingMap(ResponseModel):
    items: list[GrazingCell] = Field(description="The centres of the cells that have a position.")
    cell_size_m: float
    cell_width_deg: float
    cell_height_deg: float
    sampled_fraction: float = Field(description="The share of the stored positions that was counted.")
    kept_since: datetime = Field(description="Earlier positions have expired.")
