"""A URL path of the API, with the encoding of requests to it and the decoding of their responses."""

from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass, field, replace
from typing import TypeVar
from urllib.parse import quote

import msgspec

from cuesta.client.transport import InvalidArgumentError, Request, Transport
from cuesta.schema.base import ItemT, Page, RequestModel, ResponseModel
from cuesta.schema.warnings import AssessedResult

ResponseT = TypeVar("ResponseT", bound=ResponseModel)


@dataclass(frozen=True, slots=True)
class Resource:
    transport: Transport
    path: str
    # These parameters are added to the query of every write.
    write_query: Mapping[str, object] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)  # Added by `get` and `write`.

    def __truediv__(self, segment: str) -> "Resource":
        return self.select_child(segment)

    def select_child(self, segment: str, *, allows_slash: bool = False) -> "Resource":
        # Even when escaped, these segments would address another resource.
        if segment in ("", ".", "..") or ("/" in segment and not allows_slash):
            raise InvalidArgumentError(f"{segment!r} is not a valid id")
        return replace(self, path=f"{self.path}/{quote(segment, safe='')}")

    async def download(self, **query: object) -> bytes:
        return await self.transport.send_request(Request("GET", self.path, _encode_query(query)))

    async def get(self, response_type: type[ResponseT], **query: object) -> ResponseT:
        request = Request("GET", self.path, _encode_query(query), expects_json=True, headers=self.headers)
        # For a response with many fences, this is a quarter faster than `model_validate_json`.
        return response_type.model_validate(msgspec.json.decode(await self.transport.send_request(request)))

    async def iterate(self, page_type: type[Page[ItemT]], **query: object) -> AsyncIterator[ItemT]:
        """Yield the items of every page, requesting each page when it is needed."""
        cursor = None
        while True:
            page = await self.get(page_type, cursor=cursor, **query)
            for item in page.items:
                yield item
            if (cursor := page.next_cursor) is None:
                return

    async def write(
        self,
        method: str,
        body: RequestModel | None,
        response_type: type[ResponseT],
        idempotency_key: str | None = None,
        **query: object,
    ) -> ResponseT:
        # Unset fields are omitted because an explicit null geometry removes a fence.
        content = None if body is None else body.model_dump_json(exclude_unset=True).encode()
        query |= self.write_query
        request = Request(
            method,
            self.path,
            _encode_query(query),
            content,
            idempotency_key=idempotency_key,
            headers=self.headers,
        )
        return await self._send_write(request, response_type)

    async def upload(self, content: bytes, response_type: type[ResponseT], **query: object) -> ResponseT:
        request = Request("POST", self.path, _encode_query(query), content, "application/octet-stream")
        return await self._send_write(request, response_type)

    async def delete_with_warnings(self, idempotency_key: str | None) -> AssessedResult:
        """The response has no body if there are no warnings."""
        content = await self.transport.send_request(
            Request("DELETE", self.path, _encode_query(self.write_query), idempotency_key=idempotency_key)
        )
        return AssessedResult.model_validate_json(content) if content else AssessedResult()

    async def delete(self, **query: object) -> None:
        await self.transport.send_request(Request("DELETE", self.path, _encode_query(query)))

    async def _send_write(self, request: Request, response_type: type[ResponseT]) -> ResponseT:
        content = await self.transport.send_request(replace(request, response_type=response_type))
        return response_type.model_validate_json(content)


def _encode_query(query: Mapping[str, object]) -> dict[str, str | list[str]]:
    """A list becomes a repeated parameter."""
    return {
        name: list(map(_encode_value, value)) if isinstance(value, list) else _encode_value(value)
        for name, value in query.items()
        if value is not None
    }


def _encode_value(value: object) -> str:
    return str(value).lower() if isinstance(value, bool) else str(value)
