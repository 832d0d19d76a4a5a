"""Predicts the gateway and window that the network server will choose.

The Things Stack tries each gateway by rank and descending signal, RX1 and then RX2. ChirpStack draws one
gateway among those with enough margin, and that gateway tries the windows.
"""

from collections.abc import Sequence

from msgspec import Struct

from cuesta.lorawan.events import PathRank, Reception
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB
from cuesta.reconciler.gateways import Gateway, RanchGateways
from cuesta.reconciler.mac_traffic import MAC_FRAME_PAYLOAD_BYTES
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.transmit_schedule import Frame
from cuesta.reconciler.windows import Window

_CHIRPSTACK_MIN_MARGIN_DB = 10.0  # The default of its `gateway_prefer_min_margin`.


class Route(Struct, gc=False):
    gateway: Gateway
    window: Window
    start: float
    airtime_s: float
    success_probability: float = 0.0
    free_slot_count: float = 0.0  # Downlinks like this one that the gateway can send now.
    is_interfered: bool = False  # Another gateway in range transmits on the same channel at the same time.

    @property
    def frame(self) -> Frame:
        return self.start, self.airtime_s, self.window.frequency_hz, self.window.data_rate.spreading_factor


class Router:
    def __init__(self, settings: DeliverySettings, gateways: RanchGateways) -> None:
        self._gateways = gateways
        self._table = gateways.table
        self._tries_all_gateways = settings.network_server == "tts"
        self._is_enforced = settings.is_duty_cycle_enforced

    def list_candidates(self, receptions: Sequence[Reception], spreading_factor: int) -> Sequence[Reception]:
        """Select those of the sorted `receptions` of an uplink whose gateways the server considers."""
        if not receptions or (self._tries_all_gateways and receptions[-1].rank is not PathRank.NEVER):
            return receptions
        if self._tries_all_gateways:
            return [reception for reception in receptions if reception.rank is not PathRank.NEVER]
        preferred_snr_db = REQUIRED_SNR_DB[spreading_factor] + _CHIRPSTACK_MIN_MARGIN_DB
        min_snr_db = min(preferred_snr_db, max(reception.snr_db for reception in receptions))
        return [reception for reception in receptions if reception.snr_db >= min_snr_db]

    def predict_routes(
        self, candidates: Sequence[Reception], windows: Sequence[Window], payload_bytes: int, now: float
    ) -> list[Route]:
        """List the routes that a downlink may take; none if it would be refused or could break a limit."""
        if not self._is_within_limits(candidates, windows, payload_bytes, now):
            return []
        routes = []
        for reception in candidates:
            if route := self._find_route(reception, windows, payload_bytes, now):
                if self._is_in_off_time(
                    route.gateway, route.window, now, route.window.gateway_off_time_factor
                ):
                    return []  # The server would schedule the frame, and the gateway would drop it.
                route.is_interfered = any(
                    frame[2:] == route.frame[2:]
                    for other in candidates
                    for frame in self._table[other.gateway_id].schedule.list_overlaps(
                        route.start, route.airtime_s
                    )
                )
                routes.append(route)
                if self._tries_all_gateways:
                    break
        return routes

    def _is_within_limits(
        self, candidates: Sequence[Reception], windows: Sequence[Window], payload_bytes: int, now: float
    ) -> bool:
        """Return False if the network enforces no limit, and one of its choices would exceed one."""
        if self._is_enforced:
            return True
        return all(
            gateway.get_free_frame_count(now + window.offset_s) >= 1
            and self.get_free_airtime_s(gateway, window, now) >= window.compute_airtime_s(payload_bytes)
            for gateway in (self._table[reception.gateway_id] for reception in candidates)
            for window in windows
        )

    def get_free_airtime_s(self, gateway: Gateway, window: Window, now: float) -> float:
        account = self._gateways.use_account(gateway, window.sub_band, now)
        if self._is_enforced:
            return account.get_free_s(now)
        mac_frame_s = window.compute_airtime_s(MAC_FRAME_PAYLOAD_BYTES)
        return account.get_free_s(now) - self._table.mac_traffic.estimate_airtime_s(account, now, mac_frame_s)

    def _is_in_off_time(self, gateway: Gateway, window: Window, now: float, factor: float) -> bool:
        start, airtime_s = gateway.get_account(window.sub_band).last_frame
        return factor > 0 and now + window.offset_s < start + airtime_s * factor

    def _find_route(
        self, reception: Reception, windows: Sequence[Window], payload_bytes: int, now: float
    ) -> Route | None:
        gateway = self._table[reception.gateway_id]
        if gateway.get_free_frame_count(now + windows[-1].offset_s) < 1:
            return None  # The usual case during a rollout. An earlier window has no more free frames.
        slot_counts = [
            max(self.get_free_airtime_s(gateway, window, now), 0) // window.compute_airtime_s(payload_bytes)
            for window in windows
        ]
        for window, slot_count in zip(windows, slot_counts, strict=True):
            start, airtime_s = now + window.offset_s, window.compute_airtime_s(payload_bytes)
            frame_count = gateway.get_free_frame_count(start)
            if (
                min(frame_count, slot_count) >= 1
                and payload_bytes <= window.payload_limit
                and not self._is_in_off_time(gateway, window, now, window.off_time_factor)
                and not gateway.schedule.list_overlaps(start, airtime_s)
            ):
                free_slot_count = min(
                    frame_count, sum(slot_counts) if self._is_enforced else min(slot_counts)
                )
                return Route(
                    gateway, window, start, airtime_s, window.predict_success(reception), free_slot_count
                )
        return None
