"""Chooses the hint that tells a collar when, and with how much power, to report after a fragment."""

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.lorawan.sensitivity import GATEWAY_SENSITIVITY_DBM
from cuesta.protocol.fragment import HINT_ACKNOWLEDGEMENT_COUNTS, PollHint
from cuesta.protocol.intervals import MIN_INTERVAL_S
from cuesta.reconciler.downlinks.answers import Answer
from cuesta.reconciler.transfers.delivery import Delivery

_ACKNOWLEDGEMENT_COUNT = 2  # A lost acknowledgement costs a whole idle interval.
_MIN_LEFT_BEHIND_S = 900.0
_PROMPT_UPLINK_S = int(MIN_INTERVAL_S)
_MIN_PROMPT_SLOT_COUNT = 3  # With fewer free slots, the next fragment would probably have to wait.
_COLLIDING_FRAMES_PER_UPLINK = 1.08
_MIN_LOW_POWER_MARGIN_DB = 30  # With less power, the animal can still walk to five times its distance.
_MIN_LOW_POWER_BACKLOG_S = 900.0  # With less, the gain is not worth the positions that are lost.


def choose_hint(delivery: Delivery, answer: Answer) -> PollHint:
    # The two bytes of a timed hint can lengthen a frame by 7%, which matters where airtime is the limit.
    is_timed = delivery.accepts_timed_hint and not answer.gateways[0].is_short_of_airtime
    if delivery.missing_count > 1:
        has_free_slots = answer.routes[0].free_slot_count >= _MIN_PROMPT_SLOT_COUNT
        return PollHint(next_uplink_s=_PROMPT_UPLINK_S if is_timed and has_free_slots else None)
    lowers_power = delivery.accepts_timed_hint and _should_lower_power(answer)
    next_uplink_s = _PROMPT_UPLINK_S if is_timed or lowers_power else None
    count = HINT_ACKNOWLEDGEMENT_COUNTS[-1] if _is_left_behind(delivery, answer) else _ACKNOWLEDGEMENT_COUNT
    return PollHint(None, count, next_uplink_s, lowers_power)


def _is_left_behind(delivery: Delivery, answer: Answer) -> bool:
    """A collar that still waits long after the groups is rarely heard, and competes with few others."""
    gateway = answer.gateways[0]
    return (
        delivery.collar.uplink_at - delivery.queued_at > _MIN_LEFT_BEHIND_S
        and gateway.schedule.last_group_frame_at > delivery.queued_at
        and gateway.backlog_s < MINUTE_S
    )


def _should_lower_power(answer: Answer) -> bool:
    """The stronger frame survives a collision, so a finished collar gives way to those that still wait."""
    gateway = answer.gateways[0]
    spreading_factor = answer.uplink.spreading_factor
    return (
        spreading_factor > 7  # At SF7, the network server's ADR already removes spare power.
        and gateway.frame_gap.value > _COLLIDING_FRAMES_PER_UPLINK
        and gateway.backlog_s > _MIN_LOW_POWER_BACKLOG_S
        and answer.candidates[0].signal_dbm
        > GATEWAY_SENSITIVITY_DBM[spreading_factor] + _MIN_LOW_POWER_MARGIN_DB
    )
