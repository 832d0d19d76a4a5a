"""The receive windows in which a fragment can follow an uplink, and the chance that the collar hears it."""

from collections.abc import Iterable
from functools import lru_cache
from math import erfc, sqrt

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.events import Reception
from cuesta.lorawan.regions import REGIONS, RX2_OFFSET_S
from cuesta.lorawan.sensitivity import get_device_sensitivity_dbm
from cuesta.reconciler.settings import DeliverySettings

_PREDICTION_SIGMA_DB = 4.5  # Fading differs between the measured uplink and the downlink.
_ERFC_SCALE_DB = _PREDICTION_SIGMA_DB * sqrt(2)


class Window(Struct, frozen=True, gc=False):
    offset_s: float  # From the opening of RX1.
    frequency_hz: int
    data_rate: DataRate
    duty_cycle: float
    payload_limit: int
    # The uplink signal at which half of the downlinks arrive. Path loss is equal in both directions.
    threshold_dbm: float

    def predict_success(self, reception: Reception) -> float:
        return erfc((self.threshold_dbm - reception.signal_dbm) / _ERFC_SCALE_DB) / 2

    def compute_airtime_s(self, payload_bytes: int) -> float:
        return compute_downlink_airtime_s(payload_bytes, self.data_rate)


@lru_cache(maxsize=1024)
def list_windows(
    settings: DeliverySettings, frequency_hz: int, spreading_factor: int, bandwidth_hz: int
) -> tuple[Window, ...]:
    """List RX1 and RX2 of an uplink; none if the configured region has no such uplink.

    RX2 is used only when RX1 is refused, so it is omitted unless the network enforces the duty cycle.
    """
    region = REGIONS[settings.region]
    channels = [region.get_rx1_channel(frequency_hz, DataRate(spreading_factor, bandwidth_hz))]
    if settings.is_duty_cycle_enforced:
        channels.append(region.get_rx2_channel(settings.rx2_spreading_factor))
    windows = []
    for index, channel in enumerate(channels):
        try:
            sub_band = region.get_sub_band(channel.frequency_hz)
            payload_limit = region.downlink_payload_limits[channel.data_rate]
        except (ValueError, KeyError):
            return ()
        gain_db = sub_band.gateway_eirp_dbm - region.device_eirp_dbm
        threshold_dbm = get_device_sensitivity_dbm(channel.data_rate) - gain_db
        windows.append(
            Window(index * RX2_OFFSET_S, *channel, sub_band.duty_cycle, payload_limit, threshold_dbm)
        )
    return tuple(windows)


def compute_downlink_rate(settings: DeliverySettings, windows: Iterable[Window], payload_bytes: int) -> float:
    """Return the downlinks per second that one gateway can sustain in `windows`."""
    duty_cycle_rate = sum(window.duty_cycle / window.compute_airtime_s(payload_bytes) for window in windows)
    return min(settings.max_downlink_rate, duty_cycle_rate)
