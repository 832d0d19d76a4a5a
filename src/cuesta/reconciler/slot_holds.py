"""Holds a gateway's last free slot for a collar whose next report is due.

The last collars of a herd report too rarely to win a slot from the next herd, and each miss costs them an
idle interval. Their reports are periodic, so a slot is kept free for the minute in which one is expected.
"""

from itertools import takewhile

IDLE_INTERVAL_S = 300.0
_TOLERANCE_S = 33.0  # The report's jitter, and a margin.


class SlotHolds:
    def __init__(self) -> None:
        self._holds: dict[str, tuple[float, float]] = {}  # Expected time and rank by DevEUI, earliest first.

    def add_hold(self, dev_eui: str, rank: float, now: float) -> None:
        self._holds[dev_eui] = now + IDLE_INTERVAL_S, rank

    def remove_hold(self, dev_eui: str) -> None:
        self._holds.pop(dev_eui, None)

    def is_held_against(self, rank: float, now: float) -> bool:
        due_holds = list(takewhile(lambda item: item[1][0] < now + _TOLERANCE_S, self._holds.items()))
        for dev_eui, (expected_at, held_rank) in due_holds:
            if expected_at < now - _TOLERANCE_S:
                del self._holds[dev_eui]
            elif held_rank < rank:
                return True
        return False
