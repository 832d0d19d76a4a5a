"""What the backend must do to keep the duty cycle behind a ChirpStack whose gateways do not enforce it.

A queue item outlives the node that enqueued it, and a later uplink can take it through another gateway,
sub-band and data rate. So an item normally expires before the next uplink, and its claim covers the server's
choices for this one. Where enqueues miss their windows, an item is carried over instead, and its claim covers
every gateway that has heard the collar, in every sub-band, at the slowest data rate.
"""

from collections import defaultdict
from collections.abc import Sequence
from math import inf

from msgspec import Struct, field

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.events import Reception
from cuesta.reconciler.airtime.gateways import RanchGateways
from cuesta.reconciler.airtime.ledger import (
    LEASE_CHARGE_DURATION_S,
    MAX_ITEM_LIFETIME_S,
    TRANSMIT_DELAY_S,
    AirtimeClaim,
)
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.links.routes import Router
from cuesta.reconciler.links.windows import Window, list_slowest_windows
from cuesta.reconciler.settings import DeliverySettings

ITEM_LIFETIME_S = 5.0  # With an RX1 delay of 5 s, the server reads the queue 4.3 s after an uplink.
_MIN_KNOWN_UPLINK_COUNT = 2  # One uplink does not show all gateways in a collar's range.
_MIN_TEST_INTERVAL_S = 2.0


class _CollarHistory(Struct):
    gateway_ids: set[str] = field(default_factory=set)
    uplink_count: int = 0


class DutyCycleGuard:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, router: Router) -> None:
        self.may_carry_over = True
        self._carry_over_refused_since = inf
        self._now = self._next_test_at = 0.0
        self._test_interval_s = _MIN_TEST_INTERVAL_S
        self._settings = settings
        self._gateways = gateways
        self._router = router
        self._histories: defaultdict[str, _CollarHistory] = defaultdict(_CollarHistory)
        self._has_separate_copies = False  # A webhook then names only one of the server's choices.

    def record_uplink(self, collar: CollarState) -> None:
        # Other traffic can fill one account of a carried-over claim for ever. Both lifetimes then alternate.
        refused_s = max(collar.uplink_at - self._carry_over_refused_since, 0.0)
        self.may_carry_over = refused_s // LEASE_CHARGE_DURATION_S % 2 == 0
        history = self._histories[collar.record.dev_eui]
        history.uplink_count += 1
        self._now = collar.uplink_at
        history.gateway_ids.update(reception.gateway_id for reception in collar.receptions)

    def record_copy(self, collar: CollarState) -> None:
        self._has_separate_copies |= collar.has_separate_copies
        if history := self._histories.get(collar.record.dev_eui):
            history.gateway_ids.update(reception.gateway_id for reception in collar.receptions)

    def select_lifetime_s(self, dev_eui: str, is_late: bool) -> float:
        """A collar's first uplink admits no carried-over item, so a few test whether `is_late` holds."""
        if not is_late:
            self._test_interval_s = _MIN_TEST_INTERVAL_S
            return ITEM_LIFETIME_S
        if self._histories[dev_eui].uplink_count >= _MIN_KNOWN_UPLINK_COUNT or self._now < self._next_test_at:
            return MAX_ITEM_LIFETIME_S
        self._next_test_at = self._now + self._test_interval_s
        self._test_interval_s *= 2
        return ITEM_LIFETIME_S

    def claim_airtime(
        self,
        collar: CollarState,
        candidates: Sequence[Reception],
        windows: Sequence[Window],
        payload_bytes: int,
        lifetime_s: float,
    ) -> AirtimeClaim | None:
        """Return the unpaid claim of an item that expires after `lifetime_s`, or None if it does not fit."""
        history, now = self._histories[collar.record.dev_eui], collar.uplink_at
        gateway_ids = {reception.gateway_id for reception in candidates}
        if lifetime_s == MAX_ITEM_LIFETIME_S or self._has_separate_copies:
            if history.uplink_count < _MIN_KNOWN_UPLINK_COUNT:
                return None
            gateway_ids |= history.gateway_ids
        if lifetime_s == MAX_ITEM_LIFETIME_S:
            windows = list_slowest_windows(self._settings)
            self._carry_over_refused_since = min(self._carry_over_refused_since, now)
        claim = AirtimeClaim({}, now + lifetime_s + TRANSMIT_DELAY_S + HOUR_S)
        for gateway in map(self._gateways.table.__getitem__, sorted(gateway_ids)):
            for window in windows:
                airtime_s = window.compute_airtime_s(min(payload_bytes, window.payload_limit))
                if airtime_s > self._router.get_free_airtime_s(gateway, window, now):
                    return None
                claim.airtimes_s[gateway.get_account(window.sub_band)] = airtime_s
        if lifetime_s == MAX_ITEM_LIFETIME_S:
            self._carry_over_refused_since = inf
        return claim
