"""An HTTP/1.1 response without an end, read line by line on a connection of its own."""

import asyncio
from http import HTTPStatus
from typing import cast
from urllib.parse import quote, urlsplit

import httptools

from cuesta.network.origin import Origin


class LineStream(asyncio.Protocol):
    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self._body = asyncio.StreamReader()

    async def read_line(self) -> bytes:
        """Raise OSError if the response has ended, or has another status than 200."""
        try:
            return await self._body.readuntil()
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            raise ConnectionError("the stream ended") from None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._body.set_exception(ConnectionError(f"the response is not valid HTTP/1.1: {error}"))

    def connection_lost(self, error: Exception | None) -> None:
        self._body.feed_eof()

    def on_headers_complete(self) -> None:
        if (status := self._parser.get_status_code()) != HTTPStatus.OK:
            self._body.set_exception(ConnectionError(f"the response has status {status}"))

    def on_body(self, body: bytes) -> None:
        self._body.feed_data(body)

    def on_message_complete(self) -> None:
        self.transport.close()


async def open_line_stream(url: str, token: str, json_body: bytes, timeout_s: float) -> LineStream:
    """POST `json_body` to `url`. The caller must close the result's `transport`."""
    origin = Origin(url)
    stream = await origin.connect(LineStream, timeout_s)
    head = (
        f"POST {quote(urlsplit(url).path, safe='/%')} HTTP/1.1\r\nHost: {origin.authority}\r\n"
        f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
        f"Content-Length: {len(json_body)}\r\n\r\n"
    )
    stream.transport.write(head.encode() + json_body)
    return stream
