"""Splits work on a whole ranch's rows, so that it does not delay the webhooks on the same event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import TypeVar

BATCH_SIZE = 1000  # One query handles this many rows.
_SLICE_SIZE = 50
_MAX_BLOCKING_TIME_S = 0.004
_PAUSE_S = 0.001  # A request takes several loop iterations, and sleep(0) would run only one.

Item = TypeVar("Item")


async def iterate_with_pauses(items: Iterable[Item], max_blocking_s: float = 0.001) -> AsyncIterator[Item]:
    """Yield `items` in order, and run the event loop whenever it was blocked for `max_blocking_s`."""
    pause_at = time.monotonic() + max_blocking_s
    for item in items:
        if time.monotonic() > pause_at:
            await asyncio.sleep(_PAUSE_S)
            pause_at = time.monotonic() + max_blocking_s
        yield item


def iterate_batches(items: Sequence[Item]) -> AsyncIterator[list[Item]]:
    """Apply `iterate_with_pauses` to consecutive slices of `items`."""
    starts = range(0, len(items), _SLICE_SIZE)
    slices = (list(items[start : start + _SLICE_SIZE]) for start in starts)
    return iterate_with_pauses(slices, _MAX_BLOCKING_TIME_S)
