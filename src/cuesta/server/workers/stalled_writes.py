"""Determines by the cluster's clocks when a write was sent. `storage.ranches.attempts` decides on it.

A request that a process reads just after a pause can have been sent at any time since the pause began.
"""

import asyncio
import time
from contextlib import suppress
from math import nan
from typing import NamedTuple

from starlette.datastructures import Headers
from starlette.types import Receive, Scope

from cuesta.server.membership.load_balancers import PROBE_INTERVAL_S, LoadBalancers, Stamp
from cuesta.server.runtime.clock import MAX_SKEW_S
from cuesta.server.runtime.loop_monitor import Pause
from cuesta.storage.ranches.attempts import BACKLOG_DURATION_S

PAUSE_REASON = "a node or a load balancer was paused"


class Arrival(NamedTuple):
    read_at: float  # This is a value of time.monotonic().
    was_paused: bool = False  # It counts as sent before the end of a pause.
    max_wait_s: float = 0.0  # It may be new, or may have waited this long.


async def determine_arrival(scope: Scope, node_pause: Pause, load_balancers: LoadBalancers) -> Arrival:
    """Call when the request has just been read. `node_pause` is this node's latest."""
    read_at = time.monotonic()
    if scope["method"] in ("GET", "HEAD"):
        return Arrival(read_at)
    clock_offset_s = time.time() - read_at
    headers = Headers(scope=scope)
    sent_at = nan
    with suppress(ValueError):  # The API refuses an invalid Attempt-Time.
        sent_at = float(headers.get("attempt-time", nan)) - clock_offset_s

    def follows_pause(timestamp: float, pause: Pause | None) -> bool:
        return pause is None or abs(read_at - timestamp) <= read_at - pause.ended_at

    pause = node_pause if read_at - node_pause.ended_at <= BACKLOG_DURATION_S else None
    stamp = Stamp.parse_headers(headers)
    if stamp is None or not follows_pause(stamp.forwarded_at - clock_offset_s, pause):
        return Arrival(read_at, was_paused=not follows_pause(sent_at, pause))
    pause = await load_balancers.find_pause(stamp, default=pause)
    if pause is None or follows_pause(sent_at, pause):
        return Arrival(read_at)
    if scope["path"].endswith("/release") and not pause.started_at <= sent_at <= pause.ended_at:
        # A missing or wrong Attempt-Time is no reason to refuse a release.
        return Arrival(read_at, max_wait_s=read_at - pause.started_at - PROBE_INTERVAL_S)
    return Arrival(read_at, was_paused=True)


async def find_interruption(
    arrival: Arrival, node_pause: Pause, lost_time_s: float, receive: Receive
) -> str | None:
    """Return what has separated the write from its client. This discards its unread body.

    `lost_time_s` is what the database's clock has gained on this node's since before `arrival`. Only that
    shows the pause of a virtual machine whose clocks stood still.
    """
    if arrival.was_paused or node_pause.ended_at > arrival.read_at or lost_time_s > MAX_SKEW_S:
        return PAUSE_REASON
    with suppress(TimeoutError):
        async with asyncio.timeout(0):
            while (await receive())["type"] != "http.disconnect":
                pass
        return "its connection was closed"
    return None
