"""What the backend must do to keep the duty cycle behind a ChirpStack whose gateways do not enforce it.

A queue item outlives the node that enqueued it, and a later uplink can take it through another gateway,
sub-band and data rate. So an item normally expires before the next uplink, and its claim covers the server's
choices for this one. Where enqueues miss their windows, an item is carried over instead, and its claim covers
every gateway that has heard the collar, in every sub-band, at the slowest data rate.
"""

from collections.abc import Sequence

from msgspec import Struct, field

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.events import Reception
from cuesta.reconciler.airtime_ledger import MAX_ITEM_LIFETIME_S, TRANSMIT_DELAY_S, AirtimeClaim
from cuesta.reconciler.collar import CollarState
from cuesta.reconciler.downlink_routes import Router
from cuesta.reconciler.gateways import RanchGateways
from cuesta.reconciler.mac_traffic import MAC_FRAME_PAYLOAD_BYTES
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.windows import Window, list_slowest_windows, list_windows

ITEM_LIFETIME_S = 5.0  # With an RX1 delay of 5 s, the server reads the queue 4.3 s after an uplink.
_MIN_KNOWN_UPLINK_COUNT = 2  # One uplink does not show all gateways in a collar's range.


class _CollarHistory(Struct):
    session: int
    # As of the latest sent event. The downlink counter is None while it is unknown.
    uplink_counter: int = -1
    downlink_counter: int | None = None
    offer_count: int = 0  # Since that event.
    gateway_ids: set[str] = field(default_factory=set)
    uplink_count: int = 0


class DutyCycleGuard:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways, router: Router) -> None:
        self._settings = settings
        self._gateways = gateways
        self._router = router
        self._histories: dict[str, _CollarHistory] = {}
        self._has_separate_copies = False  # A webhook then names only one of the server's choices.

    def record_uplink(self, collar: CollarState) -> None:
        dev_eui, table = collar.record.dev_eui, self._gateways.table
        history = self._histories.get(dev_eui)
        if history is None:
            history = self._histories[dev_eui] = _CollarHistory(collar.order.session)
            if not collar.record.last_seen_at and not collar.progress.state:  # No node has sent it anything.
                history.downlink_counter = -1
        elif history.session != collar.order.session:
            history.session, history.uplink_counter, history.downlink_counter = collar.order.session, -1, -1
        history.uplink_count += 1
        history.gateway_ids.update(reception.gateway_id for reception in collar.receptions)
        candidates = self._router.list_candidates(collar.receptions, collar.spreading_factor)
        windows = list_windows(
            self._settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz
        )
        for reception in candidates if windows else ():
            account = table[reception.gateway_id].get_account(windows[0].sub_band)
            airtime_s = windows[0].compute_airtime_s(MAC_FRAME_PAYLOAD_BYTES) / len(candidates)
            table.mac_traffic.record_uplink(account, collar.uplink_at, airtime_s)

    def record_copy(self, collar: CollarState) -> None:
        self._has_separate_copies |= collar.has_separate_copies
        if history := self._histories.get(collar.record.dev_eui):
            history.gateway_ids.update(reception.gateway_id for reception in collar.receptions)

    def record_downlink_counter(self, collar: CollarState, downlink_counter: int) -> None:
        history = self._histories.get(collar.record.dev_eui)
        if history is None or (uplink_count := collar.order.frame_counter - history.uplink_counter) <= 0:
            return
        if history.downlink_counter is not None:
            if downlink_counter <= history.downlink_counter:
                return  # A duplicate.
            unreported_count = downlink_counter - history.downlink_counter - max(history.offer_count, 1)
            self._gateways.table.mac_traffic.record_counter_gap(
                min(max(unreported_count, 0), uplink_count - 1), uplink_count - 1
            )
        history.uplink_counter, history.downlink_counter = collar.order.frame_counter, downlink_counter
        history.offer_count = 0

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
        claim = AirtimeClaim({}, now + lifetime_s + TRANSMIT_DELAY_S + HOUR_S)
        for gateway in map(self._gateways.table.__getitem__, sorted(gateway_ids)):
            for window in windows:
                airtime_s = window.compute_airtime_s(min(payload_bytes, window.payload_limit))
                if airtime_s > self._router.get_free_airtime_s(gateway, window, now):
                    return None
                claim.airtimes_s[gateway.get_account(window.sub_band)] = airtime_s
        history.offer_count += 1
        return claim
