"""Keeps the pauses of Python's garbage collector short (journal/webhook-cost.md).

The collector runs when allocations exceed deallocations by a threshold. An uplink replaces as many objects as
it creates, so the young generation would grow to the state of every collar before it is collected.
"""

import asyncio
import gc

YOUNG_COLLECTION_INTERVAL_S = 0.25
# The default of 700 would traverse each batch of webhooks and contacts, shortly before it is freed.
_MAX_YOUNG_OBJECT_COUNT = 5000
# This takes two minutes. A full collection takes about 50 ms with 84,000 collars.
YOUNG_COLLECTIONS_PER_FULL = 480


def limit_collection_pauses() -> None:
    gc.set_threshold(_MAX_YOUNG_OBJECT_COUNT, 1, YOUNG_COLLECTIONS_PER_FULL)
    _collect_periodically()


def _collect_periodically() -> None:
    gc.collect(1)
    asyncio.get_running_loop().call_later(YOUNG_COLLECTION_INTERVAL_S, _collect_periodically)
