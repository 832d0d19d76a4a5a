"""A model of a ranch's gateways: their remaining capacity, and the one that the network server will choose.

The Things Stack tries each gateway by descending signal, RX1 and then RX2, and does not say which it used, so
the predicted one is charged. ChirpStack draws one gateway among those with enough margin and names it
afterwards, so each candidate holds a reservation until then, and is charged if that event never comes.
"""

from collections import deque
from collections.abc import Sequence
from math import erfc, sqrt
from typing import NamedTuple

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.events import DownlinkSent, Reception
from cuesta.lorawan.regions import REGIONS, RX2_OFFSET_S, Channel
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB, get_device_sensitivity_dbm
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.uplink_loss import RecentMean

LOAD_PERIOD_S = 300.0
_TRANSMIT_GAP_S = 0.0325  # The packet forwarder's margin between two transmissions.
_RESERVATION_TIMEOUT_S = 20.0  # Above the largest RX1 delay, 15 s.
_CHIRPSTACK_MIN_MARGIN_DB = 10.0  # The default of its `gateway_prefer_min_margin`.
_PREDICTION_SIGMA_DB = 4.5  # Fading differs between the measured uplink and the downlink.


class GatewayLoad(Struct, frozen=True):
    gateway_id: str
    last_seen_at: float
    pending_collar_count: int  # Collars with fragments to receive that this gateway hears best.
    pending_fragment_count: int
    downlinks_per_minute: float
    utilization: float  # Used fraction of the tightest limit: downlinks per minute or a duty cycle.
    uplink_delivery_ratio: float  # Of the collars that this gateway hears best, from frame counter gaps.


class Gateway:
    def __init__(self, gateway_id: str, budget: TransmitBudget) -> None:
        self.gateway_id = gateway_id
        self.budget = budget
        self.last_seen_at = 0.0
        self.frame_gap = RecentMean()
        self.reserved_airtime_s = 0.0
        self._latest_transmission = (0.0, 0.0)
        self._transmission_times: deque[float] = deque()

    def can_transmit(self, start: float, airtime_s: float, frequency_hz: int) -> bool:
        busy_from, busy_until = self._latest_transmission
        is_busy = start < busy_until + _TRANSMIT_GAP_S and start + airtime_s + _TRANSMIT_GAP_S > busy_from
        return not is_busy and self.budget.can_transmit(
            start, airtime_s + self.reserved_airtime_s, frequency_hz
        )

    def record_transmission(self, start: float, airtime_s: float, frequency_hz: int) -> None:
        self.budget.record_transmission(start, airtime_s, frequency_hz)
        self._latest_transmission = start, start + airtime_s
        self._transmission_times.append(start)
        while self._transmission_times[0] < start - LOAD_PERIOD_S:
            self._transmission_times.popleft()

    def get_downlinks_per_minute(self, now: float) -> float:
        return sum(time > now - LOAD_PERIOD_S for time in self._transmission_times) * 60 / LOAD_PERIOD_S


class Route(NamedTuple):
    """A gateway and receive window that can carry a downlink."""

    gateway: Gateway
    start: float
    airtime_s: float
    frequency_hz: int
    success_probability: float
    free_slot_count: float  # Downlinks like this one that the gateway can send now.


class GatewayModel:
    def __init__(self, settings: DeliverySettings) -> None:
        self.gateways: dict[str, Gateway] = {}
        self._settings = settings
        self._region = REGIONS[settings.region]
        self._rx2_channel = self._region.get_rx2_channel(settings.rx2_spreading_factor)
        self.has_fallback = settings.network_server == "tts"
        is_enforced = settings.network_enforces_duty_cycle
        self._is_enforced = self.has_fallback if is_enforced is None else is_enforced
        self._reservations: dict[str, list[Route]] = {}  # By DevEUI, oldest first.

    def get_gateway(self, gateway_id: str) -> Gateway:
        gateway = self.gateways.get(gateway_id)
        if gateway is None:
            settings = self._settings
            budget = TransmitBudget(
                self._region, settings.duty_cycle_model, settings.max_downlinks_per_minute
            )
            gateway = self.gateways[gateway_id] = Gateway(gateway_id, budget)
        return gateway

    def get_rx1_channel(self, frequency_hz: int, spreading_factor: int, bandwidth_hz: int) -> Channel | None:
        """Return None for an uplink that the configured region cannot describe."""
        channel = self._region.get_rx1_channel(frequency_hz, DataRate(spreading_factor, bandwidth_hz))
        return channel if self._is_in_region(channel) else None

    def get_payload_limit(self, channel: Channel) -> int:
        return self._region.downlink_payload_limits[channel.data_rate]

    def list_candidates(self, receptions: Sequence[Reception], rx1_channel: Channel) -> list[Reception]:
        """List the receptions whose gateways the network server considers, in its order."""
        if self.has_fallback:
            return sorted(receptions, key=compute_signal_dbm, reverse=True)
        min_snr_db = REQUIRED_SNR_DB[rx1_channel.data_rate.spreading_factor] + _CHIRPSTACK_MIN_MARGIN_DB
        candidates = [reception for reception in receptions if reception.snr_db >= min_snr_db]
        return candidates or [max(receptions, key=lambda reception: reception.snr_db)]

    def list_windows(self, rx1_channel: Channel, payload_bytes: int) -> list[Channel]:
        """RX2 is used only when RX1 is refused, which needs a network that enforces the duty cycle."""
        if self._is_enforced and payload_bytes <= self.get_payload_limit(self._rx2_channel):
            return [rx1_channel, self._rx2_channel]
        return [rx1_channel]

    def predict_routes(
        self, receptions: Sequence[Reception], rx1_channel: Channel, payload_bytes: int, now: float
    ) -> list[Route]:
        """List the routes that a downlink may take; none if it would be refused or could break a limit."""
        self._settle_reservations(now)
        windows = self.list_windows(rx1_channel, payload_bytes)
        routes = []
        for reception in self.list_candidates(receptions, rx1_channel):
            gateway = self.get_gateway(reception.gateway_id)
            if route := self._find_route(gateway, reception, windows, payload_bytes, now):
                routes.append(route)
                if self.has_fallback:
                    break
            elif not self._is_enforced and gateway.budget.get_remaining_frame_count(now):
                return []
        return routes

    def predict_success(self, reception: Reception, channel: Channel) -> float:
        """Return the probability that the collar hears the gateway. Path loss is equal in both directions."""
        gain_db = (
            self._region.get_sub_band(channel.frequency_hz).gateway_eirp_dbm - self._region.device_eirp_dbm
        )
        margin_db = compute_signal_dbm(reception) + gain_db - get_device_sensitivity_dbm(channel.data_rate)
        return erfc(-margin_db / (_PREDICTION_SIGMA_DB * sqrt(2))) / 2

    def record_attempt(self, dev_eui: str, routes: list[Route]) -> None:
        if self.has_fallback:
            _charge_routes(routes)
        elif routes:
            _charge_routes(self.release_reservation(dev_eui))
            self._reservations[dev_eui] = routes
            for route in routes:
                route.gateway.reserved_airtime_s += route.airtime_s

    def record_sent(self, event: DownlinkSent) -> None:
        if not (event.gateway_id and event.frequency_hz and event.spreading_factor and event.bandwidth_hz):
            return
        channel = Channel(event.frequency_hz, DataRate(event.spreading_factor, event.bandwidth_hz))
        if self._is_in_region(channel) and (routes := self.release_reservation(event.dev_eui)):
            route = routes[0]
            airtime_s = route.airtime_s
            if channel.frequency_hz != route.frequency_hz:
                airtime_s = compute_downlink_airtime_s(MAX_FRAGMENT_BYTES, channel.data_rate)
            self.get_gateway(event.gateway_id).record_transmission(
                route.start, airtime_s, channel.frequency_hz
            )

    def release_reservation(self, dev_eui: str) -> list[Route]:
        routes = self._reservations.pop(dev_eui, [])
        for route in routes:
            route.gateway.reserved_airtime_s -= route.airtime_s
        return routes

    def _settle_reservations(self, now: float) -> None:
        while self._reservations:
            dev_eui, routes = next(iter(self._reservations.items()))
            if routes[0].start > now - _RESERVATION_TIMEOUT_S:
                return
            _charge_routes(self.release_reservation(dev_eui))

    def _find_route(
        self, gateway: Gateway, reception: Reception, windows: list[Channel], payload_bytes: int, now: float
    ) -> Route | None:
        budget = gateway.budget
        open_windows = []
        slot_count = 0.0
        for index, channel in enumerate(windows):
            start = now + index * RX2_OFFSET_S
            airtime_s = compute_downlink_airtime_s(payload_bytes, channel.data_rate)
            if gateway.can_transmit(start, airtime_s, channel.frequency_hz):
                open_windows.append((channel, start, airtime_s))
                slot_count += budget.get_remaining_airtime_s(start, channel.frequency_hz) // airtime_s
        if not open_windows:
            return None
        channel, start, airtime_s = open_windows[0]
        slot_count = min(slot_count, budget.get_remaining_frame_count(start))
        success_probability = self.predict_success(reception, channel)
        return Route(gateway, start, airtime_s, channel.frequency_hz, success_probability, slot_count)

    def _is_in_region(self, channel: Channel) -> bool:
        return channel.data_rate in self._region.downlink_payload_limits and any(
            sub_band.min_frequency_hz <= channel.frequency_hz < sub_band.max_frequency_hz
            for sub_band in self._region.sub_bands
        )


def compute_signal_dbm(reception: Reception) -> float:
    """RSSI measures signal plus noise. This removes the noise, to within 1 dB."""
    snr_db = reception.snr_db
    return reception.rssi_dbm + (snr_db if snr_db <= -5 else min(snr_db - 10, 0.0) / 3)


def _charge_routes(routes: list[Route]) -> None:
    for route in routes:
        route.gateway.record_transmission(route.start, route.airtime_s, route.frequency_hz)
