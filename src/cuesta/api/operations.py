"""What every route that changes plans shares: dry runs, `expected_changes`, and applying a request once."""

import hashlib
import json
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, replace
from typing import Annotated, Concatenate, ParamSpec, TypeVar

from fastapi import Depends, Query, Response

from cuesta.api.access import Caller
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.problems import REFUSAL_ERRORS
from cuesta.schema.base import RanchId
from cuesta.schema.warnings import AssessedResult
from cuesta.storage.connection.database import TIMEOUT_S
from cuesta.storage.connection.preemption import Priority
from cuesta.storage.operations.submissions import (
    Outcome,
    Submission,
    begin_submission,
    claim_submission,
    find_outcome,
)
from cuesta.storage.ranches.transactions import LockedRanch

Arguments = ParamSpec("Arguments")
ResultT = TypeVar("ResultT", bound=AssessedResult)

DryRun = Annotated[bool, Query(description="Run every check, and save nothing.")]

# Loading a larger edit would delay the response by tens of milliseconds. The owner starts that load on the
# change notification, and a read of the edit waits for it (journal/storage-layout.md).
_MAX_AWAITED_COLLAR_COUNT = 500


@dataclass(frozen=True, slots=True)
class PlanOperation:
    context: ApiContext
    ranch_id: str
    submission: Submission
    timeout_s: float = TIMEOUT_S

    def bind_key(self, key: str | None, content: object) -> "PlanOperation":
        """Return an operation that is refused if `key` was used with another `content`."""
        if self.submission.is_dry_run:
            return self
        request_hash = hashlib.sha256(json.dumps(content, sort_keys=True, default=str).encode()).digest()
        return replace(
            self, submission=replace(self.submission, idempotency_key=key, request_hash=request_hash)
        )

    def set_urgency(self, is_urgent: bool) -> "PlanOperation":
        return self.set_priority("urgent" if is_urgent else "preemptible")

    def set_priority(self, priority: Priority) -> "PlanOperation":
        return replace(self, submission=replace(self.submission, priority=priority))

    def set_plan_reuse(self, reuses_plans: bool) -> "PlanOperation":
        return replace(self, submission=replace(self.submission, reuses_plans=reuses_plans))

    def begin(self) -> AbstractAsyncContextManager[LockedRanch]:
        now = self.context.clock.get_time(self.ranch_id)
        return begin_submission(self.context.database, self.ranch_id, now, self.submission, self.timeout_s)

    async def run(
        self,
        save: Callable[Concatenate[LockedRanch, Submission, Arguments], Awaitable[Outcome]],
        *arguments: Arguments.args,
        **keywords: Arguments.kwargs,
    ) -> Outcome:
        """Call `save`, unless an earlier attempt has succeeded. The ranch's owner then loads small edits."""
        submission = replace(self.submission, is_sole_change=True)
        async with self.begin() as ranch:
            outcome = await claim_submission(ranch, submission)
            outcome = outcome or await save(ranch, submission, *arguments, **keywords)
        collar_count = max((edit.collar_count for edit in outcome.edits), default=0)
        if 0 < collar_count <= _MAX_AWAITED_COLLAR_COUNT and not self.submission.is_dry_run:
            version = max(edit.version for edit in outcome.edits)
            await self.context.live_view.wait_for_version(self.ranch_id, version)
        return outcome

    async def recall_if_refused(self, attempt: Awaitable[Outcome]) -> Outcome:
        """Drafts depend on the time, positions and paddocks, so an earlier attempt may have been saved."""
        try:
            return await attempt
        except REFUSAL_ERRORS:
            async with self.context.read_ranch(self.ranch_id) as ranch:
                outcome = await find_outcome(ranch, self.submission)
            if outcome is None:
                raise
            return outcome


async def _create_operation(
    context: Context,
    caller: Caller,
    ranch_id: RanchId,
    attempt: KeyedAttempt,
    response: Response,
    dry_run: DryRun = False,
    expected_changes: Annotated[
        str | None, Query(max_length=4096, description="Save only if the change set has this `digest`.")
    ] = None,
) -> PlanOperation:
    if dry_run:
        response.status_code = 200
        return PlanOperation(context, ranch_id, Submission(caller.name, None, b"", True, expected_changes))
    key = attempt.request_id.hex() if attempt.key_id else None
    return PlanOperation(
        context, ranch_id, Submission(caller.name, key, b"", False, expected_changes, attempt)
    )


Operation = Annotated[PlanOperation, Depends(_create_operation)]


def select_deletion_body(response: Response, result: ResultT, is_dry_run: bool) -> ResultT | None:
    """A deletion is answered with 204, unless it is a dry run or has warnings."""
    if not (is_dry_run or result.warnings):
        return None
    response.status_code = 200
    return result
