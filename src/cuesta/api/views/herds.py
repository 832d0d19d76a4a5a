"""One herd of a view: its plan and risks as last assessed, and its counts, which follow each collar."""

import time
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec import Raw
from pydantic_core import to_json

from cuesta.api.edit_views import describe_rollout
from cuesta.api.herd_views import HerdRecord, describe_herd, describe_herd_counts
from cuesta.api.live_view import RanchView
from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.timelines import Move, get_due_move
from cuesta.schema.views import HerdProgress
from cuesta.storage.plans.change_records import ChangeHeader
from cuesta.storage.progress.edit_progress import EditStatus
from cuesta.storage.progress.herd_states import Member, summarize_herd


class HerdPlan(NamedTuple):
    """An operation, or a move that becomes due, changes this value of each herd that it affects."""

    herd: Herd
    due_move: Move
    cohorts: dict[str | None, Cohort]
    last_change: ChangeHeader | None


def split_plans(plans: PlanState, last_changes: Mapping[str, ChangeHeader]) -> dict[str, HerdPlan]:
    """Return the plan of each herd by its id."""
    by_key = {
        key: HerdPlan(herd, get_due_move(herd.moves, plans.now), {}, last_changes.get(key))
        for key, herd in plans.herds.items()
    }
    for cohort in plans.cohorts:
        by_key[cohort.herd_key].cohorts[cohort.cohort_id] = cohort
    return {plan.herd.herd_id: plan for plan in by_key.values()}


class HerdView:
    def __init__(self, plan: HerdPlan, record: HerdRecord, owner_view: RanchView | None) -> None:
        self.plan = plan
        self.assessed_at = time.monotonic()
        self.encoded = Raw(msgspec.json.encode(describe_herd(record, [], owner_view)))
        self.status = record.status
        self.edits = record.edits
        self.encoded_progress = self._encode_progress(owner_view)

    def count_members(self, members: Mapping[Member, int]) -> None:
        former = self.status
        self.status = status = summarize_herd(former.plans, former.herd, self.plan.cohorts, members)
        self.edits = [
            edit and EditStatus(edit.edit, status.count_progress(move))
            for edit, move in zip(self.edits, (status.due_move, *status.pending_moves), strict=False)
        ]

    def update_progress(self, owner_view: RanchView | None) -> bool:
        """Encode the counts and estimates again, and return whether they have changed."""
        former, self.encoded_progress = self.encoded_progress, self._encode_progress(owner_view)
        return self.encoded_progress != former

    def _encode_progress(self, owner_view: RanchView | None) -> Raw:
        rollouts = [edit and describe_rollout(edit, owner_view) for edit in self.edits]
        fields = describe_herd_counts(self.status) | {"rollouts": rollouts}
        return Raw(to_json(HerdProgress.model_validate(fields)))
