"""Saves edits, transit moves, whole plans and releases."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from cuesta.domain import editing
from cuesta.domain.amending import drop_suspended_plan
from cuesta.domain.editing import ScheduledMovePolicy
from cuesta.domain.state import EditDraft, Herd, PlanState
from cuesta.domain.timelines import list_pending_moves
from cuesta.domain.transits import TransitBasis
from cuesta.risk.warnings import Finding
from cuesta.storage.collars.ear_tags import resolve_collars
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.change_records import build_conflict
from cuesta.storage.plans.edit_records import fetch_edits
from cuesta.storage.plans.loading import load_collar_plans, load_plans
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.transactions import LockedRanch


@dataclass(frozen=True, kw_only=True)
class Target:
    """Exactly one of `herd_id` and `dev_euis` is set."""

    herd_id: str | None = None
    dev_euis: Sequence[str] | None = None  # An element can also be an ear tag.
    expected_version: int | None = None
    scheduled_moves: ScheduledMovePolicy | None = None
    ends_pens: bool = False  # This applies only if the target is a herd.
    ends_at: float | None = None  # This applies only if the target is a list of collars.


async def save_edit(ranch: LockedRanch, submission: Submission, target: Target, draft: EditDraft) -> Outcome:
    if target.dev_euis is None:
        before, herd = await _load_herd(ranch, target)
        after = editing.edit_herd(before, herd, draft, target.scheduled_moves, target.ends_pens)
    else:
        dev_euis = await resolve_collars(ranch, target.dev_euis)
        before = await load_collar_plans(ranch, dev_euis)
        await _check_collar_version(ranch, before, dev_euis, target.expected_version)
        after = editing.edit_collars(before, dev_euis, draft, target.scheduled_moves, target.ends_at)
    return await save_change(ranch, submission, "edit", before, after)


async def save_transit_move(
    ranch: LockedRanch,
    submission: Submission,
    target: Target,
    drafts: Sequence[EditDraft],
    basis: TransitBasis,
) -> Outcome:
    before, herd = await _load_herd(ranch, target)
    after = editing.add_transit_move(before, herd, drafts, basis, target.scheduled_moves)
    return await save_change(ranch, submission, "transit", before, after)


async def save_plan(
    ranch: LockedRanch,
    submission: Submission,
    herd_id: str,
    drafts: Sequence[EditDraft],
    expected_version: int | None = None,
    suspended_times: Set[float] = frozenset(),
) -> Outcome:
    """Of the moves that a release has suspended, the plan keeps those at `suspended_times`."""
    before = await load_plans(ranch, [herd_id])
    herd = before.get_herd(herd_id)
    await check_herd_version(ranch, herd, expected_version)
    edits = await fetch_edits(ranch, [move.edit_id for move in list_pending_moves(herd.moves, before.now)])
    after = drop_suspended_plan(editing.replace_plan(before, herd, drafts, edits), herd.key, suspended_times)
    return await save_change(ranch, submission, "plan", before, after)


async def release_ranch(ranch: LockedRanch, submission: Submission) -> Outcome:
    before = await load_plans(ranch)
    return await release_herds(ranch, submission, before, before.herds.keys())


async def release_herds(
    ranch: LockedRanch,
    submission: Submission,
    before: PlanState,
    herd_keys: Set[str],
    findings: Sequence[Finding] = (),
    event_details: Mapping[str, object] | None = None,
) -> Outcome:
    after = editing.release_herds(before, herd_keys)
    outcome = await save_change(ranch, submission, "release", before, after, known_findings=findings)
    details = {"author": submission.author, **(event_details or {})}
    event = NewEvent(ranch.ranch_id, "ranch_released", ranch.now, None, outcome.edits[0].edit_id, details)
    await append_events(ranch.connection, [event])
    return outcome


async def check_herd_version(ranch: LockedRanch, herd: Herd, expected_version: int | None) -> None:
    if expected_version not in (None, herd.version):
        message = f"expected_version is {expected_version}, but the herd has version {herd.version}"
        raise await build_conflict(ranch, [herd.key], "stale_version", message)


async def _load_herd(ranch: LockedRanch, target: Target) -> tuple[PlanState, Herd]:
    state = await load_plans(ranch, [target.herd_id])
    if not state.herds:
        raise InvalidInputError(f"ranch {ranch.ranch_id!r} has no herd {target.herd_id!r}")
    [herd] = state.herds.values()
    await check_herd_version(ranch, herd, target.expected_version)
    return state, herd


async def _check_collar_version(
    ranch: LockedRanch, state: PlanState, dev_euis: Set[str], expected_version: int | None
) -> None:
    if expected_version is None:
        return
    # A client that has read the collars knows the latest edit by the version that reissued it.
    query = "SELECT max(edit_version), max(desired_version) FROM collars WHERE dev_eui = ANY ($1)"
    [(edit_version, desired_version)] = await ranch.connection.fetch(query, dev_euis)
    if expected_version not in (edit_version, desired_version):
        message = f"expected_version is {expected_version}, but the latest edit has version {edit_version}"
        raise await build_conflict(ranch, state.herds, "stale_version", message)
