"""Registers the rows of one ranch, and tells in notes what that does to fences and plans."""

from collections import Counter
from collections.abc import Sequence

from cuesta.domain.collar_keys import KeyConsent
from cuesta.domain.regrouping import Regrouping
from cuesta.domain.timelines import FORMER_MOVE_KEY
from cuesta.geometry.files.collars.items import CollarRow
from cuesta.geometry.files.notes import Note, create_note
from cuesta.storage.operations.submissions import Submission
from cuesta.storage.plans.change_records import ChangeSummary
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.registration.registration import Registration, register_collars

FENCE_REMOVED = create_note("fence_removed", "its fence is removed, because that herd has none")


async def register_rows(
    ranch: LockedRanch,
    rows: Sequence[CollarRow],
    author: str,
    copy_plan_from: str | None,
    notes: list[Note],
    key_consent: KeyConsent,
) -> ChangeSummary | None:
    """Return what changed, if anything. The caller must check that a removed fence is confirmed."""
    registrations = [
        Registration(row.dev_eui, row.herd_id, row.key, row.animal_id)
        for row in rows
        if row.status in ("new", "changed") and row.dev_eui and row.herd_id
    ]
    if not registrations:
        return None
    regrouping = Regrouping(copy_plan_from, confirm_fence_removal=True)
    summary = (
        await register_collars(ranch, Submission(author), registrations, regrouping, key_consent)
    ).change.summary
    _add_row_notes(rows, summary)
    notes += _list_herd_notes(ranch.ranch_id, summary)
    return summary


def _add_row_notes(rows: Sequence[CollarRow], summary: ChangeSummary) -> None:
    notes: dict[str | None, Note] = {}
    notes |= dict.fromkeys(
        summary.change_set.penned_dev_euis, create_note("penned", "it keeps its individual fence")
    )
    for change in summary.change_set.fences:
        if change.after.fence_digest:
            name = summary.edits[change.after.edit_id].paddock_name
            message = "it gets that herd's fence" + (f", {name!r}" if name else "")
            notes |= dict.fromkeys(change.dev_euis, create_note("fence_changed", message, name=name))
        elif change.before.fence_digest and change.before.key != FORMER_MOVE_KEY:
            notes |= dict.fromkeys(change.dev_euis, FENCE_REMOVED)
    for warning in summary.warnings:
        if warning.code == "fence_removed" and warning.parameters.get("is_suspended"):
            notes |= dict.fromkeys(warning.dev_euis, FENCE_REMOVED)
    for row in rows:
        if not row.is_left_out and row.dev_eui in notes:
            row.notes += (notes[row.dev_eui],)


def _list_herd_notes(ranch_id: str, summary: ChangeSummary) -> list[Note]:
    notes = []
    for herd_id, source_id in summary.change_set.created_herds:
        plan = f"the fence and plan of {source_id!r}" if source_id else "no fence"
        message = f"{ranch_id}: herd {herd_id!r} is created, with {plan}"
        notes.append(create_note("herd_created", message, herd_id=herd_id, copied_from=source_id))
    changes = {"lose": summary.change_set.dropped_moves, "gain": summary.change_set.added_moves}
    for verb, moves in changes.items():
        for herd_id, count in sorted(Counter(move.herd_id for move in moves).items()):
            message = (
                f"{ranch_id}: collars in this list {verb} {count} of the scheduled moves of herd {herd_id!r}"
            )
            notes.append(create_note(f"{verb}_moves", message, herd_id=herd_id, count=count))
    return notes
