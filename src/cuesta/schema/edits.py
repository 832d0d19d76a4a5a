"""Edits: requests, warnings and rollout progress."""

from datetime import datetime
from typing import Annotated, Any, Literal, Self

from pydantic import AwareDatetime, ConfigDict, Field, NaiveDatetime, StrictBool, model_validator

from cuesta.schema.base import (
    EXAMPLE_POLYGON,
    REQUIRE_DATE_TIME_TEXT,
    REQUIRE_SUPPORTED_YEAR,
    CollarNames,
    Geometry,
    Name,
    RequestModel,
    ResourceId,
    ResponseModel,
)
from cuesta.schema.changes import Change, ChangeResult, ChangeSet
from cuesta.schema.collars import CollarContact
from cuesta.schema.warnings import RiskWarning

Instant = Annotated[AwareDatetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR]
LocalTime = Annotated[NaiveDatetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR]
Version = Annotated[int, Field(strict=True, ge=0, lt=2**31)]
HandoverChoice = Annotated[
    StrictBool | None,
    Field(
        description="Whether the previous fence stays open until the animal has entered this one. "
        "By default it does where the fences join and the edit is not urgent."
    ),
]

EditKind = Literal["fence", "removal", "undo", "cancellation", "transit", "rejoin", "release"]
ScheduledMovePolicy = Literal["cancel", "keep"]
AssignmentState = Literal["confirmed", "stored", "superseded", "pending", "unreachable"]

_EXAMPLE_MOVE: dict[str, Any] = {
    "herd_id": "heifers",
    "geometry": EXAMPLE_POLYGON,
    "activate_at": "2040-05-01T06:00:00+02:00",
}


class EditRequest(RequestModel):
    """A fence (``geometry`` or ``paddock_id``) for a target (``herd_id`` or ``dev_euis``)."""

    model_config = ConfigDict(json_schema_extra={"examples": [_EXAMPLE_MOVE]})

    herd_id: ResourceId | None = None
    dev_euis: CollarNames | None = None
    geometry: Geometry | None = Field(
        default=None, description="A Polygon; an explicit null removes the fence."
    )
    paddock_id: ResourceId | None = None
    paddock_name: Name | None = Field(default=None, description="A name for `geometry`.")
    expected_version: Version | None = None
    urgent: StrictBool = False
    handover: HandoverChoice = None
    activate_at: Instant | None = None
    activate_at_local: LocalTime | None = Field(
        default=None, description="`activate_at` without an offset, in the ranch's time zone."
    )
    scheduled_moves: ScheduledMovePolicy | None = Field(
        default=None, description="What happens to pending moves that would activate after this edit."
    )
    until: Instant | None = Field(default=None, description="When `dev_euis` follow their herd again.")
    until_local: LocalTime | None = None
    individual_fences: Literal["keep", "replace"] = Field(
        default="keep", description="Whether the herd's penned animals stay penned."
    )
    confirm_far_fence: StrictBool = Field(
        default=False, description="Accept a fence far from the last known positions of the animals."
    )

    @model_validator(mode="after")
    def check_exclusive_fields(self) -> Self:
        if (self.herd_id is None) == (self.dev_euis is None):
            raise ValueError("exactly one of herd_id and dev_euis is required")
        if ("geometry" in self.model_fields_set) == (self.paddock_id is not None):
            raise ValueError("exactly one of geometry (null removes the fence) and paddock_id is required")
        if self.activate_at is not None and self.activate_at_local is not None:
            raise ValueError("activate_at and activate_at_local are mutually exclusive")
        if self.until is not None and self.until_local is not None:
            raise ValueError("until and until_local are mutually exclusive")
        if self.herd_id is not None and (self.until or self.until_local):
            raise ValueError("until requires dev_euis; schedule the herd's next move instead")
        if self.individual_fences == "replace" and (
            self.dev_euis or self.activate_at or self.activate_at_local
        ):
            raise ValueError('individual_fences "replace" requires herd_id and no activation time')
        return self


class TransitMoveRequest(EditRequest):
    """The destination of a herd. A fence that covers both paddocks applies until its activation."""

    herd_id: ResourceId
    transit_start_at: Instant | None = Field(
        default=None,
        description="By default now, or an hour before the destination if another move precedes.",
    )
    transit_start_at_local: LocalTime | None = None
    confirm_hazard_crossing: StrictBool = Field(
        default=False, description="Accept a transit fence that crosses a hazard between the paddocks."
    )

    @model_validator(mode="after")
    def check_required_fields(self) -> Self:
        if self.geometry is None and self.paddock_id is None:
            raise ValueError("a transit move requires a destination, but geometry is null")
        if self.activate_at is None and self.activate_at_local is None:
            raise ValueError(
                "a transit move requires activate_at or activate_at_local: when the transit ends"
            )
        if self.transit_start_at is not None and self.transit_start_at_local is not None:
            raise ValueError("transit_start_at and transit_start_at_local are mutually exclusive")
        return self


class RejoinRequest(RequestModel):
    dev_euis: CollarNames


class Estimate(ResponseModel):
    """Seconds from now until the collars that respond should hold the fence."""

    p90_s: float = Field(description="Until 90% of them do.")
    last_min_s: float = Field(description="The range for the last one.")
    last_max_s: float


class EditPreview(ResponseModel):
    """What saving an edit would do."""

    geometry: Geometry | None = Field(description="Exactly what collars enforce; null for no fence.")
    handover: bool | None = Field(default=None, description="As requested.")
    previous_geometry: Geometry | None = Field(
        default=None, description="The fence that a handover keeps open; null without a handover."
    )
    area_ha: float | None
    activate_at: datetime | None
    collar_count: int
    warnings: list[RiskWarning] = Field(
        description="As given on saving. Inside a herd or its plan, the risks that the move has now."
    )
    estimate: Estimate | None = Field(
        exclude_if=lambda value: value is None,  # The response to saving has only fields that never change.
        default=None,
        description="Given by a dry run, and by `GET` while collars are pending, if it is known.",
    )
    changes: ChangeSet | None = Field(
        default=None, description="What saving it changed. Null where the edit is part of a larger response."
    )


class SavedEdit(EditPreview):
    """The immutable fields of an edit."""

    id: str
    version: int
    kind: EditKind
    herd_id: str | None
    paddock_name: str | None
    urgent: bool
    reverted_edit_id: str | None
    author: str
    created_at: datetime


class Reversal(SavedEdit):
    """An undo, a cancellation or a rejoining: the fence that is now due, assigned again."""

    additional_edits: list[SavedEdit] = Field(description="For collars that return to a different fence.")
    reverted_change: Change | None = Field(default=None, description="The change that an undo reverts.")


class Progress(ResponseModel):
    """The edit's collars, each counted in exactly one state."""

    confirmed: int
    stored: int
    superseded: int
    pending: int
    unreachable: int

    @property
    def delivered(self) -> int:
        return self.confirmed + self.stored

    @property
    def total(self) -> int:
        return self.delivered + self.superseded + self.pending + self.unreachable


class Rollout(ResponseModel):
    """The fields of an edit that change."""

    versions: list[int] = Field(description="`version`, then the others under which collars have it now.")
    progress: Progress
    estimated_completion_at: datetime | None = Field(
        description="When the pending collars should hold the fence; null if none or unknown."
    )
    estimated_remaining_s: float | None = Field(description="The same estimate, in seconds from now.")


class Edit(Rollout, SavedEdit):
    pass


class TransitMove(ChangeResult):
    transit: SavedEdit
    destination: SavedEdit


class TransitMovePreview(ChangeResult):
    transit: EditPreview
    destination: EditPreview


class CollarProgress(CollarContact):
    """The state of one collar in one edit."""

    version: int
    state: AssignmentState
    stored_at: datetime | None
    confirmed_at: datetime | None
    may_still_switch: bool = Field(
        description="The move is cancelled, but this collar has not confirmed that."
    )
