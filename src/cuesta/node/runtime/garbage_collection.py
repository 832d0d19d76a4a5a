"""Keeps the pauses of Python's garbage collector short, or else rare (journal/webhook-cost.md).

The collector runs when allocations exceed deallocations by a threshold. An uplink replaces as many objects as
it creates, so the young generation would grow to the state of every collar before it is collected. The
collector also takes those replacements for growth, and would traverse the whole heap every minute or two.
"""

import asyncio
import gc
import sys
import time
from collections.abc import Callable
from functools import partial

YOUNG_COLLECTION_INTERVAL_S = 0.25
# The default of 700 would traverse each batch of webhooks and contacts, shortly before it is freed.
_MAX_YOUNG_OBJECT_COUNT = 5000
_UNREACHABLE_THRESHOLD = 2**30
FULL_COLLECTION_CHECK_INTERVAL_S = 60.0
# A full collection takes 0.5 to 0.9 s with 170,000 collars (journal/overload-on-many-nodes.md). It runs after
# this multiple of its duration, or once the heap has grown by this factor, as after many reloads.
FULL_COLLECTION_IDLE_RATIO = 2000
MAX_HEAP_GROWTH = 1.25


class FullCollections:
    def __init__(self) -> None:
        self._block_count = 0  # After the latest collection
        self._due_at = 0.0

    def collect_if_due(self) -> None:
        started_at = time.monotonic()
        if started_at >= self._due_at or sys.getallocatedblocks() > MAX_HEAP_GROWTH * self._block_count:
            gc.collect()
            self._block_count = sys.getallocatedblocks()
            self._due_at = started_at + FULL_COLLECTION_IDLE_RATIO * (time.monotonic() - started_at)


def limit_collection_pauses() -> None:
    gc.set_threshold(_MAX_YOUNG_OBJECT_COUNT, 1, _UNREACHABLE_THRESHOLD)
    _call_periodically(partial(gc.collect, 1), YOUNG_COLLECTION_INTERVAL_S)
    _call_periodically(FullCollections().collect_if_due, FULL_COLLECTION_CHECK_INTERVAL_S)


def _call_periodically(function: Callable[[], object], interval_s: float) -> None:
    function()
    asyncio.get_running_loop().call_later(interval_s, _call_periodically, function, interval_s)
