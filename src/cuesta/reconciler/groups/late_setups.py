"""Continues set-ups during a rollout, where a gateway would otherwise need hours for unicast.

A set-up is one downlink, and a fence is two or more. That gains only if the new members share their frames,
so they wait until most of their group has joined (journal/last-collars.md).
"""

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.reconciler.groups.messages import can_share_body
from cuesta.reconciler.groups.roster import CYCLE_S, GroupState, Member, Roster
from cuesta.reconciler.transfers.delivery import Delivery

MAX_LATE_ATTEMPT_COUNT = 3  # A collar that misses more set-ups must not keep its group waiting.
_MIN_BACKLOG_S = 1800.0
_MIN_UNJOINED_COUNT = 6  # Fewer members need no more downlinks by unicast than for set-ups and a message.


def choose_late_setup(roster: Roster, member: Member, delivery: Delivery, now: float) -> bool:
    """Return whether the set-up of `member` should precede `delivery`, and record that."""
    gateway = delivery.gateway
    if not (
        gateway
        and gateway.backlog_s >= _MIN_BACKLOG_S
        and delivery.missing_count > 1
        and not (delivery.is_urgent or delivery.has_started)
        and can_share_body(delivery)
        and not any(uplink.is_urgent for uplink in gateway.expected_uplinks.list_uplinks(now, now + MINUTE_S))
    ):
        return False
    state = roster.get_state(member)
    collars = (collar for _, collar in roster.iterate_collars(state))
    if sum(not roster.find_joined_member(collar) for collar in collars) < _MIN_UNJOINED_COUNT:
        return False
    state.late_setup_at = member.late_setup_at = now
    return True


def awaits_late_setups(state: GroupState, member: Member, delivery: Delivery, now: float) -> bool:
    """Return whether `member` has joined during `delivery`, and others of its group are still joining."""
    return (
        now < state.late_setup_at + CYCLE_S / 2
        and member.late_setup_at >= delivery.queued_at
        and not (delivery.is_urgent or delivery.has_started or delivery.collar.group_progress)
    )
