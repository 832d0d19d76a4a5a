"""The route class of every API operation: it authorizes a request before it reads a bounded body."""

from collections.abc import Callable, Coroutine
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import Any
from urllib.parse import quote, unquote

from fastapi import APIRouter, Request, Response, params
from fastapi.dependencies.utils import get_flat_params
from fastapi.routing import APIRoute
from pydantic_core import from_json
from starlette.routing import Match
from starlette.types import Message, Receive, Scope

from cuesta.api.access import authorize_request
from cuesta.api.attempts import run_attempt
from cuesta.api.context import ApiContext, get_context
from cuesta.api.problems import ProblemError, convert_http_error
from cuesta.geometry.errors import quote_value
from cuesta.schema.base import MAX_JSON_BYTES, MAX_JSON_DELIMITER_COUNT, MAX_UPLOAD_BYTES, Page
from cuesta.service import overload
from cuesta.service.http.asgi import HttpError, receive_within

RANCH_PATH = "/ranches/{ranch_id}"

FILE_BODY = {
    "requestBody": {
        "required": True,
        "content": {"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}},
    }
}


class _StrictJsonRequest(Request):
    async def json(self) -> Any:
        """Unlike the standard parser, this one refuses lone surrogates and over 200 levels of nesting."""
        body = await self.body()
        if sum(map(body.count, b",[{")) > MAX_JSON_DELIMITER_COUNT:
            raise ProblemError(413, "too_large", f"the body has more than {MAX_JSON_DELIMITER_COUNT} values")
        try:
            return from_json(body, cache_strings="keys")
        except ValueError as error:
            raise ProblemError(422, "invalid_json", f"the body is not valid JSON: {error}") from None


def _refuse_unknown_parameters(unknown_names: set[str]) -> None:
    """Ignoring a misspelled `dry_run` would move a herd, and ignoring a filter would give a wrong answer."""
    if unknown_names:
        detail = f"this operation has no query parameter {quote_value(min(unknown_names))}"
        raise ProblemError(422, "invalid_request", detail)


async def _refuse_body_fields(request: Request) -> None:
    """FastAPI ignores the body of an operation that declares none."""
    if (await request.body()).strip() and (body := await request.json()) not in (None, {}):
        content = f"the field {quote_value(next(iter(body)))}" if isinstance(body, dict) else "a body"
        detail = f"this operation takes only query parameters, but the request has {content}"
        raise ProblemError(422, "invalid_request", detail)


class GuardedRoute(APIRoute):
    max_body_bytes = MAX_JSON_BYTES
    requires_token = True

    def matches(self, scope: Scope) -> tuple[Match, Scope]:
        """Keep an escaped slash, which an ear tag can have, within its segment of the path."""
        raw_path = (scope.get("raw_path") or b"").decode("latin-1")
        if "%2f" not in raw_path.lower():
            return super().matches(scope)
        path = "/".join(quote(unquote(segment), safe="") for segment in raw_path.split("/"))
        match, child_scope = super().matches({**scope, "path": path})
        parameters = child_scope.get("path_params", {})
        parameters.update({name: unquote(value) for name, value in parameters.items()})
        return match, child_scope

    def get_route_handler(self) -> Callable[[Request], Coroutine[Any, Any, Response]]:
        handle_request = super().get_route_handler()
        parameter_names = {
            field.alias
            for field in get_flat_params(self.dependant)
            if not isinstance(field.field_info, params.Path | params.Header)
        }
        if isinstance(self.response_model, type) and issubclass(self.response_model, Page):
            parameter_names.add("limit")  # Clients page through all lists alike, also those of one page.
        has_body = bool(self.body_field) or "requestBody" in (self.openapi_extra or {})

        async def guard_request(request: Request) -> Response:
            if self.requires_token:
                await authorize_request(request)
            self._check_body_size(int(request.headers.get("Content-Length", 0)))
            if self.body_field and "json" not in request.headers.get("Content-Type", "json").lower():
                raise ProblemError(415, "unsupported_media_type", "Content-Type must be application/json")
            _refuse_unknown_parameters(request.query_params.keys() - parameter_names)
            async with self._acquire_slot(request):
                request = _StrictJsonRequest(request.scope, self._limit_body(request.receive))
                if request.method != "GET" and not has_body:
                    await _refuse_body_fields(request)
                return await run_attempt((await get_context(request)).database, request, handle_request)

        return guard_request

    def _acquire_slot(self, request: Request) -> AbstractAsyncContextManager[None]:
        return nullcontext()

    def _limit_body(self, receive: Receive) -> Receive:
        byte_count = 0

        async def receive_within_limit() -> Message:
            nonlocal byte_count
            try:
                message = await receive_within(receive, overload.API_BODY_TIMEOUT_S)
            except HttpError as error:  # FastAPI passes only an HTTPException through its body parser.
                raise convert_http_error(error) from None
            byte_count += len(message.get("body", b""))
            self._check_body_size(byte_count)
            return message

        return receive_within_limit

    def _check_body_size(self, byte_count: int) -> None:
        if byte_count > self.max_body_bytes:
            raise ProblemError(413, "too_large", f"the body exceeds the limit of {self.max_body_bytes} bytes")


class SecretRoute(GuardedRoute):
    """Its handler checks the bearer secret, which is an invitation's code or a token that can have ended."""

    max_body_bytes = 1024
    requires_token = False


class UploadRoute(GuardedRoute):
    max_body_bytes = MAX_UPLOAD_BYTES

    def _acquire_slot(self, request: Request) -> AbstractAsyncContextManager[None]:
        if not overload.is_bulk_request(request.scope):
            return nullcontext()
        context: ApiContext = request.app.state.context
        return context.upload_slots.acquire(overload.get_body_size(request.scope))


def create_router(
    tag: str, prefix: str = RANCH_PATH, route_class: type[GuardedRoute] = GuardedRoute
) -> APIRouter:
    return APIRouter(prefix=f"/v1{prefix}", tags=[tag], route_class=route_class)
