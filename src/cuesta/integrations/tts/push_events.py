"""Observes the items that other services push to one device's queue, through the server's event stream."""

import asyncio
from contextlib import ExitStack
from typing import Any, Self

import msgspec

from cuesta.integrations.errors import NetworkServerError
from cuesta.network.line_stream import LineStream, open_line_stream

Item = dict[str, Any]

# The first has the plain payload, but precedes the server's decision. The second has it encrypted.
_RECEIVED, _QUEUED = "as.down.data.receive", "as.down.data.forward"
_SENT = "as.down.data.sent.forward"


class _Event(msgspec.Struct):
    name: str
    data: Item = {}


class _Message(msgspec.Struct):
    result: _Event


def get_item_key(item: Item) -> frozenset[str]:
    """The server gives each pushed item a correlation id of its own."""
    return frozenset(item.get("correlation_ids", ()))


class PushEvents:
    def __init__(self, stream: LineStream) -> None:
        self._stream = stream
        self._received_items: dict[frozenset[str], Item] = {}
        self._queued_keys: set[frozenset[str]] = set()

    @classmethod
    async def subscribe(cls, url: str, key: str, queue_address: str, timeout_s: float) -> Self:
        """Return once the server has confirmed the subscription."""
        application_id, _, device_id = queue_address.partition("/")
        ids = {"application_ids": {"application_id": application_id}, "device_id": device_id}
        body = msgspec.json.encode(
            {"identifiers": [{"device_ids": ids}], "names": [_RECEIVED, _QUEUED, _SENT]}
        )
        try:
            with ExitStack() as cleanup:
                events = cls(await open_line_stream(f"{url}/api/v3/events", key, body, timeout_s))
                cleanup.callback(events.close)
                await asyncio.wait_for(events._read_event(), timeout_s)
                cleanup.pop_all()
        except OSError as error:
            raise NetworkServerError(
                f"a superseded fragment stays queued, because POST {url}/api/v3/events failed: {error!r}"
            ) from None
        return events

    async def read_item(self) -> tuple[Item, bool]:
        """Return the next queued or sent item, and whether it was sent. Raise OSError after the last."""
        while True:
            event = await self._read_event()
            if event.name == _SENT:
                return event.data.get("downlink_sent", {}), True
            key = get_item_key(event.data)
            if event.name == _RECEIVED:
                self._received_items[key] = event.data
            elif event.name == _QUEUED:
                self._queued_keys.add(key)
            if key in self._queued_keys and key in self._received_items:
                return self._received_items.pop(key), False

    def close(self) -> None:
        self._stream.transport.abort()

    async def _read_event(self) -> _Event:
        while (line := await self._stream.read_line()).isspace():
            pass
        try:
            return msgspec.json.decode(line, type=_Message).result
        except ValueError:
            raise ConnectionError(f"the stream has no event: {line[:300]!r}") from None
