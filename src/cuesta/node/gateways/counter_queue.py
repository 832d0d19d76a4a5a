"""The counter reads that wait for one network server. A read needs no task and no future of its own."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice, zip_longest

from msgspec import Struct

from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.reconciler.airtime.overdue_uplinks import MAX_UNREAD_AGE_S, READ_DELAY_S
from cuesta.service.runtime.tasks import BackgroundTasks

# A server gets one batch at a time. By default, ChirpStack has 10 database connections for all of its work,
# so an enqueue can wait for three reads.
MAX_BATCH_SIZE = 32
# A long backlog doubles the batches, because a read that is dropped costs airtime for an hour.
_LONG_BACKLOG_LENGTH = 2000
READ_INTERVAL_S = 2  # A due read can wait this long before it joins the queue.
# A later owner would not know of a read that is older, so its uplink is then charged durably instead.
MAX_WAIT_S = MAX_UNREAD_AGE_S - READ_DELAY_S - READ_INTERVAL_S

ReadResult = DownlinkCounters | NetworkServerError | None  # None means that the read was not sent.
ResultHandler = Callable[[str, ReadResult], None]


class _Read(Struct, gc=False):
    dev_eui: str
    handle_result: ResultHandler
    deadline: float
    is_complete: asyncio.Event | None = None  # The last read of each call of `read_counters` has this.


class CounterQueue:
    """`fetch_counters` returns the results of a prefix of its DevEUIs."""

    def __init__(
        self, fetch_counters: Callable[[list[str]], Awaitable[Sequence[ReadResult]]], tasks: BackgroundTasks
    ) -> None:
        self._fetch_counters = fetch_counters
        self._tasks = tasks
        self._reads: deque[_Read] = deque()

    async def read_counters(self, dev_euis: list[str], handle_result: ResultHandler) -> None:
        """Call `handle_result` once for each DevEUI, with a result that was requested after this call."""
        if dev_euis:
            if not self._reads:
                self._tasks.start(self._run_batches())
            deadline = asyncio.get_running_loop().time() + MAX_WAIT_S
            self._reads += [_Read(dev_eui, handle_result, deadline) for dev_eui in dev_euis]
            is_complete = self._reads[-1].is_complete = asyncio.Event()
            await is_complete.wait()

    async def _run_batches(self) -> None:
        while reads := self._reads:
            batch_size = MAX_BATCH_SIZE * (2 if len(reads) > _LONG_BACKLOG_LENGTH else 1)
            batch = list(islice(reads, batch_size))
            now = asyncio.get_running_loop().time()
            results: Sequence[ReadResult] = ()
            if batch[0].deadline < now:
                batch = [read for read in batch if read.deadline < now]
                await asyncio.sleep(0)  # Thousands can expire together.
            else:
                try:
                    results = await self._fetch_counters([read.dev_eui for read in batch])
                except Exception as error:
                    self._tasks.record_failure("fetch_counters", error)
            for _, result in zip_longest(batch, results):
                self._finish_read(result)

    def _finish_read(self, result: ReadResult) -> None:
        read = self._reads.popleft()
        try:
            read.handle_result(read.dev_eui, result)
        except Exception as error:  # The uplink then stays charged, and the other reads continue.
            self._tasks.record_failure("read_counters", error)
        if read.is_complete:
            read.is_complete.set()
