"""Converts every failure of a request to RFC 9457 problem details."""

import asyncio
import errno
from collections.abc import Mapping, Sequence
from contextlib import suppress
from http import HTTPStatus
from typing import Any, TypeVar

import structlog
from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from pydantic import ValidationError
from starlette.exceptions import HTTPException

from cuesta.geometry.errors import InputError, InputTooLargeError
from cuesta.schema.base import FieldError, Problem, RequestModel, convert_validation_errors, summarize_errors
from cuesta.service.http.asgi import HttpError
from cuesta.storage import errors

RequestT = TypeVar("RequestT", bound=RequestModel)

logger = structlog.get_logger()

PROBLEM_MEDIA_TYPE = "application/problem+json"

# A failed attempt is cheap, and a short interval resumes edits as soon as a failover ends.
_PROBE_TIMEOUT_S = 0.4  # The load balancer waits for a second longer than the database's timeout.
_UNAVAILABLE_RETRY_AFTER_S = 1
_EXHAUSTION_ERRNOS = {errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN, errno.ENOSPC, errno.EDQUOT}
_READ_TIMEOUT = "read_timeout", "the database is available, but it is busy or this read is too large"
_WRITE_TIMEOUT = "write_timeout", "the database is available, but it or the ranch is busy; repeat the write"

_STORAGE_PROBLEMS: dict[type[Exception], tuple[int, str]] = {
    errors.ForbiddenError: (403, "forbidden"),
    errors.NotFoundError: (404, "not_found"),
    errors.ConflictError: (409, "conflict"),
    errors.InvalidInputError: (422, "invalid_request"),
    errors.IdempotencyKeyReusedError: (422, "idempotency_key_reused"),
    errors.BackpressureError: (429, "too_many_edits"),
    errors.QueueFullError: (429, "queue_full"),
}


class ProblemError(HTTPException):
    def __init__(
        self,
        status: int,
        code: str,
        detail: str,
        headers: Mapping[str, str] | None = None,
        field_errors: Sequence[FieldError] = (),
        parameters: Mapping[str, object] | None = None,
    ) -> None:
        super().__init__(status, detail, headers)
        title = HTTPStatus(status).phrase
        self.problem = Problem(
            title=title,
            status=status,
            detail=detail,
            code=code,
            parameters=dict(parameters or {}),
            errors=list(field_errors),
        )

    def to_json(self) -> dict[str, Any]:
        """Return the arguments that construct this error again."""
        arguments = self.problem.model_dump(mode="json", exclude={"type", "title"})
        return {"field_errors": arguments.pop("errors"), "headers": self.headers, **arguments}


REFUSAL_ERRORS = (ProblemError, InputError, errors.RequestError)


def validate_input(model: type[RequestT], value: object, source: str) -> RequestT:
    """Validate outside FastAPI, as in a worker thread. ``source`` names the body, row or feature."""
    try:
        return model.model_validate(value, from_attributes=True)
    except ValidationError as error:
        field_errors = convert_validation_errors(error.errors())
        detail = f"{source}: {summarize_errors(field_errors)}"
        raise ProblemError(422, "invalid_request", detail, None, field_errors) from None


def add_problem_handlers(app: FastAPI) -> None:
    # Starlette raises an error again after the handler of Exception, so the server logs only unexpected ones.
    expected_types = (
        HTTPException,
        HttpError,
        RequestValidationError,
        InputError,
        errors.RequestError,
        errors.StoreUnavailableError,
    )
    for error_type in (*expected_types, Exception):
        app.add_exception_handler(error_type, _build_response)


async def _explain_timeout(request: Request, error: Exception) -> ProblemError | None:
    """A request can exceed its timeout through its own size or a lock, while the database works."""
    if not isinstance(error, errors.StoreTimeoutError):
        return None
    with suppress(TimeoutError):
        async with asyncio.timeout(_PROBE_TIMEOUT_S):
            if await request.app.state.context.database.can_commit():
                logger.warning("api_store_timeout", cause=str(error))
                code, detail = _READ_TIMEOUT if request.method == "GET" else _WRITE_TIMEOUT
                return ProblemError(503, code, detail, {"Retry-After": str(_UNAVAILABLE_RETRY_AFTER_S)})
    return None


async def _build_response(request: Request, error: Exception) -> Response:
    failure = await _explain_timeout(request, error) or convert_error(error)
    return Response(
        failure.problem.model_dump_json(), failure.status_code, failure.headers, PROBLEM_MEDIA_TYPE
    )


def convert_error(error: Exception) -> ProblemError:
    match error:
        case ProblemError():
            return error
        case HTTPException(status_code=status):
            return ProblemError(status, HTTPStatus(status).name.lower(), error.detail, error.headers)
        case HttpError():
            return convert_http_error(error)
        case OSError() if error.errno in _EXHAUSTION_ERRNOS:
            detail = f"the node has run out of a resource: {error.strerror}"
            return convert_http_error(
                HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "resources_exhausted", detail)
            )
        case RequestValidationError():
            field_errors = convert_validation_errors(error.errors())
            return ProblemError(422, "invalid_request", summarize_errors(field_errors), None, field_errors)
        case InputError():
            status = 413 if isinstance(error, InputTooLargeError) else 422
            return ProblemError(status, error.code, str(error), parameters=error.parameters)
        case errors.StoreUnavailableError():
            return _convert_outage(error)
        case errors.RecordedRefusalError():
            return ProblemError(**error.refusal)
        case errors.StaleAttemptError():
            return ProblemError(
                503, "stale_attempt", str(error), {"Retry-After": str(_UNAVAILABLE_RETRY_AFTER_S)}
            )
        case errors.RequestError():
            return _convert_refusal(error)
    return ProblemError(500, "internal_error", "the request failed unexpectedly; see the node's log")


def _convert_refusal(error: errors.RequestError) -> ProblemError:
    status, code = next(_STORAGE_PROBLEMS[base] for base in type(error).__mro__ if base in _STORAGE_PROBLEMS)
    headers = {"Retry-After": str(error.retry_after_s)} if isinstance(error, errors.BackpressureError) else {}
    return ProblemError(status, error.code or code, str(error), headers, parameters=error.parameters)


def convert_http_error(error: HttpError) -> ProblemError:
    headers = {name.decode(): value.decode() for name, value in error.headers}
    return ProblemError(error.status, error.code, str(error), headers)


def _convert_outage(error: errors.StoreUnavailableError) -> ProblemError:
    # The cause names database hosts, and the caller may not be authenticated.
    logger.warning("api_store_unavailable", cause=str(error))
    headers = {"Retry-After": str(_UNAVAILABLE_RETRY_AFTER_S)}
    if isinstance(error, errors.OutcomeUnknownError):
        detail = "the outcome is unknown: the change may be saved; repeat it with the same Idempotency-Key"
        return ProblemError(503, "outcome_unknown", detail, headers)
    if isinstance(error, errors.PreemptedError):
        detail = "an urgent change to the ranch interrupted this attempt, which saved nothing; repeat it"
        return ProblemError(503, "preempted", detail, headers)
    if isinstance(error, errors.StoreDiskFullError):
        return ProblemError(503, "store_disk_full", "the database's disk is full", headers)
    return ProblemError(503, "store_unavailable", "the database is unavailable", headers)
