"""Saves changes of herd, which also affect what a release has suspended and what an undo restores."""

from cuesta.domain.amending import regroup_suspended_pens
from cuesta.domain.change_sets import ChangeKind
from cuesta.domain.regrouping import Regrouping, list_regrouped_collars, refuse_fence_removal
from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import resume_plans
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.change_records import ChangeSummary, regroup_collars_in_patches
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
    after = regroup_suspended_pens(before, after)
    check_fence_removal(before, after, options)
    await regroup_collars_in_patches(ranch, resume_plans(before), list_regrouped_collars(before, after))
    return await save_change(ranch, submission, kind, before, after, details)


def check_fence_removal(before: PlanState, after: PlanState, options: Regrouping) -> None:
    """Refuse the unconfirmed loss of a fence that is due now, or will be once a release is undone."""
    if not options.confirm_fence_removal:
        refuse_fence_removal(before, after)
        refuse_fence_removal(resume_plans(before), resume_plans(after))
