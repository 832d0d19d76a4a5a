"""Saves changes of herd, which also affect what a release has suspended and what an undo restores."""

from cuesta.domain.change_sets import ChangeKind
from cuesta.domain.regrouping import Regrouping, list_regrouped_collars, refuse_fence_removal
from cuesta.domain.reverting import list_release_ids
from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import resume_plans
from cuesta.storage.plans.change_records import ChangeSummary, fetch_patches, regroup_collars_in_patches
from cuesta.storage.plans.saving import save_change
from cuesta.storage.plans.submissions import Outcome, Submission
from cuesta.storage.ranches.transactions import LockedRanch


async def save_regrouping(
    ranch: LockedRanch,
    submission: Submission,
    kind: ChangeKind,
    before: PlanState,
    after: PlanState,
    options: Regrouping,
    details: ChangeSummary | None = None,
) -> Outcome:
    dev_euis = list_regrouped_collars(before, after)
    await regroup_collars_in_patches(ranch, await _resume_plans(ranch, before), dev_euis)
    await check_fence_removal(ranch, before, ranch, after, options)  # This reads the updated patches.
    return await save_change(ranch, submission, kind, before, after, details)


async def check_fence_removal(
    ranch: LockedRanch, before: PlanState, new_ranch: LockedRanch, after: PlanState, options: Regrouping
) -> None:
    """Refuse the unconfirmed loss of a fence that is due now, or will be once a release is undone."""
    if not options.confirm_fence_removal:
        refuse_fence_removal(before, after)
        refuse_fence_removal(await _resume_plans(ranch, before), await _resume_plans(new_ranch, after))


async def _resume_plans(ranch: LockedRanch, plans: PlanState) -> PlanState:
    return resume_plans(plans, await fetch_patches(ranch, list_release_ids(plans)))
