"""Undo and cancellation. Both save new edits that assign an earlier fence under a higher version.

Collars that return to different fences get separate edits. The herd's edit comes first in the result.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping

from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.storage.connection.database import Database
from cuesta.storage.edits.admission import LockedTarget, ScheduledMovePolicy, check_queue, select_kept_moves
from cuesta.storage.edits.assignments import LockedCollar, fetch_assignments, fetch_herd_plans, lock_collars
from cuesta.storage.edits.edit_records import Edit, EditDraft, EditKind, fetch_edit
from cuesta.storage.edits.idempotency import Submission, save_once
from cuesta.storage.edits.plans import Plan, drop_expired_steps, get_current_version, get_previous_version
from cuesta.storage.edits.saving import apply_draft
from cuesta.storage.edits.versions import LockedRanch
from cuesta.storage.errors import ConflictError


async def cancel_edit(database: Database, ranch_id: str, submission: Submission, edit_id: str) -> list[Edit]:
    """Cancel a pending scheduled move by assigning the current fence again. Other moves are kept."""

    async def save(ranch: LockedRanch) -> list[Edit]:
        reversal = await _Reversal.create(ranch, submission.author, edit_id)
        if not reversal.is_pending:
            raise ConflictError(f"edit {edit_id} is not a pending scheduled move; undo it instead")
        return await reversal.cancel()

    return await save_once(database, ranch_id, submission, save)


async def undo_edit(
    database: Database,
    ranch_id: str,
    submission: Submission,
    edit_id: str,
    scheduled_moves: ScheduledMovePolicy | None = None,
) -> list[Edit]:
    """Restore the fences that an edit replaced, where it still applies. A pending move is cancelled."""

    async def save(ranch: LockedRanch) -> list[Edit]:
        reversal = await _Reversal.create(ranch, submission.author, edit_id)
        return await (reversal.cancel() if reversal.is_pending else reversal.undo(scheduled_moves))

    return await save_once(database, ranch_id, submission, save)


class _Reversal:
    """An edit, and the herd and collars to which it still applies."""

    def __init__(self, ranch: LockedRanch, author: str, edit: Edit, target: LockedTarget, now: float) -> None:
        self._ranch = ranch
        self._author = author
        self._edit = edit
        self._target = target
        self._now = now

    @classmethod
    async def create(cls, ranch: LockedRanch, author: str, edit_id: str) -> "_Reversal":
        edit = await fetch_edit(ranch.connection, ranch.ranch_id, edit_id)
        dev_euis = await ranch.connection.fetchval(
            "SELECT array_agg(dev_eui) FROM versions NATURAL JOIN assignments WHERE edit_id = $1", edit_id
        )
        collars = await lock_collars(ranch, dev_euis=dev_euis)
        herd = (await fetch_herd_plans(ranch, [edit.herd_id]))[edit.herd_id] if edit.herd_id else None
        now = LockedTarget(herd, collars).get_time(ranch.plan_time)

        def has_edit(plan: Plan) -> bool:
            return any(step.edit_id == edit_id for step in drop_expired_steps(plan, now))

        target = LockedTarget(
            herd if herd and has_edit(herd.plan) else None, [each for each in collars if has_edit(each.plan)]
        )
        if not target.plans:
            raise ConflictError(f"edit {edit_id} no longer applies: it was superseded or cancelled")
        return cls(ranch, author, edit, target, now)

    @property
    def is_pending(self) -> bool:
        return (self._edit.activate_at or 0) > self._now

    async def cancel(self) -> list[Edit]:
        groups = await self._group_by_fence(get_current_version)
        kept_edit_ids = set(self._target.list_later_edit_ids(self._now)) - {self._edit.edit_id}
        return await self._assign_fences("cancellation", groups, kept_edit_ids)

    async def undo(self, scheduled_moves: ScheduledMovePolicy | None) -> list[Edit]:
        kept_edit_ids = select_kept_moves(self._target, self._now, scheduled_moves)
        groups = await self._group_by_fence(get_previous_version)
        if any(fence.rings for fence in groups):
            await check_queue(self._ranch, self._target, self._edit.urgent)
        return await self._assign_fences("undo", groups, kept_edit_ids)

    async def _group_by_fence(self, get_version: Callable[[Plan, float], int]) -> dict[Fence, LockedTarget]:
        """Split the target by the fence of the version that `get_version` selects from each plan."""
        ranch_id, target = self._ranch.ranch_id, self._target
        herd_version = get_version(target.herd.plan, self._now) if target.herd else 0
        collar_versions = {collar.dev_eui: get_version(collar.plan, self._now) for collar in target.collars}
        versions = {herd_version, *collar_versions.values()} - {0}
        assignments = await fetch_assignments(self._ranch.connection, {(ranch_id, each) for each in versions})
        if len(assignments) < len(versions):
            raise ConflictError(f"the fence before edit {self._edit.edit_id} was deleted by data retention")
        fences = {0: NO_FENCE} | {each.version: each.fence for each in assignments.values()}

        collars_by_fence: defaultdict[Fence, list[LockedCollar]] = defaultdict(list)
        if target.herd:
            collars_by_fence[fences[herd_version]] = []
        for collar in target.collars:
            collars_by_fence[fences[collar_versions[collar.dev_eui]]].append(collar)
        return {
            fence: LockedTarget(target.herd if fence == fences[herd_version] else None, collars)
            for fence, collars in collars_by_fence.items()
        }

    async def _assign_fences(
        self, kind: EditKind, groups: Mapping[Fence, LockedTarget], kept_edit_ids: set[str]
    ) -> list[Edit]:
        edits = []
        for fence, target in groups.items():
            draft = EditDraft(
                kind=kind, fence=fence, urgent=self._edit.urgent, reverted_edit_id=self._edit.edit_id
            )
            edits.append(
                await apply_draft(self._ranch, self._author, target, draft, self._now, kept_edit_ids)
            )
        return edits
