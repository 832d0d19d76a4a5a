"""Change sets: what an operation changes."""

from datetime import datetime

from pydantic import Field

from cuesta.schema.base import Geometry, ResponseModel
from cuesta.schema.warnings import AssessedResult


class FenceSummary(ResponseModel):
    edit_id: str
    kind: str
    paddock_name: str | None
    geometry: Geometry
    area_ha: float


class FenceChange(ResponseModel):
    """Collars whose due fence changes now. Null means no fence."""

    herd_id: str
    dev_euis: list[str]
    before: FenceSummary | None
    after: FenceSummary | None


class MoveSummary(ResponseModel):
    herd_id: str
    activate_at: datetime | None = Field(description="Null for the fence that is due.")
    edit_id: str | None
    kind: str | None
    paddock_name: str | None
    has_fence: bool
    collar_count: int


class HazardConflict(MoveSummary):
    hazard_name: str


class CreatedHerd(ResponseModel):
    herd_id: str
    copied_from: str | None = Field(description="The herd whose timeline it copies.")


class Change(ResponseModel):
    """One saved operation."""

    id: str
    kind: str = Field(
        description="edit, transit, plan, cancellation, rejoin, release or undo, which can be undone; or "
        "registration, replacement, retirement, transfer, herd_creation, regrouping, merge, rename or "
        "herd_deletion."
    )
    author: str
    created_at: datetime


class ChangeSet(Change):
    digest: str = Field(description="Pass it as `expected_changes` to save only this result.")
    fences: list[FenceChange]
    added_moves: list[MoveSummary]
    dropped_moves: list[MoveSummary]
    penned_dev_euis: list[str] = Field(description="Collars that keep an individual fence.")
    created_herds: list[CreatedHerd]


class DepartedCollar(ResponseModel):
    dev_eui: str
    animal_id: str | None


class RecordedChange(ChangeSet, AssessedResult):
    """A change in a ranch's history, with the warnings that were given."""

    herd_id: str | None = Field(
        default=None, description="In the list of one herd's changes, the id that the herd had at the time."
    )
    departed_collars: list[DepartedCollar] = Field(
        default=[], description="In the list of one herd's changes, the collars that left it or its service."
    )


class ChangeResult(AssessedResult):
    changes: ChangeSet
