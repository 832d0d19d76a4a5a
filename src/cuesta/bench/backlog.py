"""The webhooks that a network server has kept during an outage, and sends beside the live ones."""

import asyncio
import math
import time
from collections import deque
from http import HTTPStatus

from cuesta.bench.http_pool import HttpPool
from cuesta.bench.plan import Target
from cuesta.simulator.measurement.samples import Samples

# This applies to all generators together, and is four times the default of The Things Stack.
BACKLOG_CONCURRENCY = 4096
_POLL_INTERVAL_S = 0.002


class Backlog:
    def __init__(self, target: Target, fleet_share: float) -> None:
        self.webhooks: deque[tuple[bytes, bytes, bytes | None]] = deque()  # Each is a path, body and token.
        self._concurrency = math.ceil(fleet_share * BACKLOG_CONCURRENCY)
        self.pool = HttpPool(target.webhook_urls, target.webhook_token, self._concurrency)

    async def send_webhooks(self, samples: Samples, start_time: float, end_time: float) -> None:
        """Post each webhook once, as fast as they are answered. The times are monotonic."""

        def record_response(status: int, sent_at: float) -> None:
            if status == HTTPStatus.NO_CONTENT:
                samples.record_success(sent_at, time.monotonic())
            else:
                samples.record_failure(sent_at)

        await asyncio.sleep(start_time - time.monotonic())
        while self.webhooks and (now := max(time.monotonic(), start_time)) < end_time:
            for _ in range(min(len(self.webhooks), self._concurrency - self.pool.unanswered_count)):
                path, body, token = self.webhooks.popleft()
                self.pool.post(path, body, now, record_response, token)
            await asyncio.sleep(_POLL_INTERVAL_S)
