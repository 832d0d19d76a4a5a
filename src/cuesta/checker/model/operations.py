"""A farmer's operations. Times are simulated seconds, and a `shape` is the name of a polygon.

An operation's `label` names its change and its edit. If it saves several edits, they are `label.index`.
"""

from typing import Literal

from msgspec import Struct

REDRAWN_SUFFIX = "-redrawn"  # A shape whose name has this suffix lies inside the one without it.

Policy = Literal["keep", "cancel"] | None


class _Operation(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, tag=True):
    label: str


class SaveEdit(_Operation, frozen=True):
    """Without `shape` and `paddock_id`, it removes the fence."""

    herd_id: str | None = None
    dev_euis: tuple[str, ...] = ()
    shape: str | None = None
    paddock_id: str | None = None
    activate_at_s: float | None = None
    until_s: float | None = None
    scheduled_moves: Policy = None
    individual_fences: Literal["keep", "replace"] = "keep"
    urgent: bool = False
    handover: bool | None = None
    is_unnamed: bool = False  # Otherwise `shape` is also the `paddock_name`.


class SaveTransit(_Operation, frozen=True):
    herd_id: str
    shape: str
    activate_at_s: float
    transit_start_at_s: float | None = None
    scheduled_moves: Policy = None


class ReplacePlan(_Operation, frozen=True):
    herd_id: str
    moves: tuple[tuple[float, str | None], ...]  # Time and shape, in time order.


class CancelEdit(_Operation, frozen=True):
    edit_name: str


class UndoEdit(_Operation, frozen=True):
    edit_name: str
    scheduled_moves: Policy = None


class UndoChange(_Operation, frozen=True):
    change_label: str


class UndoHerdChange(_Operation, frozen=True):
    herd_id: str


class RejoinHerd(_Operation, frozen=True):
    dev_euis: tuple[str, ...]


class ReleaseRanch(_Operation, frozen=True):
    pass


class UndoRelease(_Operation, frozen=True):
    pass


class ReleaseHerds(_Operation, frozen=True):
    """One ranch's part of a release across ranches."""

    herd_ids: tuple[str, ...]


class UndoReleases(_Operation, frozen=True):
    """One ranch's part of the undo of a release across ranches, whose changes are `release_labels`."""

    release_labels: tuple[str, ...]
    undone_labels: tuple[str, ...]  # The changes of all undone releases across ranches.


class CreateHerd(_Operation, frozen=True):
    id: str
    dev_euis: tuple[str, ...] = ()
    copy_plan_from: str | None = None
    confirm_fence_removal: bool = False


class JoinHerd(_Operation, frozen=True):
    herd_id: str
    dev_euis: tuple[str, ...]
    confirm_fence_removal: bool = False


class MergeHerds(_Operation, frozen=True):
    herd_id: str
    herd_ids: tuple[str, ...]
    confirm_fence_removal: bool = False


class RenameHerd(_Operation, frozen=True):
    herd_id: str
    id: str


class DeleteHerd(_Operation, frozen=True):
    herd_id: str


class CollarEntry(Struct, frozen=True, omit_defaults=True):
    dev_eui: str
    herd_id: str
    animal_id: str | None = None


class RegisterCollars(_Operation, frozen=True):
    collars: tuple[CollarEntry, ...]
    copy_plan_from: str | None = None
    confirm_fence_removal: bool = False


class ReplaceCollar(_Operation, frozen=True):
    old_dev_eui: str
    dev_eui: str


class RetireCollar(_Operation, frozen=True):
    old_dev_eui: str


Undo = UndoEdit | UndoChange | UndoHerdChange | UndoRelease | UndoReleases
Operation = (
    SaveEdit
    | SaveTransit
    | ReplacePlan
    | CancelEdit
    | UndoEdit
    | UndoChange
    | UndoHerdChange
    | RejoinHerd
    | ReleaseRanch
    | UndoRelease
    | ReleaseHerds
    | UndoReleases
    | CreateHerd
    | JoinHerd
    | MergeHerds
    | RenameHerd
    | DeleteHerd
    | RegisterCollars
    | ReplaceCollar
    | RetireCollar
)
