"""An event loop whose clock jumps to its next timer, so that a run takes no real time and replays exactly."""

import asyncio
import selectors
from unittest.mock import patch

EPOCH = 1_800_000_000.0


class _JumpingSelector(selectors.SelectSelector):
    elapsed_s = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "every task waits, and no timer is set"
        self.elapsed_s += timeout
        return []


def run_in_virtual_time(coroutine):
    selector = _JumpingSelector()
    with (
        patch("time.monotonic", lambda: selector.elapsed_s),
        patch("time.time", lambda: EPOCH + selector.elapsed_s),
        asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner,
    ):
        return runner.run(coroutine)
