"""The generator of `cuesta bench`, with changes of the network server's behaviour during a run."""

import asyncio
import math
import time
from dataclasses import replace

from cuesta.bench.generator import TICK_S, Generator
from cuesta.bench.http_pool import HttpPool

# This applies to all generators together, and is four times the default of The Things Stack.
BACKLOG_CONCURRENCY = 4096


class DisturbedGenerator(Generator):
    """Its rates count uplinks, whatever their number of copies."""

    _is_deduplicated = True

    async def register_fleet(self, target):
        self._target = target
        await super().register_fleet(target)

    async def set_deduplication(self, is_deduplicated):
        """This takes effect with the next phase."""
        self._is_deduplicated = is_deduplicated

    async def collect_backlog(self, duration_s):
        """Let the collars report for `duration_s` of their time, and keep the webhooks."""
        self._backlog = []
        fleet = self._fleet
        end_s = fleet.time_s + duration_s
        while fleet.time_s < end_s:
            device = fleet.pop_transmitter()
            now = self._publish_time(device)
            payload, _, _ = device.build_report(now, self._random_generator)
            path, [body] = self._server.receive_uplink(device, payload, now)
            self._backlog.append((path, body))
            device.open_window = None
            fleet.schedule_report(device)
        self._next_api_call_s = fleet.time_s

    async def send_backlog(self):
        """Post the kept webhooks as fast as they are answered. They count in no figure of the report."""
        concurrency = math.ceil(self._share * BACKLOG_CONCURRENCY)
        pool = HttpPool(self._target.webhook_urls, self._target.webhook_token, concurrency)
        for path, body in self._backlog:
            pool.post(path, body, time.monotonic(), lambda status, scheduled_at: None)
            while pool.unanswered_count >= concurrency:  # noqa: ASYNC110 - The pool has no event.
                await asyncio.sleep(TICK_S)
        return len(self._backlog)

    async def _run_phase(self, rate, scheduled_at, end_time):
        self._traffic = self._server._traffic = replace(self._traffic, is_deduplicated=self._is_deduplicated)
        await super()._run_phase(rate * self._traffic.copy_count, scheduled_at, end_time)
