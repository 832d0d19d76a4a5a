"""The counter reads that wait for one network server. A read needs no task and no future of its own."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice, zip_longest

from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.service.runtime.tasks import BackgroundTasks

# A server gets one batch at a time. By default, ChirpStack has 10 database connections for all of its work,
# so an enqueue can wait for three reads.
MAX_BATCH_SIZE = 32
MAX_QUEUE_LENGTH = 4000
# A long backlog makes the batches larger, because a read that is dropped costs airtime for an hour.
_MAX_QUEUED_BATCH_COUNT = 64

ReadResult = DownlinkCounters | NetworkServerError | None  # None means that the read was not sent.
ResultHandler = Callable[[str, ReadResult], None]


class CounterQueue:
    """`fetch_counters` returns the results of a prefix of its DevEUIs."""

    def __init__(
        self, fetch_counters: Callable[[list[str]], Awaitable[Sequence[ReadResult]]], tasks: BackgroundTasks
    ) -> None:
        self._fetch_counters = fetch_counters
        self._tasks = tasks
        # The last read of each call of `read_counters` has the event for which that call waits.
        self._reads: deque[tuple[str, ResultHandler, asyncio.Event | None]] = deque()

    async def read_counters(self, dev_euis: list[str], handle_result: ResultHandler) -> None:
        """Call `handle_result` once for each DevEUI, with a result that was requested after this call."""
        free_count = MAX_QUEUE_LENGTH - len(self._reads)
        for dev_eui in dev_euis[free_count:]:
            handle_result(dev_eui, None)
        if accepted := dev_euis[:free_count]:
            if not self._reads:
                self._tasks.start(self._run_batches())
            is_complete = asyncio.Event()
            self._reads += [(dev_eui, handle_result, None) for dev_eui in accepted[:-1]]
            self._reads.append((accepted[-1], handle_result, is_complete))
            await is_complete.wait()

    async def _run_batches(self) -> None:
        while reads := self._reads:
            batch_size = max(MAX_BATCH_SIZE, len(reads) // _MAX_QUEUED_BATCH_COUNT)
            dev_euis = [dev_eui for dev_eui, _, _ in islice(reads, batch_size)]
            results: Sequence[ReadResult] = ()
            try:
                results = await self._fetch_counters(dev_euis)
            except Exception as error:
                self._tasks.record_failure("fetch_counters", error)
            for dev_eui, result in zip_longest(dev_euis, results):
                _, handle_result, is_complete = reads.popleft()
                try:
                    handle_result(dev_eui, result)
                except Exception as error:  # The uplink then stays charged, and the other reads continue.
                    self._tasks.record_failure("read_counters", error)
                if is_complete:
                    is_complete.set()
