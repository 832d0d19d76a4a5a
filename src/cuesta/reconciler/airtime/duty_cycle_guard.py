"""What the backend must reserve to keep the duty cycle where neither the server nor its gateways do.

A queue item outlives the node that enqueued it, and a later uplink can take it through another gateway,
sub-band and data rate. So an item normally expires before the next uplink, and its reservation covers the
server's choices for this one. Where enqueues miss their windows, an item lasts longer, and its reservation
covers every gateway that has heard the collar, in every sub-band, at the slowest data rate.
"""

from collections import defaultdict
from collections.abc import Sequence

from msgspec import Struct, field

from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.ledger import (
    FRAME_CHARGE_DURATION_S,
    LEASE_CHARGE_DURATION_S,
    MAX_ITEM_LIFETIME_S,
)
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.links.windows import Window, list_slowest_windows
from cuesta.reconciler.settings import DeliverySettings

ITEM_LIFETIME_S = 5.0  # With an RX1 delay of 5 s, the server reads the queue 4.3 s after an uplink.
_MIN_KNOWN_UPLINK_COUNT = 2  # One uplink does not show all gateways in a collar's range.
_MIN_TEST_INTERVAL_S = 2.0


class _CollarHistory(Struct):
    gateway_ids: set[str] = field(default_factory=set)
    uplink_count: int = 0


class DutyCycleGuard:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self._next_test_at = 0.0
        self._test_interval_s = _MIN_TEST_INTERVAL_S
        self._settings = settings
        self._gateways = gateways
        self._histories: defaultdict[str, _CollarHistory] = defaultdict(_CollarHistory)
        self._has_separate_copies = False  # A webhook then names only one of the server's choices.

    def record_receptions(self, collar: CollarState, is_new_uplink: bool) -> None:
        self._has_separate_copies |= collar.has_separate_copies
        history = self._histories[collar.record.dev_eui]
        history.uplink_count += is_new_uplink
        history.gateway_ids.update(reception.gateway_id for reception in collar.receptions)

    def extend_reservation(
        self,
        reservation: Reservation,
        collar: CollarState,
        windows: Sequence[Window],
        payload_bytes: int,
        are_items_late: bool,
    ) -> float:
        """Make `reservation` cover every way to send the item. Return its lifetime, or 0 if none fits."""
        can_expire = self._settings.profile.can_expire_items
        now = collar.uplink_at
        if are_items_late or not can_expire:
            slowest_windows = list_slowest_windows(self._settings)
            if self._cover_windows(reservation, collar, slowest_windows, payload_bytes, MAX_ITEM_LIFETIME_S):
                self._next_test_at = now + LEASE_CHARGE_DURATION_S
                return MAX_ITEM_LIFETIME_S
            if now < self._next_test_at or not can_expire:
                return 0.0
            # While no long-lived item fits, ever rarer short-lived ones test whether they are still late.
            self._next_test_at = now + self._test_interval_s
            self._test_interval_s = min(2 * self._test_interval_s, LEASE_CHARGE_DURATION_S)
        else:
            self._test_interval_s = _MIN_TEST_INTERVAL_S
        is_covered = self._cover_windows(reservation, collar, windows, payload_bytes, ITEM_LIFETIME_S)
        return ITEM_LIFETIME_S if is_covered else 0.0

    def _cover_windows(
        self,
        reservation: Reservation,
        collar: CollarState,
        windows: Sequence[Window],
        payload_bytes: int,
        lifetime_s: float,
    ) -> bool:
        history = self._histories[collar.record.dev_eui]
        now = collar.uplink_at
        covers_later_uplinks = lifetime_s > ITEM_LIFETIME_S
        gateway_ids = {gateway.gateway_id for gateway in reservation.candidates}
        if covers_later_uplinks or self._has_separate_copies:
            if history.uplink_count < _MIN_KNOWN_UPLINK_COUNT:
                return False
            gateway_ids |= history.gateway_ids
        airtimes_s = {}
        for gateway in map(self._gateways.table.__getitem__, sorted(gateway_ids)):
            for window in windows:
                airtime_s = window.compute_airtime_s(min(payload_bytes, window.payload_limit))
                if airtime_s > self._gateways.get_free_airtime_s(gateway, window.sub_band, now):
                    return False
                airtimes_s[gateway.get_account(window.sub_band)] = airtime_s
        reservation.airtimes_s = airtimes_s
        reservation.covers_later_uplinks = covers_later_uplinks
        reservation.charged_until = now + lifetime_s + FRAME_CHARGE_DURATION_S
        return True
