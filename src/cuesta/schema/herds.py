"""Herds, their plans, and the emergency release."""

from datetime import datetime
from typing import Annotated, Any, Literal, Self

from pydantic import Field, StrictBool, model_validator

from cuesta.schema.base import CollarNames, Geometry, Name, RequestModel, ResourceId, ResponseModel
from cuesta.schema.changes import Change, ChangeResult
from cuesta.schema.collars import HerdChoice, RemovalConsent
from cuesta.schema.edits import Edit, HandoverChoice, Instant, LocalTime, SavedEdit, Version
from cuesta.schema.warnings import MoveReference, RiskWarning

MAX_PLAN_MOVES = 1000
_STANDING_WARNINGS = "The risks that the herd has now or at a pending move, the worst first."
_SUSPENDED_MOVES = "The moves and pens that the undo of the emergency release would resume."
_STORED_UNTIL = "The time of the last move up to which all collars have stored the plan."


class HerdCounts(ResponseModel):
    """The fields of a herd that follow from the statuses of its collars."""

    id: str
    readiness: Literal["ready", "waiting", "needs_attention", "no_fence"]
    collar_count: int
    ready_count: int = Field(description="Collars that have confirmed the fence that is due.")
    waiting_count: int
    attention_count: int = Field(description="Collars that lack that fence, and will not get it by waiting.")
    synced_count: int = Field(description="Collars that have confirmed the last move of their plan.")
    penned_count: int
    inside_count: int = Field(description="Animals that their due fence holds, with no earlier fence open.")
    previous_count: int = Field(description="Animals that an earlier fence still holds.")
    unfenced_count: int = Field(description="Animals that have a due fence, and that no fence holds.")
    escaped_count: int
    stored_until: datetime | None = Field(description=_STORED_UNTIL)


class Herd(HerdCounts):
    key: str = Field(description="Identifies the herd, and never changes.")
    may_still_switch_count: int = Field(description="Collars that may store a move that was dropped.")
    warnings: list[RiskWarning] = Field(default=[], description=_STANDING_WARNINGS)
    is_released: bool
    suspended_moves: list[MoveReference] = Field(default=[], description=_SUSPENDED_MOVES)
    version: int = Field(description="The next `expected_version`; 0 before the first edit.")
    last_change: Change | None = Field(description="The latest change that can be undone.")
    current_edit: Edit | None = Field(description="The edit whose fence the herd should enforce now.")
    scheduled_count: int
    scheduled_edits: list[Edit] = Field(description="Pending scheduled moves, in order of activation.")


class HerdCreation(HerdChoice):
    id: ResourceId
    dev_euis: CollarNames | None = None


class HerdRename(RequestModel):
    id: ResourceId


class HerdJoin(RemovalConsent):
    dev_euis: CollarNames


class HerdMerge(RemovalConsent):
    herd_ids: Annotated[list[ResourceId], Field(min_length=1, fail_fast=True)]


class Plan(ResponseModel):
    herd_id: str
    version: int
    current_edit: Edit | None
    moves: list[Edit]
    warnings: list[RiskWarning] = Field(default=[], description=_STANDING_WARNINGS)
    suspended_moves: list[MoveReference] = Field(default=[], description=_SUSPENDED_MOVES)
    stored_until: datetime | None = Field(description=_STORED_UNTIL)


class SavedPlan(ChangeResult, Plan):
    pass


def _drop_read_only_fields(value: Any, request: type[RequestModel], response: type[ResponseModel]) -> Any:
    read_only = response.model_fields.keys() - request.model_fields.keys()
    return (
        {key: item for key, item in value.items() if key not in read_only}
        if isinstance(value, dict)
        else value
    )


class PlanMove(RequestModel):
    """The fence is the first that is given of ``paddock_id``, ``geometry`` and ``id``."""

    id: ResourceId | None = Field(default=None, description="An existing edit.")
    paddock_id: ResourceId | None = None
    geometry: Geometry | None = Field(default=None, description="An explicit null removes the fence.")
    paddock_name: Name | None = None
    activate_at: Instant | None = None
    activate_at_local: LocalTime | None = None
    urgent: StrictBool = False
    handover: HandoverChoice = None

    @model_validator(mode="before")
    @classmethod
    def drop_read_only_fields(cls, value: Any) -> Any:
        return _drop_read_only_fields(value, cls, Edit)

    @model_validator(mode="after")
    def check_required_fields(self) -> Self:
        if self.id is None and self.paddock_id is None and "geometry" not in self.model_fields_set:
            raise ValueError("one of paddock_id, geometry and id is required")
        if (self.activate_at is None) == (self.activate_at_local is None):
            raise ValueError("exactly one of activate_at and activate_at_local is required")
        return self


class PlanRequest(RequestModel):
    moves: list[PlanMove] = Field(max_length=MAX_PLAN_MOVES, fail_fast=True)
    version: Version | None = Field(default=None, description="As read. It acts as `expected_version`.")
    expected_version: Version | None = None
    confirm_far_fence: StrictBool = False
    suspended_moves: list[MoveReference] = Field(
        default=[], description="As read. These moves stay suspended, and the herd's others are dropped."
    )

    @model_validator(mode="before")
    @classmethod
    def drop_read_only_fields(cls, value: Any) -> Any:
        return _drop_read_only_fields(value, cls, SavedPlan)


class CollarMove(ResponseModel):
    starts_at: datetime
    is_individual: bool
    edit: SavedEdit | None = Field(description="Null if the herd has no fence.")


class CollarPlan(ResponseModel):
    dev_eui: str
    current: CollarMove | None
    moves: list[CollarMove]


class ReleaseRequest(RequestModel):
    """A release takes no fields, so its body may be absent."""


class Release(ResponseModel):
    herd_ids: list[str] = Field(description="The herds that are released.")
    edit: Edit | None = Field(description="The latest release that is in force, with its progress.")
