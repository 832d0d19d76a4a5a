"""Distinguishes a live report from a replay where frame counters cannot.

That is so after a counter reset without a rejoin, and after a restore that has lost the order of uplinks. If
such a report would end an escape or make a herd ready, the collar gets a challenge. Its nonce changes with
each escaped report and each restore, so no earlier uplink can contain the answer.
"""

from cuesta.protocol.fragment import NO_HINT, Transfer
from cuesta.protocol.report import Containment
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.collars.storage_probe import build_nonce_transfer, plan_challenge
from cuesta.reconciler.collars.uplink_order import MIN_RESTART_DURATION_S


def build_liveness_challenge(collar: CollarState, now: float) -> bytes | None:
    """Return the payload of a challenge if the collar's latest report needs one."""
    record, active = collar.record, collar.active
    may_have_returned = (
        record.is_escaped
        and collar.order.may_be_replay
        and active is not None
        and active.containment in (Containment.CONTAINED, Containment.NO_FENCE)
    )
    if not (may_have_returned or may_precede_restore(collar, now)) or has_answered_challenge(collar):
        return None
    return plan_challenge(_build_transfer(collar)).build_payload(record.key, record.dev_eui, 0, NO_HINT)


def has_answered_challenge(collar: CollarState) -> bool:
    return collar.reported_transfer == _build_transfer(collar)


def may_precede_restore(collar: CollarState, now: float) -> bool:
    """Return whether the latest report agrees with a restored receipt, but can be from before the restore.

    A sequence of reports that lasts as long as a restart needs no challenge, because a live uplink would have
    interrupted a replay. A busy gateway therefore delays no herd for longer than that.
    """
    record, active = collar.record, collar.active
    if not (record.order_lost_at and active and active.receipt.version == record.confirmed_version):
        return False
    observation = collar.observation
    return not (
        (observation.version_reported_at or 0) >= record.order_lost_at
        or now - (observation.first_arrived_at or now) >= MIN_RESTART_DURATION_S
        or has_answered_challenge(collar)
    )


def _build_transfer(collar: CollarState) -> Transfer:
    return build_nonce_transfer(f"{collar.order.escape_timestamp} {collar.record.order_lost_at}")
