"""Chooses each collar's poll hint from its own uplink loss, its cell's loss and its gateway's backlog."""

from math import ceil, inf
from statistics import fmean

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.lorawan.sensitivity import GATEWAY_SENSITIVITY_DBM
from cuesta.protocol.fragment import (
    HINT_ACKNOWLEDGEMENT_COUNTS,
    HINT_INTERVALS_S,
    POWER_REDUCTION_DB,
    PollHint,
)
from cuesta.reconciler.scheduling.scheduler import Opportunity

_CONGESTED_FRAMES_PER_UPLINK = 1.5
_SLOW_POLL_MARGIN = 12.0
_WEAKNESS_EXPONENT = 3
# This is the backlog per frame per uplink. With more backlog, a regular report acknowledges in time.
_REPEAT_BACKLOG_S = 2400.0
_ACCEPTED_LOSS_FACTOR = 0.2  # This is relative to the frames that the cell loses per uplink.
_MIN_ACCEPTED_LOSS = 0.004
_PROMPT_UPLINK_S = 10  # This is just after the receive windows have closed.
_MIN_PROMPT_SLOT_COUNT = 3  # With fewer free slots, the next fragment would probably have to wait.
_SLOT_MARGIN_S = 0.1  # The next report may be shorter, and so end earlier.
_COLLIDING_FRAMES_PER_UPLINK = 1.08
_MIN_LOW_POWER_MARGIN_DB = 20  # The animal can walk to five times its distance from the gateway.
_MIN_LOW_POWER_BACKLOG_S = 900.0  # With less, the gain is not worth the positions that are lost.
# At SF7, the network server's ADR already removes spare power.
_MIN_LOW_POWER_SIGNALS_DBM = {
    spreading_factor: sensitivity_dbm + POWER_REDUCTION_DB + _MIN_LOW_POWER_MARGIN_DB
    for spreading_factor, sensitivity_dbm in GATEWAY_SENSITIVITY_DBM.items()
    if spreading_factor > 7
}


def choose_hint(opportunity: Opportunity) -> PollHint:
    delivery, gateway = opportunity.delivery, opportunity.best_gateway
    load = opportunity.frames_per_uplink, gateway.frame_gap.value, opportunity.backlog_s
    # The two bytes of a timed hint can lengthen a frame by 7%, which matters where airtime is the limit.
    is_timed = delivery.accepts_timed_hint and not gateway.is_short_of_airtime
    if delivery.missing_count == 1:
        lowers_power = delivery.accepts_timed_hint and _should_lower_power(opportunity)
        next_uplink_s = _PROMPT_UPLINK_S if is_timed or lowers_power else None
        return PollHint(None, _choose_acknowledgement_count(*load), next_uplink_s, lowers_power)
    interval_s = _choose_interval_s(*load)
    return (
        PollHint(interval_s)
        if interval_s or not is_timed
        else PollHint(next_uplink_s=_book_slot(opportunity))
    )


def _should_lower_power(opportunity: Opportunity) -> bool:
    """The stronger frame survives a collision, so a finished collar gives way to those that still wait."""
    collar = opportunity.delivery.collar
    gateway = opportunity.best_gateway
    return (
        gateway.frame_gap.value > _COLLIDING_FRAMES_PER_UPLINK
        and collar.link.signal_dbm.value > _MIN_LOW_POWER_SIGNALS_DBM.get(collar.spreading_factor, inf)
        and fmean(other.backlog_s for other in {gateway, *gateway.neighbours}) > _MIN_LOW_POWER_BACKLOG_S
    )


def _book_slot(opportunity: Opportunity) -> int | None:
    """Return the time until the gateway has a slot for which no other collar has been told to report."""
    route = opportunity.routes[0]
    now = opportunity.now
    if route.free_slot_count >= _MIN_PROMPT_SLOT_COUNT:
        return _PROMPT_UPLINK_S
    if route.gateway.downlink_limit == inf or opportunity.delivery.assignment.urgent:
        return None
    after = max(route.gateway.last_booked_slot_at, now + _PROMPT_UPLINK_S)
    delay_s = ceil(
        min(route.gateway.get_next_slot_time(after), route.start + MINUTE_S) - now + _SLOT_MARGIN_S
    )
    route.gateway.last_booked_slot_at = now + delay_s
    return delay_s


def _choose_interval_s(
    frames_per_uplink: float, cell_frames_per_uplink: float, backlog_s: float
) -> int | None:
    """Strong collars win collisions. Slowing them while there is time lets the weak ones be heard."""
    if cell_frames_per_uplink < _CONGESTED_FRAMES_PER_UPLINK:
        return None
    # Weakness is relative to the cell. An absolute measure would speed up all collars as congestion grows.
    weakness = frames_per_uplink / cell_frames_per_uplink
    max_interval_s = backlog_s / (_SLOW_POLL_MARGIN * weakness**_WEAKNESS_EXPONENT)
    return max((item for item in HINT_INTERVALS_S if item and item < max_interval_s), default=None)


def _choose_acknowledgement_count(
    frames_per_uplink: float, cell_frames_per_uplink: float, backlog_s: float
) -> int:
    """A lost acknowledgement costs a whole idle interval, but each repeat adds to the congestion."""
    if backlog_s > _REPEAT_BACKLOG_S * frames_per_uplink:
        return 1
    loss = 1 - 1 / frames_per_uplink
    accepted_loss = max(_ACCEPTED_LOSS_FACTOR * (cell_frames_per_uplink - 1), _MIN_ACCEPTED_LOSS)
    counts = [count for count in HINT_ACKNOWLEDGEMENT_COUNTS if loss**count <= accepted_loss]
    return min(counts, default=HINT_ACKNOWLEDGEMENT_COUNTS[-1])
