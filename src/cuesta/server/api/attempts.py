"""Identifies the attempts of a write, and answers a refusal only when no other attempt can succeed."""

import hashlib
import json
import time
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Annotated

from fastapi import Depends, Header, Request, Response

from cuesta.server.api.problems import REFUSAL_ERRORS, convert_error
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import AlreadyAppliedError, PreemptedError, RecordedRefusalError
from cuesta.storage.ranches.attempts import Attempt, record_refusal

RESTART_WINDOW_S = 10.0  # A later restart of an import could exceed the load balancer's read timeout.

IdempotencyKey = Annotated[str | None, Header(alias="Idempotency-Key", max_length=255, pattern=r"^[ -~]+$")]
_AttemptTime = Annotated[
    float | None,
    Header(alias="Attempt-Time", allow_inf_nan=False, description="When it was sent, in Unix seconds."),
]


async def _identify_attempt(
    request: Request, key: IdempotencyKey = None, sent_at: _AttemptTime = None
) -> Attempt | None:
    if key is None:
        return None
    head = json.dumps([key, request.method, request.scope["path"], request.query_params.multi_items()])
    attempt = Attempt(hashlib.sha256(head.encode() + await request.body()).digest(), sent_at or time.time())
    request.state.attempt = attempt
    return attempt


KeyedAttempt = Annotated[Attempt | None, Depends(_identify_attempt)]


async def run_attempt(
    database: Database, request: Request, handle_request: Callable[[Request], Awaitable[Response]]
) -> Response:
    """Call `handle_request`, and again if it was preempted, or refused although another attempt succeeded."""
    restart_deadline = time.monotonic() + RESTART_WINDOW_S
    is_applied = False
    request.state.attempt = None
    while True:
        try:
            return await handle_request(request)
        except PreemptedError:
            if time.monotonic() >= restart_deadline:
                raise
        except REFUSAL_ERRORS as error:
            if is_applied:
                raise AlreadyAppliedError from error
            if await _confirm_refusal(database, request, error):
                raise
            is_applied = True


async def _confirm_refusal(database: Database, request: Request, error: Exception) -> bool:
    """Return False if another attempt of `request` has been applied."""
    attempt = request.state.attempt
    is_dry_run = request.query_params.get("dry_run") == "true"
    if attempt is None or is_dry_run or isinstance(error, RecordedRefusalError):
        return True
    failure = convert_error(error)
    is_final = failure.status_code != HTTPStatus.TOO_MANY_REQUESTS
    return await record_refusal(database, attempt, failure.to_json(), is_final)
