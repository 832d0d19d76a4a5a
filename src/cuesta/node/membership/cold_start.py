"""Keeps the first node that is ready after a stop of the whole cluster from loading every ranch."""

import time
from collections.abc import Collection
from math import inf

from cuesta.node.runtime.ranch_slots import SHARED_SLOT_COUNT
from cuesta.service.overload import DELIVERY_POOL_SIZE

# A node waits this long for each collar of its own, which is a few times what loading one takes.
WAIT_PER_COLLAR_S = 2e-4
MAX_WAIT_S = 30.0
# While no node serves, webhooks are lost. So further standby copies are loaded after the port has opened.
STANDBY_LOAD_TIME_S = 1.0
# With two loads at a time, both the nodes and the store were half idle. No receipt needs a connection yet.
LOAD_CONCURRENCY = DELIVERY_POOL_SIZE - 1


class ColdStart:
    """The nodes at `awaited_addresses` keep their ranches although they are not live yet."""

    def __init__(self) -> None:
        self.awaited_addresses: set[str] = set()
        self.standby_load_time_s = inf  # Beside live nodes, the next one can stop as soon as this one serves.
        self.load_concurrency = SHARED_SLOT_COUNT
        self._deadline = inf

    def begin(self, peer_addresses: Collection[str], live_addresses: Collection[str]) -> None:
        """Call before loading. Beside a live node, the ranches of absent ones are taken over already."""
        self.awaited_addresses = set() if live_addresses else set(peer_addresses)
        self.standby_load_time_s = inf if live_addresses else STANDBY_LOAD_TIME_S
        self.load_concurrency = SHARED_SLOT_COUNT if live_addresses else LOAD_CONCURRENCY
        self._deadline = inf

    def finish_loading(self, registered_addresses: Collection[str], owned_collar_count: int) -> None:
        """A node that has not registered by now is not starting."""
        self.awaited_addresses.intersection_update(registered_addresses)
        self._deadline = time.monotonic() + min(WAIT_PER_COLLAR_S * owned_collar_count, MAX_WAIT_S)

    def is_overdue(self) -> bool:
        return bool(self.awaited_addresses) and time.monotonic() > self._deadline

    def update_awaited(self, live_addresses: Collection[str]) -> None:
        if self.is_overdue():
            self.awaited_addresses.clear()
        self.awaited_addresses.difference_update(live_addresses)
