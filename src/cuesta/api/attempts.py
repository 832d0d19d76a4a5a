"""Identifies the attempts of a write, and answers a refusal only when no other attempt can succeed."""

import hashlib
import json
import os
import time
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Annotated

from fastapi import Depends, Header, Request, Response

from cuesta.api.load_balancers import Stamp
from cuesta.api.problems import REFUSAL_ERRORS, convert_error
from cuesta.api.stalled_writes import PAUSE_REASON, Arrival
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import (
    AlreadyAppliedError,
    OvertakenAttemptError,
    PreemptedError,
    StaleAttemptError,
)
from cuesta.storage.ranches.attempts import UNKEYED_ID_BYTES, Attempt, record_refusal

RESTART_WINDOW_S = 10.0  # A later restart of an import could exceed the load balancer's read timeout.

IdempotencyKey = Annotated[str | None, Header(alias="Idempotency-Key", max_length=255, pattern=r"^[ -~]+$")]
_AttemptTime = Annotated[
    float | None,
    Header(alias="Attempt-Time", allow_inf_nan=False, description="When it was sent, in Unix seconds."),
]


async def _identify_attempt(
    request: Request, key: IdempotencyKey = None, sent_at: _AttemptTime = None
) -> Attempt:
    """A write without a key is the only attempt of its request."""
    path = request.scope["path"]
    ranch_id = request.path_params.get("ranch_id", "")
    received_at = request.scope["read_at"]
    request_id = os.urandom(UNKEYED_ID_BYTES)
    if key:
        head = json.dumps([key, request.method, path, request.query_params.multi_items()])
        request_id = hashlib.sha256(head.encode() + await request.body()).digest()
    clock_id = ""
    if not sent_at:
        sent_at, clock_id = Stamp.parse_headers(request.headers) or (received_at, "")
    attempt = Attempt(
        request_id,
        sent_at,
        clock_id,
        ranch_id,
        received_at,
        # Only a repetition tells a slow clock from a delay, and a release must not wait for one.
        is_send_time_binding=key is not None and path != f"/v1/ranches/{ranch_id}/release",
        max_wait_s=request.scope["arrival"].max_wait_s,
        find_interruption=request.scope.get("find_interruption"),
        key_id=hashlib.sha256(json.dumps([key, request.method, path]).encode()).digest() if key else None,
    )
    request.state.attempt = attempt if key else None
    return attempt


KeyedAttempt = Annotated[Attempt, Depends(_identify_attempt)]


async def run_attempt(
    database: Database, request: Request, handle_request: Callable[[Request], Awaitable[Response]]
) -> Response:
    """Call `handle_request`, and again if it was preempted, or refused although another attempt succeeded."""
    restart_deadline = time.monotonic() + RESTART_WINDOW_S
    is_applied = False
    request.state.attempt = None
    request.scope.setdefault("read_at", time.time())
    if request.scope.setdefault("arrival", Arrival(time.monotonic())).was_paused:
        # Its transaction could only confirm this, and some routes claim no request.
        raise StaleAttemptError(PAUSE_REASON)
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
    # A load balancer repeats an attempt that it has abandoned on another node, with the same send time.
    is_abandoned = isinstance(error, StaleAttemptError) and not isinstance(error, OvertakenAttemptError)
    if attempt is None or is_dry_run or is_abandoned:
        return True
    failure = convert_error(error)
    is_final = failure.status_code not in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
    return await record_refusal(database, attempt, failure.to_json(), is_final)
