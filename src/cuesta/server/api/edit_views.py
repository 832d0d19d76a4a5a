"""Converts stored edits to their public form.

A SavedEdit is a function of the immutable record alone, so a repeated request gets the same response.
Progress and the completion estimate change, and appear only in an Edit.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from cuesta.geometry.geojson import format_fence, measure_area_ha
from cuesta.protocol.fence import Fence
from cuesta.schema.edits import Edit, EditPreview, EditWarning, SavedEdit
from cuesta.server.ranches.live_view import LiveView, RanchView
from cuesta.storage.edits import edit_records
from cuesta.storage.edits.progress import EditStatus


def convert_saved_edit(edit: edit_records.Edit) -> SavedEdit:
    return SavedEdit.model_validate(_describe_edit(edit))


def convert_preview(edit: edit_records.Edit) -> EditPreview:
    return EditPreview.model_validate(_describe_edit(edit))


def convert_edit(status: EditStatus, view: RanchView | None) -> Edit:
    completion_time = remaining_s = None
    if view is not None and status.progress.pending:
        completion_time = max(filter(None, map(view.completion_times.get, status.versions)), default=None)
        remaining_s = None if completion_time is None else max(0.0, completion_time - view.time)
    return Edit.model_validate(
        {
            **_describe_edit(status.edit),
            "versions": status.versions,
            "progress": status.progress,
            "estimated_completion_at": completion_time,
            "estimated_remaining_s": remaining_s,
        }
    )


async def fetch_estimates(
    live_view: LiveView, ranch_id: str, statuses: Sequence[EditStatus]
) -> RanchView | None:
    """Ask the ranch's owner about the edits that have pending collars, if there are any."""
    versions = [version for status in statuses if status.progress.pending for version in status.versions]
    return await live_view.get_ranch(ranch_id, versions) if versions else None


def _describe_edit(edit: edit_records.Edit) -> dict[str, Any]:
    return {
        **vars(edit),
        **_describe_fence(edit.fence),
        "id": edit.edit_id,
        "created_at": edit.saved_at,
        "warnings": [*edit.warnings, *_warn_of_replaced_fences(edit.replaced_dev_euis)],
    }


# Consoles poll the same edits every few seconds. An entry takes about 6 KiB.
@lru_cache(maxsize=1024)
def _describe_fence(fence: Fence) -> dict[str, Any]:
    return {"geometry": format_fence(fence), "area_ha": measure_area_ha(fence) if fence.rings else None}


def _warn_of_replaced_fences(dev_euis: Sequence[str]) -> list[EditWarning]:
    if not dev_euis:
        return []
    message = f"This edit replaces the individual fence of {len(dev_euis)} of the herd's collars."
    return [EditWarning(code="replaces_individual_fences", message=message, dev_euis=list(dev_euis))]
