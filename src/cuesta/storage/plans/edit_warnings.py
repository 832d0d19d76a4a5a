"""The warnings of an edit that depend on the plans that it changes."""

from typing import Any

from cuesta.domain.change_sets import ChangeSet
from cuesta.domain.handovers import find_preceding_digests
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import digest_fence
from cuesta.storage.edits.edit_records import Edit
from cuesta.storage.ranches.transactions import LockedRanch


def list_loss_warnings(change_set: ChangeSet, reverted: list[str]) -> list[dict[str, Any]]:
    """Repeat the losses in `change_set` for clients that read only an edit's warnings."""
    replaced, kept = change_set.unpenned_dev_euis, change_set.penned_dev_euis
    warnings = [
        ("drops_moves", "This edit drops {} scheduled moves.", len(change_set.dropped_moves), []),
        ("replaces_individual_fences", "This edit replaces {} individual fences.", len(replaced), replaced),
        ("keeps_individual_fences", "{} collars keep their individual fence.", len(kept), kept),
        (
            "restores_fences",
            "{} collars return to the fence of the restored backup.",
            len(reverted),
            reverted,
        ),
    ]
    return [_build_warning(code, text, count, dev_euis) for code, text, count, dev_euis in warnings if count]


async def find_handover_warning(
    ranch: LockedRanch, before: PlanState, after: PlanState, edit: Edit
) -> dict[str, Any] | None:
    """Name the fenced collars whose animals walk unfenced although `edit` has a handover."""
    digests = find_preceding_digests(before, after, edit.edit_id)
    if edit.kind in ("fence", "transit") and (edit.activate_at or 0) <= after.now:
        outside = (each["dev_euis"] for each in edit.warnings if each["code"] == "animals_outside")
        digests = {dev_eui: digests[dev_eui] for dev_eui in digests.keys() & next(outside, ())}
    if not (digests and edit.previous_fence):
        return None
    query = "SELECT ARRAY(SELECT dev_eui FROM contacts WHERE dev_eui = ANY ($1) AND capabilities IS NULL)"
    dev_euis = set(await ranch.connection.fetchval(query, list(digests)))
    open_digest = digest_fence(edit.previous_fence)
    dev_euis.update(dev_eui for dev_eui, digest in digests.items() if digest != open_digest)
    text = (
        "{} collars have no handover, because they speak protocol 1 or come from another fence. "
        "Their animals are unfenced until they enter this one."
    )
    return _build_warning("no_handover", text, len(dev_euis), sorted(dev_euis)) if dev_euis else None


def _build_warning(code: str, text: str, count: int, dev_euis: list[str]) -> dict[str, Any]:
    return {"code": code, "message": text.format(count), "parameters": {"count": count}, "dev_euis": dev_euis}
