"""Keeps consoles open with the requests of their ranch page, and times how soon each shows a receipt."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from random import Random

import msgspec
from msgspec import Struct

from cuesta.bench.samples import Samples
from cuesta.client.transport import ClientError, Request, RetryPolicy, Transport

# The next five constants restate poller.js, ranch-store.js and api.js of the console.
POLL_INTERVAL_S = 2.0
MIN_IDLE_S = 0.5
FEATURE_MAX_AGE_S = 30.0
FEATURE_COLLECTIONS = "paddocks", "hazards", "water-points"
PAGE_SIZE = "10000"

MAX_FINAL_WAIT_S = 10.0  # A receipt fails if a console lacks it this long after the end of the load.
_FIRST_LOAD_ATTEMPTS = 10


class _Collar(Struct, gc=False):
    dev_eui: str
    confirmed_version: int


class _CollarChanges(Struct):
    items: list[_Collar]
    has_more: bool
    cursor: str


class Console:
    def __init__(self, transport: Transport, ranch_id: str) -> None:
        self.samples = Samples()
        # Each DevEUI has the versions that this console lacks, with the time of their uplinks.
        self.awaited_receipts: dict[str, dict[int, float]] = {}
        self._transport = transport
        self._path = f"/v1/ranches/{ranch_id}"
        self._feed_query: dict[str, str] = {}
        self._confirmed_versions: dict[str, int] = {}

    def expect_receipt(self, dev_eui: str, version: int, scheduled_at: float) -> None:
        self.awaited_receipts.setdefault(dev_eui, {})[version] = scheduled_at
        self._record_shown_receipts(dev_eui)  # A poll can overtake the response to the webhook.

    async def load_state(self, has_features: bool) -> None:
        """Raise the first ClientError, once all requests have ended."""
        requests = [
            self._fetch(""),
            self._fetch("/herds", move_limit="1", limit=PAGE_SIZE),
            self._load_collars(),
            *(
                self._fetch(f"/{name}", limit=PAGE_SIZE)
                for name in ("gateways", *FEATURE_COLLECTIONS * has_features)
            ),
        ]
        for result in await asyncio.gather(*requests, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result

    async def poll_state(self, first_poll_at: float, features_expire_at: float) -> None:
        await asyncio.sleep(first_poll_at - time.monotonic())
        while True:
            started_at = time.monotonic()
            if has_features := started_at >= features_expire_at:
                features_expire_at = started_at + FEATURE_MAX_AGE_S
            with contextlib.suppress(ClientError):
                await self.load_state(has_features)
            await asyncio.sleep(max(MIN_IDLE_S, started_at + POLL_INTERVAL_S - time.monotonic()))

    async def _load_collars(self) -> None:
        has_more = True
        while has_more:
            page = msgspec.json.decode(
                await self._fetch("/collar-changes", **self._feed_query), type=_CollarChanges
            )
            has_more, self._feed_query = page.has_more, {"cursor": page.cursor}
            for collar in page.items:
                if collar.confirmed_version:
                    self._confirmed_versions[collar.dev_eui] = collar.confirmed_version
                    self._record_shown_receipts(collar.dev_eui)

    def _record_shown_receipts(self, dev_eui: str) -> None:
        for version, scheduled_at in self.awaited_receipts.pop(dev_eui, {}).items():
            if version <= self._confirmed_versions.get(dev_eui, 0):
                self.samples.record_success(scheduled_at, time.monotonic())
            else:
                self.awaited_receipts.setdefault(dev_eui, {})[version] = scheduled_at

    async def _fetch(self, path: str, **query: str) -> bytes:
        return await self._transport.send_request(Request("GET", self._path + path, query))


class Consoles:
    """The consoles of one load generator."""

    def __init__(self, random_generator: Random) -> None:
        self._random_generator = random_generator
        self._by_ranch: dict[str, list[Console]] = {}
        self._consoles: list[Console] = []

    async def open_consoles(self, urls: list[str], token: str, ranch_id: str, count: int) -> None:
        """Make the first load of `count` consoles, which use a farmer's `token`."""
        shuffled_urls = self._random_generator.sample(urls, len(urls))
        transport = Transport(shuffled_urls, token, RetryPolicy(timeout_s=0), None)
        consoles = self._by_ranch[ranch_id] = [Console(transport, ranch_id) for _ in range(count)]
        self._consoles += consoles
        for console in consoles:
            for remaining_count in reversed(range(_FIRST_LOAD_ATTEMPTS)):
                try:
                    await console.load_state(has_features=True)
                    break
                except ClientError:
                    if not remaining_count:
                        raise
                    await asyncio.sleep(POLL_INTERVAL_S)

    def expect_receipt(self, ranch_id: str, dev_eui: str, version: int, scheduled_at: float) -> None:
        for console in self._by_ranch.get(ranch_id, ()):
            console.expect_receipt(dev_eui, version, scheduled_at)

    @contextlib.asynccontextmanager
    async def measure_consoles(self, samples: Samples) -> AsyncIterator[None]:
        """Poll from the start of `samples` on, and after the context until every receipt is shown."""
        draw = self._random_generator.uniform
        async with asyncio.TaskGroup() as tasks:
            polls = []
            for console in self._consoles:
                console.samples = samples
                times = (
                    samples.started_at + draw(0, span_s) for span_s in (POLL_INTERVAL_S, FEATURE_MAX_AGE_S)
                )
                polls.append(tasks.create_task(console.poll_state(*times)))
            yield
            deadline = time.monotonic() + MAX_FINAL_WAIT_S
            while time.monotonic() < deadline and any(console.awaited_receipts for console in self._consoles):  # noqa: ASYNC110
                await asyncio.sleep(MIN_IDLE_S)
            for poll in polls:
                poll.cancel()
        for console in self._consoles:
            for receipts in console.awaited_receipts.values():
                for scheduled_at in receipts.values():
                    samples.record_failure(scheduled_at)
