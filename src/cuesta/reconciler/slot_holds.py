"""Holds a gateway's last free slot for a collar whose next report is due.

The last collars of a herd report too rarely to win a slot from the next herd, and each miss costs them an
idle interval. Their reports are periodic, so a slot is kept free for the minute in which one is expected.
"""

from itertools import takewhile
from math import inf

from msgspec import Struct

from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.gateways import Gateway

IDLE_INTERVAL_S = 300.0
_TOLERANCE_S = 33.0  # The report's jitter, and a margin.


class _Hold(Struct, frozen=True, gc=False):
    gateway: Gateway | None
    expected_at: float
    rank: float


class SlotHolds:
    def __init__(self) -> None:
        self._holds: dict[str, _Hold] = {}  # By DevEUI, earliest first.

    def add_hold(self, delivery: Delivery, now: float) -> None:
        hold = _Hold(delivery.gateway, now + IDLE_INTERVAL_S, _get_rank(delivery))
        self._holds[delivery.collar.record.dev_eui] = hold

    def remove_hold(self, delivery: Delivery) -> None:
        self._holds.pop(delivery.collar.record.dev_eui, None)

    def is_held_against(self, delivery: Delivery, gateway: Gateway, now: float) -> bool:
        due_holds = list(
            takewhile(lambda item: item[1].expected_at < now + _TOLERANCE_S, self._holds.items())
        )
        for dev_eui, hold in due_holds:
            if hold.expected_at < now - _TOLERANCE_S:
                del self._holds[dev_eui]
            elif hold.gateway is gateway and hold.rank < _get_rank(delivery):
                return True
        return False


def _get_rank(delivery: Delivery) -> float:
    return -inf if delivery.assignment.urgent else delivery.queued_at
