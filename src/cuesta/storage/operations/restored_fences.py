"""Keeps a restored plan from replacing, unannounced, the later one that a collar may hold.

A collar ignores the backup's own versions if it holds a later one, but not their reissues. Every reissue that
no farmer was told of therefore raises `collars.restored_version`, and the owner sends the versions up to that
one only to a collar whose reports show no lost version (journal/collars-after-a-restore.md).
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from cuesta.domain.change_sets import ChangeKind, ChangeSet
from cuesta.domain.issuing import Issue
from cuesta.domain.state import Cohort, PlanState
from cuesta.domain.status import SILENCE_S, CollarFacts
from cuesta.risk.warnings import Finding, Risk
from cuesta.storage.collars.collar_states import FACT_COLUMNS, JOIN_CONTACTS, RESTORED_AT
from cuesta.storage.errors import ConflictError
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.ranches.transactions import LockedRanch


class RestoredFenceError(ConflictError):
    def __init__(self, dev_euis: list[str]) -> None:
        message = (
            f"{len(dev_euis)} collars, such as {dev_euis[0]}, may hold a version that a restore lost, and "
            "would get the fence of the backup; first save an edit with the fence where their animals are"
        )
        super().__init__(message, "unknown_version", count=len(dev_euis))


class _UncertainCollar(NamedTuple):
    """A collar that has reported a lost version, or has yet to report all that it holds."""

    restored_version: int  # No farmer has chosen the versions up to this one since the restore.
    blocks_operations: bool  # False for a collar that may never report again.


async def protect_lost_versions(
    ranch: LockedRanch,
    before: PlanState,
    after: PlanState,
    issue: Issue,
    kind: ChangeKind | None = None,
    change_set: ChangeSet | None = None,
) -> list[Finding]:
    """Withhold each unannounced reissue of `issue`, or raise RestoredFenceError.

    `kind` and `change_set` are those of a farmer's operation. Return its warnings about the collars that get
    the backup's fence or moves.
    """
    if not ranch.version_floor:  # The database has never been restored.
        return []
    versions = _map_changed_versions(issue)
    fences = change_set.fences if change_set else []
    collars = await _fetch_uncertain_collars(
        ranch, set(versions).difference(*(fence.dev_euis for fence in fences))
    )
    if not collars:
        return []
    withheld = {}
    is_immediate_edit = kind in ("edit", "transit") and bool(fences)
    blocking = []
    warned = defaultdict(list)
    for cohort in (cohort for cohort in after.cohorts if cohort.cohort_id):
        origin, herd_id = before.get_origin(cohort), after.get_herd_of(cohort).herd_id
        moves = _list_pending_moves(after, cohort)
        has_new_moves = moves != _list_pending_moves(before, origin)
        has_restored_moves = any(key <= ranch.version_floor for _, key in moves)
        for dev_eui in cohort.dev_euis & collars.keys():
            restored_version, blocks_operations = collars[dev_eui]
            old_versions, new_versions = origin.schedule.versions, versions[dev_eui]
            if old_versions[0] > restored_version:
                continue
            is_due_reissued = new_versions[0] != old_versions[0]
            is_unchosen = old_versions[-1] <= restored_version
            if is_due_reissued and is_immediate_edit:
                warned[herd_id].append(dev_eui)
                continue
            if is_due_reissued and kind and blocks_operations:
                blocking.append(dev_eui)
            if is_unchosen and has_new_moves and has_restored_moves:
                warned[herd_id].append(dev_eui)
            withheld[dev_eui] = new_versions[-1 if is_unchosen and not has_new_moves else 0]
    if blocking:
        raise RestoredFenceError(sorted(blocking))
    await _withhold_versions(ranch, issue, withheld)
    return [
        Finding(Risk("restores_fences", "caution"), herd_id, None, frozenset(dev_euis))
        for herd_id, dev_euis in warned.items()
    ]


async def protect_entering_collars(
    ranch: LockedRanch, state: PlanState, issue: Issue, findings: Iterable[Finding]
) -> None:
    """Withhold a due move of the backup from each collar that enters service, unless `findings` state it.

    The restore can have lost an earlier registration of that collar, together with its fences. So the only
    result that an operation can state is that no fence will hold the animal.
    """
    if not (cohorts := [cohort for cohort in state.cohorts if ranch.version_floor and not cohort.cohort_id]):
        return
    versions = _map_changed_versions(issue)
    removals = (
        finding for finding in findings if finding.risk.code == "fence_removed" and not finding.risk.details
    )
    unfenced = set[str]().union(
        *(removal.dev_euis for removal in removals if not (removal.move and removal.move.activate_at))
    )
    withheld: dict[str, int] = {}
    for cohort in cohorts:
        keys = [step.move.key for step in state.list_steps(cohort)]
        if keys[0] <= ranch.version_floor:
            index = -1 if max(keys) <= ranch.version_floor else 0
            withheld |= {key: versions[key][index] for key in (cohort.dev_euis - unfenced) & versions.keys()}
    await _withhold_versions(ranch, issue, withheld)


def _map_changed_versions(issue: Issue) -> dict[str, Sequence[int]]:
    return {key: cohort.schedule.versions for cohort in issue.cohorts for key in cohort.changed_dev_euis}


async def _withhold_versions(ranch: LockedRanch, issue: Issue, restored_versions: Mapping[str, int]) -> None:
    if restored_versions:
        await lock_collars(ranch.connection, list(_map_changed_versions(issue)))
        await ranch.connection.executemany(
            """UPDATE collars SET restored_version = $2 FROM installation
            WHERE dev_eui = $1 AND confirmed_version <= version_floor
                AND ($2 > version_floor OR $2 < restored_version)""",
            restored_versions.items(),
        )


def _list_pending_moves(state: PlanState, cohort: Cohort) -> list[tuple[float, int]]:
    """Return each move's time and key. Keys come from the ranch's version counter."""
    return [(step.starts_at, step.move.key) for step in state.list_steps(cohort)[1:]]


async def _fetch_uncertain_collars(ranch: LockedRanch, dev_euis: set[str]) -> dict[str, _UncertainCollar]:
    if not dev_euis:
        return {}
    rows = await ranch.connection.fetch(
        f"""
        SELECT dev_eui, greatest(restored_version, $3), $2 < {RESTORED_AT} + {SILENCE_S}, {FACT_COLUMNS}
        FROM collars c {JOIN_CONTACTS} WHERE dev_eui = ANY ($1) AND confirmed_version <= $3
        """,
        dev_euis,
        ranch.now,
        ranch.version_floor,
    )
    collars = {}
    for dev_eui, restored_version, is_restore_recent, *values in rows:
        facts = CollarFacts(*values)
        if facts.is_ahead_of_backup or facts.awaits_report:
            collars[dev_eui] = _UncertainCollar(
                restored_version, is_restore_recent or (facts.is_ahead_of_backup and not facts.is_silent)
            )
    return collars
