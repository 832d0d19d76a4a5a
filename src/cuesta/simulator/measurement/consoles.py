"""Keeps consoles open with the requests of their ranch page, and times how soon each shows a receipt."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from random import Random

import msgspec
from msgspec import Struct

from cuesta.client.transport import ClientError, Request, RetryPolicy, Transport
from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.measurement.samples import Samples
from cuesta.simulator.run.errors import SimulationError

# The next five constants restate subscription.js, ranch-store.js and api.js of the console.
RETRY_DELAY_S = 2.0
MAX_STREAM_DURATION_S = 1800
MAX_RESUMED_AGE_S = 60.0
FEATURE_COLLECTIONS = "paddocks", "hazards", "water-points"
PAGE_SIZE = "10000"

MAX_FINAL_WAIT_S = 10.0  # A receipt fails if a console lacks it this long after the end of the load.
MAX_OPENING_COUNT = 8  # A first message waits for the node's next poll, so one at a time takes a second each.
_FIRST_LOAD_TIMEOUT_S = 120.0
_FINAL_POLL_INTERVAL_S = 0.1


class _Collar(Struct, gc=False):
    dev_eui: str
    confirmed_version: int


class _CollarChanges(Struct):
    items: list[_Collar]
    has_more: bool
    cursor: str


class _RanchHeader(Struct):
    map_revision: str


class _ViewUpdate(Struct):
    collars: tuple[_Collar, ...] = ()
    cursor: str | None = None
    ranch: _RanchHeader | None = None


_decode_update = msgspec.json.Decoder(_ViewUpdate).decode


class Console:
    def __init__(self, transport: Transport, ranch_id: str) -> None:
        self.samples = Samples()
        self.has_loaded = asyncio.Event()
        self.last_error: ClientError | None = None
        # Each DevEUI has the versions that this console lacks, with the time of their uplinks.
        self.awaited_receipts: dict[str, dict[int, float]] = {}
        self._transport = transport
        self._path = f"/v1/ranches/{ranch_id}"
        self._feed_query: dict[str, str] = {}
        self._resumable_until = 0.0
        self._unshown_collars: list[_Collar] = []
        self._map_revision: str | None = None
        self._confirmed_versions: dict[str, int] = {}

    def expect_receipt(self, dev_eui: str, version: int, scheduled_at: float) -> None:
        self.awaited_receipts.setdefault(dev_eui, {})[version] = scheduled_at
        self._record_shown_receipts(dev_eui)  # A message can overtake the response to the webhook.

    async def follow_ranch(self, random_generator: Random) -> None:
        while True:
            started_at, retry_after_s = time.monotonic(), 0.0
            try:
                await self._follow_stream(round(MAX_STREAM_DURATION_S * random_generator.uniform(0.5, 1)))
            except ClientError as error:
                self.last_error, retry_after_s = error, error.attempt.retry_after_s or 0.0
            delay_s = RETRY_DELAY_S * random_generator.uniform(0.5, 1.5)
            await asyncio.sleep(max(started_at + delay_s - time.monotonic(), retry_after_s))

    async def _follow_stream(self, duration_s: int) -> None:
        if time.monotonic() > self._resumable_until:
            await self._fetch_missed_collars()
        request = Request(
            "GET", f"{self._path}/view/stream", self._feed_query | {"duration_s": str(duration_s)}
        )
        async with contextlib.aclosing(self._transport.stream_messages(request)) as messages:
            async for message in messages:
                update = _decode_update(message)
                if update.ranch and update.ranch.map_revision != self._map_revision:
                    for name in FEATURE_COLLECTIONS:
                        await self._fetch(f"/{name}", limit=PAGE_SIZE)
                    self._map_revision = update.ranch.map_revision
                if update.cursor:
                    self._feed_query = {"cursor": update.cursor}
                self._unshown_collars += update.collars
                self._show_collars()
                self.has_loaded.set()
                self._resumable_until = time.monotonic() + MAX_RESUMED_AGE_S
        self._resumable_until = 0.0

    async def _fetch_missed_collars(self) -> None:
        """The console shows them with the stream's first message."""
        has_more = True
        while has_more:
            page = msgspec.json.decode(
                await self._fetch("/collar-changes", **self._feed_query), type=_CollarChanges
            )
            has_more, self._feed_query = page.has_more, {"cursor": page.cursor}
            self._unshown_collars += page.items

    def _show_collars(self) -> None:
        for collar in self._unshown_collars:
            if collar.confirmed_version:
                self._confirmed_versions[collar.dev_eui] = collar.confirmed_version
                self._record_shown_receipts(collar.dev_eui)
        self._unshown_collars.clear()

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
        self._opening_slots = asyncio.Semaphore(MAX_OPENING_COUNT)
        self._by_ranch: dict[str, list[Console]] = {}
        self._consoles: list[Console] = []
        self._samples = Samples()
        self._tasks: list[asyncio.Task[None]] = []

    async def open_consoles(self, urls: list[str], token: str, ranch_id: str, count: int) -> None:
        """Return once `count` consoles, which use a farmer's `token`, show the ranch."""
        shuffled_urls = self._random_generator.sample(urls, len(urls))
        transport = Transport(shuffled_urls, token, RetryPolicy(timeout_s=0), None)
        consoles = self._by_ranch[ranch_id] = [Console(transport, ranch_id) for _ in range(count)]
        self._consoles += consoles
        await run_concurrently(self._open_console(console, ranch_id) for console in consoles)

    async def _open_console(self, console: Console, ranch_id: str) -> None:
        async with self._opening_slots:
            console.samples = self._samples
            self._tasks.append(asyncio.create_task(console.follow_ranch(self._random_generator)))
            try:
                await asyncio.wait_for(console.has_loaded.wait(), _FIRST_LOAD_TIMEOUT_S)
            except TimeoutError:
                raise SimulationError(
                    f"a console cannot load ranch {ranch_id}: {console.last_error}"
                ) from None

    def expect_receipt(self, ranch_id: str, dev_eui: str, version: int, scheduled_at: float) -> None:
        for console in self._by_ranch.get(ranch_id, ()):
            console.expect_receipt(dev_eui, version, scheduled_at)

    @contextlib.asynccontextmanager
    async def measure_consoles(self, samples: Samples) -> AsyncIterator[None]:
        """Record in `samples`, and wait after the context until every receipt is shown. Then close all."""
        self._samples = samples
        for console in self._consoles:
            console.samples = samples
        try:
            yield
            deadline = time.monotonic() + MAX_FINAL_WAIT_S
            while time.monotonic() < deadline and any(console.awaited_receipts for console in self._consoles):  # noqa: ASYNC110
                await asyncio.sleep(_FINAL_POLL_INTERVAL_S)
        finally:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
        for console in self._consoles:
            for receipts in console.awaited_receipts.values():
                for scheduled_at in receipts.values():
                    samples.record_failure(scheduled_at)
