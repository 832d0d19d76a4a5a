"""Keeps at most one item of the backend in each device queue of The Things Stack.

The API cannot delete one item, so a removal lists the queue and writes the other services' items back. That
deletes an item that is pushed in between, and repeats one that is sent. The event stream reveals both, and
the queue is repaired (journal/shared-device-queue.md).
"""

import asyncio
import logging
from base64 import b64encode
from collections.abc import Iterable
from contextlib import closing, suppress
from weakref import WeakValueDictionary

import msgspec

from cuesta.integrations.errors import NetworkServerError, PermissionDeniedError
from cuesta.integrations.tts.api import DOWNLINK_PRIORITY, TtsApi, validate_identifier
from cuesta.integrations.tts.push_events import Item, PushEvents, get_item_key
from cuesta.lorawan.events import QueueUpdate

MAX_EVENT_DELAY_S = 8.0  # Some gateways acknowledge only after RX2.
_CLOSE_TIMEOUT_S = 3.0
_RETRY_DELAYS_S = (0, 0.1, 0.5, 2, 10, 30, 60, 120)
_REQUEUED_ID = "cuesta:requeued"  # A correlation id, so that the backend ignores its own events.


class _Queue(msgspec.Struct):
    downlinks: list[Item] = []


def _mark_requeued(item: Item) -> Item:
    return item | {"correlation_ids": sorted({*get_item_key(item), _REQUEUED_ID})}


def _has_any_key(item: Item, keys: Iterable[frozenset[str]]) -> bool:
    """A rewritten item keeps its correlation ids, and gains others."""
    return any(key and key <= get_item_key(item) for key in keys)


def _is_copy(item: Item, original: Item) -> bool:
    """Each write adds one id with this prefix. A sent event has further ids, of the transmission."""
    ids, original_ids = (
        {name for name in get_item_key(each) if name.startswith("as:downlink:")} for each in (item, original)
    )
    return bool(original_ids) and original_ids < ids


class TtsQueueApi:
    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        self._api = TtsApi(url, key, timeout_s)
        self._url, self._key, self._timeout_s = url, key, timeout_s
        self._repairs: set[asyncio.Task[None]] = set()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    def get_application_id(self, queue_address: str) -> str:
        """Since version 3.35.2, pushes and replacements are limited per application."""
        return queue_address.partition("/")[0]

    async def update_queue(self, update: QueueUpdate) -> None:
        application_id, _, device_id = update.queue_address.partition("/")
        path = (
            f"as/applications/{validate_identifier(application_id)}"
            f"/devices/{validate_identifier(device_id)}/down"
        )
        item = {"f_port": update.port, "frm_payload": update.payload, "priority": DOWNLINK_PRIORITY}
        own_items = [] if update.payload is None else [item]
        try:
            queued_items = await self._fetch_queue(path) if update.may_be_queued else []
        except PermissionDeniedError as error:
            await self._push_items(path, own_items)
            raise PermissionDeniedError(
                f"superseded fragments stay queued until the API key can read application traffic: {error}"
            ) from None
        payloads = [each.get("frm_payload") for each in queued_items if each.get("f_port") == update.port]
        if not payloads:
            await self._push_items(path, own_items)
        elif update.payload is None or (
            update.must_replace and payloads != [b64encode(update.payload).decode()]
        ):
            await self._replace_own_items(path, update, own_items)

    async def aclose(self) -> None:
        if self._repairs:
            await asyncio.wait(self._repairs, timeout=_CLOSE_TIMEOUT_S)
        for repair in self._repairs:
            repair.cancel()
        await self._api.aclose()

    def _get_lock(self, path: str) -> asyncio.Lock:
        """Held from a listing to its replacement, which would otherwise undo another repair."""
        return self._locks.setdefault(path, asyncio.Lock())

    async def _replace_own_items(self, path: str, update: QueueUpdate, own_items: list[Item]) -> None:
        events = await PushEvents.subscribe(self._url, self._key, update.queue_address, self._timeout_s)
        # Cancelling the update must not abandon a replacement that has begun.
        listed_items: list[Item] = []
        replacement = asyncio.create_task(self._rewrite_queue(path, update.port, own_items, listed_items))
        repair = asyncio.create_task(
            self._restore_deleted_items(path, update.port, events, replacement, listed_items)
        )
        self._repairs.add(repair)
        repair.add_done_callback(self._repairs.discard)
        await asyncio.shield(replacement)

    async def _rewrite_queue(
        self, path: str, port: int, own_items: list[Item], listed_items: list[Item]
    ) -> None:
        async with self._get_lock(path):
            listed_items += await self._fetch_queue(path)
            kept_items = [_mark_requeued(each) for each in listed_items if each.get("f_port") != port]
            await self._replace_items(path, kept_items + own_items)

    async def _restore_deleted_items(
        self,
        path: str,
        port: int,
        events: PushEvents,
        replacement: asyncio.Task[None],
        listed_items: list[Item],
    ) -> None:
        with closing(events), suppress(OSError):
            await asyncio.wait([replacement])
            if replacement.exception():  # The server may still apply a request that has timed out.
                await asyncio.sleep(MAX_EVENT_DELAY_S)
            known_keys = set(map(get_item_key, listed_items))
            while True:
                item, is_sent = await asyncio.wait_for(events.read_item(), MAX_EVENT_DELAY_S)
                key = get_item_key(item)
                if item.get("f_port") == port or not key:
                    continue
                if is_sent:
                    await self._remove_copies(path, item)
                elif key not in known_keys and _REQUEUED_ID not in key:
                    await self._restore_item(path, port, item, known_keys)
                    known_keys.add(key)

    async def _remove_copies(self, path: str, sent_item: Item) -> None:
        """An item that was sent between a listing and its replacement has been written back."""
        with suppress(NetworkServerError):
            async with self._get_lock(path):
                queue = await self._fetch_queue(path)
                kept_items = [_mark_requeued(each) for each in queue if not _is_copy(each, sent_item)]
                if len(kept_items) < len(queue):
                    await self._replace_items(path, kept_items)

    async def _restore_item(
        self, path: str, port: int, item: Item, earlier_keys: set[frozenset[str]]
    ) -> None:
        for delay_s in _RETRY_DELAYS_S:
            await asyncio.sleep(delay_s)
            with suppress(NetworkServerError):
                async with self._get_lock(path):
                    await self._insert_item(path, port, item, earlier_keys)
                return
        logging.getLogger(__name__).error("cannot push item %s to %s again", item["correlation_ids"], path)

    async def _insert_item(self, path: str, port: int, item: Item, earlier_keys: set[frozenset[str]]) -> None:
        """Unless `item` is queued, insert it before the items that were pushed after it."""
        queue = await self._fetch_queue(path)
        if any(_has_any_key(each, [get_item_key(item)]) for each in queue):
            return
        later = [
            each for each in queue if each.get("f_port") != port and not _has_any_key(each, earlier_keys)
        ]
        # A push could be overtaken. The caller restores what this replacement deletes in turn.
        items = [*(each for each in queue if each not in later), item, *later]
        await self._replace_items(path, list(map(_mark_requeued, items)))

    async def _fetch_queue(self, path: str) -> list[Item]:
        content = await self._api.send_request("GET", path)
        try:
            return msgspec.json.decode(content or b"{}", type=_Queue).downlinks
        except ValueError as error:
            raise NetworkServerError(f"{path} is not a downlink queue: {error}") from None

    async def _replace_items(self, path: str, items: list[Item]) -> None:
        await self._api.send_request("POST", f"{path}/replace", {"downlinks": items})

    async def _push_items(self, path: str, items: list[Item]) -> None:
        if items:
            await self._api.send_request("POST", f"{path}/push", {"downlinks": items})
