"""The shared spectrum of one cell: which gateways decode an uplink, and whether a collar decodes a downlink.

Downlinks use inverted IQ, so they interfere with each other but not with uplinks. A transmitting gateway
loses every uplink that overlaps its transmission, on any channel.
"""

from math import log10

from msgspec import Struct, field

from cuesta.lorawan.sensitivity import (
    get_device_sensitivity_dbm,
    get_gateway_noise_floor_dbm,
    get_gateway_sensitivity_dbm,
)
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.interference import CollisionModel, Signal
from cuesta.simulator.world.projection import Position
from cuesta.simulator.world.propagation import Links
from cuesta.simulator.world.results import LossCause

MAX_REPORTED_SNR_DB = 13.5  # A concentrator's SNR estimate saturates near this value.


class GatewayReception(Struct, frozen=True, gc=False):
    gateway: Gateway
    rssi_dbm: int
    snr_db: float
    # The Things Stack measures these two for a gateway without GPS time.
    backhaul_delay_s: float | None = None
    round_trip_s: float = 0.0


class UplinkSignal(Signal, eq=False):
    links: Links
    eirp_dbm: float
    powers_dbm: list[float] = field(default_factory=list)  # The list has one element per gateway index.
    # The list has one element per gateway index.
    loss_causes: list[LossCause | None] = field(default_factory=list)
    interferers: list[tuple[int, list[float]]] = field(
        default_factory=list
    )  # Each element is the spreading factor and `powers_dbm` of one interferer.

    def get_loss_cause(self) -> LossCause | None:
        """Return None if any gateway decoded the frame, otherwise the cause at the strongest gateway."""
        if None in self.loss_causes:
            return None
        return self.loss_causes[self.powers_dbm.index(max(self.powers_dbm))]


class DownlinkSignal(Signal, eq=False):
    source: Gateway | Position  # A position is that of a stolen collar's copy.
    eirp_dbm: float
    interferers: list["DownlinkSignal"] = field(default_factory=list)

    @property
    def is_forged(self) -> bool:
        return not isinstance(self.source, Gateway)

    def draw_power_dbm(self, links: Links) -> float:
        if isinstance(self.source, Gateway):
            return links.draw_received_power_dbm(self.source.index, self.eirp_dbm)
        return links.draw_power_from_position_dbm(self.source, self.eirp_dbm)


class Air:
    """The caller starts and finishes each signal at its `start_s` and `end_s`, in order of time."""

    def __init__(self, gateways: list[Gateway], collision_model: CollisionModel) -> None:
        self._gateways = gateways
        self._model = collision_model
        self._uplinks: list[UplinkSignal] = []
        self._downlinks: list[DownlinkSignal] = []

    def start_uplink(self, signal: UplinkSignal) -> None:
        self._detect_preamble(signal)
        for other in self._uplinks:
            if self._model.has_interference(other, signal):
                signal.interferers.append((other.data_rate.spreading_factor, other.powers_dbm))
                other.interferers.append((signal.data_rate.spreading_factor, signal.powers_dbm))
        self._uplinks.append(signal)

    def discard_uplink(self, signal: UplinkSignal) -> None:
        """Finish `signal` without decoding it."""
        self._uplinks.remove(signal)

    def finish_uplink(self, signal: UplinkSignal) -> list[GatewayReception]:
        self._uplinks.remove(signal)
        noise_floor_dbm = get_gateway_noise_floor_dbm(signal.data_rate)
        loss_causes, interferers = signal.loss_causes, signal.interferers
        receptions = []
        for index, power_dbm in enumerate(signal.powers_dbm):
            if loss_causes[index]:
                continue
            if interferers and not self._model.is_decodable(
                signal.data_rate.spreading_factor,
                power_dbm,
                [(factor, powers_dbm[index]) for factor, powers_dbm in interferers],
            ):
                loss_causes[index] = "collision"
            else:
                receptions.append(_measure_reception(self._gateways[index], power_dbm, noise_floor_dbm))
        return receptions

    def start_downlink(self, signal: DownlinkSignal) -> None:
        if isinstance(gateway := signal.source, Gateway):
            gateway.transmitting_until_s = signal.end_s
            self.abort_receptions(gateway, "half_duplex")
        for other in self._downlinks:
            if self._model.has_interference(other, signal):
                signal.interferers.append(other)
                other.interferers.append(signal)
        self._downlinks.append(signal)

    def finish_downlink(self, signal: DownlinkSignal) -> None:
        self._downlinks.remove(signal)

    def draw_downlink_reception(self, signal: DownlinkSignal, links: Links) -> bool:
        """Return whether the collar with `links` decodes a finished frame."""
        source = signal.source
        is_lost = isinstance(source, Gateway) and (
            links.downlink_loss.draw_loss(source.index) or not source.is_online
        )
        power_dbm = signal.draw_power_dbm(links)
        if is_lost or power_dbm < get_device_sensitivity_dbm(signal.data_rate):
            return False
        interferers = [
            (other.data_rate.spreading_factor, other.draw_power_dbm(links)) for other in signal.interferers
        ]
        return self._model.is_decodable(signal.data_rate.spreading_factor, power_dbm, interferers)

    def abort_receptions(self, gateway: Gateway, cause: LossCause) -> None:
        gateway.release_demodulators()
        for signal in self._uplinks:
            signal.loss_causes[gateway.index] = signal.loss_causes[gateway.index] or cause

    def _detect_preamble(self, signal: UplinkSignal) -> None:
        """At each gateway, assign a demodulator to the frame or record why it gets none."""
        links, start_s = signal.links, signal.start_s
        sensitivity_dbm = get_gateway_sensitivity_dbm(signal.data_rate)
        for index, gateway in enumerate(self._gateways):
            power_dbm = links.draw_received_power_dbm(index, signal.eirp_dbm)
            is_lost = links.uplink_loss.draw_loss(index)
            cause: LossCause | None = None
            if not gateway.is_online:
                cause = "gateway_offline"
            elif power_dbm < sensitivity_dbm:
                cause = "below_sensitivity"
            elif is_lost:
                cause = "frame_loss"
            elif start_s < gateway.transmitting_until_s:
                cause = "half_duplex"
            elif not gateway.acquire_demodulator(start_s, signal.end_s):
                cause = "no_demodulator"
            signal.powers_dbm.append(power_dbm)
            signal.loss_causes.append(cause)


def _measure_reception(gateway: Gateway, power_dbm: float, noise_floor_dbm: float) -> GatewayReception:
    """A concentrator reports the sum of signal and noise in whole dB, and the SNR in steps of 0.25 dB."""
    snr_db = power_dbm - noise_floor_dbm
    rssi_dbm = power_dbm + 10 * log10(1 + 10 ** (-snr_db / 10))
    return GatewayReception(gateway, round(rssi_dbm), round(4 * min(snr_db, MAX_REPORTED_SNR_DB)) / 4)
