"""Limits the duration of blocking sends. A socket's timeout does not, because each byte restarts it."""

import asyncio
import threading
from collections.abc import Callable, Hashable
from concurrent.futures import Future

from cuesta.notifications.errors import DeliveryError


class SendThreads:
    """A thread cannot be cancelled, so each recipient has at most one, and none is taken from a pool."""

    def __init__(self) -> None:
        self._busy_recipients: set[Hashable] = set()

    async def run_send(self, recipient: Hashable, send: Callable[[], int], timeout_s: float) -> int:
        if recipient in self._busy_recipients:
            raise DeliveryError("the service has still not finished its answer to an earlier message")
        future: Future[int] = Future()
        future.set_running_or_notify_cancel()
        future.add_done_callback(lambda _: self._busy_recipients.remove(recipient))

        def complete_future() -> None:
            try:
                future.set_result(send())
            except Exception as error:
                future.set_exception(error)

        self._busy_recipients.add(recipient)
        try:
            threading.Thread(target=complete_future, daemon=True).start()
        except RuntimeError as error:  # The process has reached its limit of threads.
            future.set_exception(error)
        try:
            return await asyncio.wait_for(asyncio.wrap_future(future), timeout_s)
        except TimeoutError:
            raise DeliveryError(f"the service did not answer within {timeout_s:g} s") from None
