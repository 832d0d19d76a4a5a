"""Determines by the cluster's clocks when a write was sent. `storage.ranches.attempts` decides on it.

A request that a process reads just after a pause can have been sent at any time since the pause began.
"""

import time
from contextlib import suppress
from math import nan
from typing import NamedTuple

from starlette.datastructures import Headers
from starlette.types import Scope

from cuesta.api.load_balancers import PROBE_INTERVAL_S, LoadBalancers, Stamp
from cuesta.service.runtime.clock import MAX_SKEW_S
from cuesta.service.runtime.loop_monitor import Pause
from cuesta.storage.ranches.attempts import BACKLOG_DURATION_S

PAUSE_REASON = "a node or a load balancer was paused"


class Arrival(NamedTuple):
    read_at: float  # A value of time.monotonic().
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
    may_be_new_release = False
    if stamp and follows_pause(stamp.forwarded_at - clock_offset_s, pause):
        pause = await load_balancers.find_pause(stamp, default=pause)
        may_be_new_release = scope["path"].endswith("/release")
    if pause is None or follows_pause(sent_at, pause) or _is_due_to_load(pause, node_pause):
        return Arrival(read_at)
    if may_be_new_release and not pause.started_at <= sent_at <= pause.ended_at:
        # A missing or wrong Attempt-Time is no reason to refuse a release.
        return Arrival(read_at, max_wait_s=read_at - pause.started_at - PROBE_INTERVAL_S)
    return Arrival(read_at, was_paused=True)


def _is_due_to_load(pause: Pause, node_pause: Pause) -> bool:
    """A stall of this node also interrupts its probes, and so looks like a pause of the load balancer."""
    if node_pause.is_certain:
        return not pause.is_certain and node_pause.ended_at < pause.started_at
    distance_s = abs(pause.started_at - node_pause.started_at) + abs(pause.ended_at - node_pause.ended_at)
    return not pause.is_certain or distance_s < 2 * BACKLOG_DURATION_S


def has_paused(arrival: Arrival, node_pause: Pause, lost_time_s: float) -> bool:
    """Return whether a pause has ended since the write was sent.

    `lost_time_s` is what the database's clock has gained on this node's since before `arrival`. Only that
    shows the pause of a virtual machine whose clocks stood still.
    """
    was_node_paused = node_pause.is_certain and node_pause.ended_at > arrival.read_at
    return arrival.was_paused or was_node_paused or lost_time_s > MAX_SKEW_S
