"""Converts stored edits to their public form.

A SavedEdit is a function of immutable records alone, so a repeated request gets the same response.
Progress and the completion estimate change, and appear only in an Edit.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import Any, get_args

from msgspec import Raw
from pydantic_core import to_json

from cuesta.api.change_views import convert_change, describe_fence
from cuesta.api.live_view import LiveView, RanchView
from cuesta.schema.changes import Change
from cuesta.schema.edits import AssignmentState, Edit, Reversal, Rollout, SavedEdit
from cuesta.storage.operations.submissions import Outcome
from cuesta.storage.plans import edit_records
from cuesta.storage.plans.change_records import ChangeRecord
from cuesta.storage.progress.edit_progress import EditStatus

_ZERO_COUNTS = dict.fromkeys(get_args(AssignmentState), 0)


def convert_saved_edit(edit: edit_records.Edit, change: ChangeRecord | None = None) -> SavedEdit:
    return SavedEdit.model_validate(_describe_edit(edit, change))


def convert_reversal(outcome: Outcome) -> Reversal:
    first, *others = outcome.edits
    return Reversal(
        **_describe_edit(first, outcome.change),
        additional_edits=list(map(convert_saved_edit, others)),
        reverted_change=next(map(Change.model_validate, outcome.change.summary.reverted_changes), None),
    )


def convert_edit(status: EditStatus, view: RanchView | None, change: ChangeRecord | None = None) -> Edit:
    return Edit.model_validate(_describe_edit(status.edit, change) | describe_rollout(status, view))


def encode_edit(status: EditStatus, view: RanchView | None) -> Raw:
    """Return the JSON of `convert_edit`. For the later moves of a plan, most of it comes from a cache."""
    rollout = describe_rollout(status, view)
    if rollout["estimate"]:
        return Raw(to_json(convert_edit(status, view)))
    return Raw(_encode_saved_edit(status.edit)[:-1] + b"," + to_json(Rollout.model_validate(rollout))[1:])


async def fetch_estimates(
    live_view: LiveView, ranch_id: str, statuses: Iterable[EditStatus]
) -> RanchView | None:
    """Ask the ranch's owner about the edits that have pending collars, if there are any."""
    versions = [
        version
        for _, edit_status in statuses
        if edit_status.counts["pending"]
        for version in edit_status.versions
    ]
    return await live_view.get_ranch(ranch_id, versions) if versions else None


@lru_cache(maxsize=2048)
def _encode_saved_edit(edit: edit_records.Edit) -> bytes:
    return to_json(convert_saved_edit(edit))


def describe_rollout(status: EditStatus, view: RanchView | None) -> dict[str, Any]:
    edit, progress = status
    estimate = completion_time = None
    if view is not None and progress.counts["pending"]:
        estimate = max(filter(None, map(view.estimates.get, progress.versions)), default=None)
        completion_time = estimate and view.time + estimate.last_s
    return {
        "versions": sorted({edit.version, *progress.versions}),
        "progress": {**_ZERO_COUNTS, **progress.counts},
        "estimated_completion_at": completion_time,
        "estimated_remaining_s": estimate and estimate.last_s,
        "estimate": estimate and estimate._asdict(),
    }


def _describe_edit(edit: edit_records.Edit, change: ChangeRecord | None) -> dict[str, Any]:
    return {
        **vars(edit),
        **describe_fence(edit.fence),
        "previous_geometry": edit.previous_fence and describe_fence(edit.previous_fence)["geometry"],
        "id": edit.edit_id,
        "created_at": edit.saved_at,
        "changes": change and convert_change(change),
    }
