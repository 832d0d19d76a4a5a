"""Splits work on a whole ranch's rows, so that it does not delay the webhooks on the same event loop."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import TypeVar

BATCH_SIZE = 1000  # A few milliseconds of work.
BATCH_INTERVAL_S = 0.001  # A request takes several loop iterations, and sleep(0) would run only one.

Item = TypeVar("Item")


async def iterate_batches(items: Sequence[Item]) -> AsyncIterator[list[Item]]:
    """Yield `items` in order, and run the event loop between batches."""
    for start in range(0, len(items), BATCH_SIZE):
        if start:
            await asyncio.sleep(BATCH_INTERVAL_S)
        yield list(items[start : start + BATCH_SIZE])
