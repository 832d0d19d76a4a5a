"""The warnings that only some kinds of change have, and the share of the warnings that each edit keeps."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

import msgspec

from cuesta.domain.change_sets import ChangeSet
from cuesta.risk.warnings import Finding, MoveReference, Risk, RiskWarning, Severity, build_marks
from cuesta.storage.plans.edit_records import Edit

_DRAFT_SEVERITIES: dict[str, Severity] = {"far_from_herd": "danger", "clock_change": "note"}


def list_draft_findings(edits: Sequence[Edit]) -> Iterator[Finding]:
    """Convert the warnings about what was submitted, such as a sharp corner."""
    for edit in edits:
        move = MoveReference(0, _get_pending_time(edit), edit.paddock_name)
        for warning in edit.warnings:
            risk = Risk(
                code=warning["code"],
                severity=_DRAFT_SEVERITIES.get(warning["code"], "caution"),
                details=(("message", warning["message"]), *warning.get("parameters", {}).items()),
                locations=tuple(map(tuple, warning.get("locations", ()))),
            )
            yield Finding(risk, edit.herd_id, move)


def list_loss_findings(
    change_set: ChangeSet, herd_id: str | None, edits: Mapping[str, Edit]
) -> Iterator[Finding]:
    """Repeat the losses in `change_set` for clients that read only an edit's warnings."""
    for move in change_set.dropped_moves:
        paddock_name = edits[move.edit_id].paddock_name if move.edit_id else None
        yield Finding(Risk("drops_moves", "note"), herd_id, MoveReference(0, move.starts_at, paddock_name))
    for risk, dev_euis in [
        (Risk("replaces_individual_fences", "note"), change_set.unpenned_dev_euis),
        (Risk("keeps_individual_fences", "note"), change_set.penned_dev_euis),
    ]:
        if dev_euis:
            yield Finding(risk, herd_id, None, frozenset(dev_euis))


def attach_warnings(
    edits: Sequence[Edit], findings: Sequence[Finding], change_warnings: list[RiskWarning], *, is_plan: bool
) -> list[Edit]:
    """Give each edit the marks of its move. Outside a plan, the first gets `change_warnings` instead."""
    by_move: defaultdict[tuple[str | None, float | None], list[Finding]] = defaultdict(list)
    for finding in findings:
        if finding.move:
            by_move[finding.herd_id, finding.move.activate_at].append(finding)
    completed_edits = []
    for index, edit in enumerate(edits):
        is_primary = index == 0 and not is_plan
        warnings = (
            change_warnings if is_primary else build_marks(by_move[edit.herd_id, _get_pending_time(edit)])
        )
        # The form in which the edit is read back.
        completed_edits.append(replace(edit, warnings=msgspec.json.decode(msgspec.json.encode(warnings))))
    return completed_edits


def _get_pending_time(edit: Edit) -> int | None:
    return edit.activate_at if (edit.activate_at or 0) > edit.saved_at else None
