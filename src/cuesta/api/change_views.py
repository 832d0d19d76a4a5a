"""Converts stored changes to their public form."""

from collections.abc import Iterable
from functools import lru_cache
from typing import Any

from cuesta.domain.change_sets import MoveChange
from cuesta.domain.timelines import Move
from cuesta.geometry.geojson import format_fence, measure_area_ha
from cuesta.protocol.fence import Fence
from cuesta.schema.changes import ChangeSet
from cuesta.schema.warnings import RiskWarning
from cuesta.storage.plans.change_records import ChangeRecord
from cuesta.storage.plans.edit_records import decode_fence


def describe_result(change: ChangeRecord) -> dict[str, Any]:
    """Return the fields of a `ChangeResult`."""
    return {"changes": convert_change(change), "warnings": convert_warnings(change.summary.warnings)}


def convert_warnings(warnings: Iterable[object]) -> list[RiskWarning]:
    return [RiskWarning.model_validate(warning) for warning in warnings]


def convert_change(change: ChangeRecord) -> ChangeSet:
    change_set, edits = change.summary.change_set, change.summary.edits

    def describe_edit(edit_id: str) -> dict[str, Any]:
        edit = edits.get(edit_id)
        return {
            "edit_id": edit_id or None,
            "kind": edit and edit.kind,
            "paddock_name": edit and edit.paddock_name,
        }

    def describe_due_move(move: Move) -> dict[str, Any] | None:
        if not move.fence_digest:
            return None
        return describe_edit(move.edit_id) | describe_fence(decode_fence(edits[move.edit_id].fence))

    def describe_pending_move(move: MoveChange) -> dict[str, Any]:
        return describe_edit(move.edit_id) | {
            "herd_id": move.herd_id,
            "activate_at": move.starts_at,
            "has_fence": bool(move.fence_digest),
            "collar_count": move.collar_count,
        }

    fences = [
        {
            "herd_id": fence.herd_id,
            "dev_euis": fence.dev_euis,
            "before": describe_due_move(fence.before),
            "after": describe_due_move(fence.after),
        }
        for fence in change_set.fences
    ]
    return ChangeSet.model_validate(
        {
            **change.header._asdict(),
            "digest": change_set.digest,
            "fences": fences,
            "added_moves": list(map(describe_pending_move, change_set.added_moves)),
            "dropped_moves": list(map(describe_pending_move, change_set.dropped_moves)),
            "penned_dev_euis": change_set.penned_dev_euis,
            "created_herds": [{"herd_id": new, "copied_from": old} for new, old in change_set.created_herds],
        }
    )


# Consoles poll the same edits every few seconds. An entry takes about 6 KiB.
@lru_cache(maxsize=2048)
def describe_fence(fence: Fence) -> dict[str, Any]:
    return {"geometry": format_fence(fence), "area_ha": measure_area_ha(fence) if fence.rings else None}
