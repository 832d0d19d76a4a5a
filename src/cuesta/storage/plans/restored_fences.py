"""Keeps a restored fence from replacing, unannounced, the later one that a collar holds."""

from cuesta.domain.change_sets import ChangeSet
from cuesta.domain.issuing import Issue
from cuesta.domain.state import PlanState
from cuesta.storage.collars.collar_states import select_collars
from cuesta.storage.errors import ConflictError
from cuesta.storage.ranches.transactions import LockedRanch


class RestoredFenceError(ConflictError):
    def __init__(self, dev_euis: list[str]) -> None:
        message = (
            f"{len(dev_euis)} collars, such as {dev_euis[0]}, may hold a version that a restore lost, and "
            "would get the fence of the backup; first save an edit with the fence where their animals are"
        )
        super().__init__(message, "unknown_version", count=len(dev_euis))


async def list_reverted_collars(
    ranch: LockedRanch, before: PlanState, issue: Issue, change_set: ChangeSet
) -> list[str]:
    """Return the collars that `issue` returns to the backup's fence, although `change_set` omits them."""
    floor = ranch.version_floor
    if not floor:
        return []
    restored = {key for each in before.cohorts if each.schedule.versions[0] <= floor for key in each.dev_euis}
    issued = {
        key for each in issue.cohorts if each.schedule.versions[0] > floor for key in each.changed_dev_euis
    }
    unannounced = (restored & issued).difference(*(each.dev_euis for each in change_set.fences))
    collars = await select_collars(ranch, "dev_eui = ANY ($3)", unannounced) if unannounced else []
    return sorted(
        each.dev_eui
        for each in collars
        if each.facts.is_ahead_of_backup or (each.facts.awaits_report and not each.facts.is_silent)
    )
