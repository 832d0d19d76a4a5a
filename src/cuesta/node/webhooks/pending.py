"""The outcome of a webhook that waits for commits or for its queue update, without a task or a timer."""

import asyncio
import time
from http import HTTPStatus
from math import inf
from typing import Any, Literal

from cuesta.node.ranches.registry import LoadedRanch
from cuesta.service.http.asgi import HttpError
from cuesta.service.overload import (
    HEARTBEAT_INTERVAL_S,
    RESPONSE_TIMEOUT_S,
    TICK_INTERVAL_S,
    WRITE_ALLOWANCE_S,
)

_COMMIT_TIMEOUT_S = RESPONSE_TIMEOUT_S - HEARTBEAT_INTERVAL_S  # The node then still names the cause.

WebhookOutcome = Literal["handled", "forwarded", "unknown_collar"]


def build_store_error(consequence: str) -> HttpError:
    detail = f"the database did not answer in time, so {consequence}"
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "store_unavailable", detail)


class PendingOutcome:
    """Succeeds only if all `commits` do. A queue update continues after the timeout, and cannot fail it."""

    __slots__ = ("_awaits_update", "_commits", "_ranch", "future", "started_at")

    def __init__(
        self, ranch: LoadedRanch, commits: list[asyncio.Future[Any]], awaits_update: bool, started_at: float
    ) -> None:
        self.future: asyncio.Future[WebhookOutcome] = asyncio.Future()
        self.started_at = started_at
        self._ranch = ranch
        self._commits = commits
        self._awaits_update = awaits_update
        ranch.waiting_webhook_count += 1
        for commit in commits:
            commit.add_done_callback(self._check_completion)

    def stop_awaiting_update(self) -> None:
        self._awaits_update = False
        self._check_completion()

    def _check_completion(self, _commit: object = None) -> None:
        if not self._awaits_update and all(map(asyncio.Future.done, self._commits)):
            self.resolve()

    def resolve(self) -> None:
        if self.future.done():
            return
        self._ranch.waiting_webhook_count -= 1
        if not self._commits or all(commit.done() and commit.result() for commit in self._commits):
            self.future.set_result("handled")
        else:
            self.future.set_exception(build_store_error("the report is not known to be durable"))


class Deadlines:
    def __init__(self) -> None:
        self.late_commit_at = -inf  # The latest time at which a commit had exceeded its allowance.
        self._outcomes: list[PendingOutcome] = []

    def add_outcome(self, outcome: PendingOutcome) -> None:
        if not self._outcomes:
            asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._expire_outcomes)
        self._outcomes.append(outcome)

    def _expire_outcomes(self) -> None:
        outcomes = self._outcomes
        self._outcomes = []
        now = time.monotonic()
        for outcome in outcomes:
            if now >= outcome.started_at + WRITE_ALLOWANCE_S:
                outcome.stop_awaiting_update()
                if not outcome.future.done():
                    self.late_commit_at = now
            if now >= outcome.started_at + _COMMIT_TIMEOUT_S:
                outcome.resolve()
            elif not outcome.future.done():
                self.add_outcome(outcome)
