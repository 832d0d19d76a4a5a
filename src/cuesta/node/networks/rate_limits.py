"""Gives emergency releases the first claim on a network server's rate limit.

After a refusal, every node holds back its own ordinary items of that application, while a release tries
again. The server's allowance accumulates meanwhile, so the pause costs no throughput, and the nodes need no
coordination (journal/networks.md).
"""

from collections.abc import Awaitable, Callable

from cuesta.domain.clock import Clock
from cuesta.integrations.errors import RateLimitedError
from cuesta.lorawan.events import QueueUpdate

PAUSE_S = 5.0
_RELEASE_RETRY_DURATION_S = 4.0  # With the recommended RX1 delay, a later item misses its windows.
_MIN_RETRY_INTERVAL_S = 0.5  # The server rounds its advice down to whole seconds.

_UpdateQueue = Callable[[str, QueueUpdate], Awaitable[None]]


class RateLimits:
    def __init__(self, update_queue: _UpdateQueue, clock: Clock) -> None:
        self._update_queue = update_queue
        self._clock = clock
        self._pause_ends: dict[str, float] = {}  # The key is that of `_get_application`.

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> None:
        """Raise NetworkServerError if the update fails. Only pushes count against an application's limit."""
        if self._pause_ends and update.payload and not update.is_release:
            application = _get_application(ranch_id, update)
            if self._clock.get_time(ranch_id) < self._pause_ends.get(application, 0.0):
                raise RateLimitedError(f"request not sent: {application} is at its rate limit")
            self._pause_ends.pop(application, None)
        try:
            await self._update_queue(ranch_id, update)
        except RateLimitedError as error:
            deadline = self._clock.get_time(ranch_id) + _RELEASE_RETRY_DURATION_S
            await self._handle_refusal(ranch_id, update, error, deadline)

    async def _handle_refusal(
        self, ranch_id: str, update: QueueUpdate, refusal: RateLimitedError, deadline: float
    ) -> None:
        now = self._clock.get_time(ranch_id)
        if update.payload:
            self._pause_ends[_get_application(ranch_id, update)] = now + PAUSE_S
        retry_at = now + max(refusal.retry_after_s, _MIN_RETRY_INTERVAL_S)
        if not update.is_release or retry_at > deadline:
            raise refusal
        try:
            async with await self._clock.start_timer(ranch_id, retry_at):
                await self._update_queue(ranch_id, update)
        except RateLimitedError as error:
            await self._handle_refusal(ranch_id, update, error, deadline)


def _get_application(ranch_id: str, update: QueueUpdate) -> str:
    """Only the addresses of The Things Stack name an application."""
    application_id, separator, _ = update.queue_address.partition("/")
    return f"application {application_id}" if separator else f"ranch {ranch_id}"
