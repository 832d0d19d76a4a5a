"""The receive windows in which a fragment can follow an uplink, and the chance that the collar hears it."""

from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial
from math import erfc, sqrt

from msgspec import Struct

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.events import DownlinkSent, Reception
from cuesta.lorawan.regions import MAX_MAC_COMMAND_BYTES, REGIONS, RX2_OFFSET_S, Channel, SubBand
from cuesta.lorawan.sensitivity import get_device_sensitivity_dbm
from cuesta.protocol.capabilities import MIN_DOWNLINK_BYTES
from cuesta.reconciler.settings import DeliverySettings

_PREDICTION_SIGMA_DB = 4.5  # Fading differs between the measured uplink and the downlink.
_ERFC_SCALE_DB = _PREDICTION_SIGMA_DB * sqrt(2)
# Basics Station applies 0.1% to this sub-band, where the law and the network servers allow 1%.
_STATION_DUTY_CYCLES = {865_000_000: 0.001}
_MAX_NETWORK_COUNT = 256  # Networks with equal settings share them, and count once.


class Window(Struct, frozen=True, gc=False):
    offset_s: float  # The offset is measured from the opening of RX1.
    frequency_hz: int
    data_rate: DataRate
    sub_band: SubBand
    payload_limit: int
    # The uplink signal at which half of the downlinks arrive. Path loss is equal in both directions.
    threshold_dbm: float
    # After a frame, the sub-band is blocked for a multiple of its airtime.
    off_time_factor: float  # The next window is tried instead.
    gateway_off_time_factor: float  # A frame that violates the gateway's off time is dropped.
    # The function takes the payload's length. An enqueue calls it 20 times.
    compute_airtime_s: Callable[[int], float]

    def predict_success(self, reception: Reception) -> float:
        return erfc((self.threshold_dbm - reception.signal_dbm) / _ERFC_SCALE_DB) / 2


@lru_cache(maxsize=_MAX_NETWORK_COUNT * 64)
def list_windows(
    settings: DeliverySettings, frequency_hz: int, spreading_factor: int, bandwidth_hz: int
) -> tuple[Window, ...]:
    """List an uplink's windows in the order in which they are tried; none if the region lacks its channel."""
    if settings.is_outside_region(frequency_hz):
        return ()
    region = REGIONS[settings.region]
    rx1 = _build_window(
        settings, region.get_rx1_channel(frequency_hz, DataRate(spreading_factor, bandwidth_hz))
    )
    rx2 = _build_window(settings, region.get_rx2_channel(settings.rx2_spreading_factor), RX2_OFFSET_S)
    if rx1 and rx2 and rx1.payload_limit < MIN_DOWNLINK_BYTES and settings.profile.selects_window:
        return (rx2,)  # Under a dwell time limit, the server skips a window that is too short for the item.
    return ((rx1, rx2), (rx1,), (rx2,))[settings.rx_window] if rx1 and rx2 else ()


@lru_cache(maxsize=_MAX_NETWORK_COUNT)
def list_slowest_windows(settings: DeliverySettings) -> tuple[Window, ...]:
    """List, for each sub-band, the slowest window that any uplink can open."""
    region = REGIONS[settings.region]
    windows = {
        window.sub_band: window
        for frequency_hz in region.uplink_frequencies_hz
        for window in list_windows(settings, frequency_hz, *DataRate(region.max_uplink_spreading_factor))
    }
    return tuple(windows.values())


def find_reported_window(settings: DeliverySettings, event: DownlinkSent) -> Window | None:
    """Return the window that `event` names, if any."""
    if not (event.frequency_hz and event.spreading_factor and event.bandwidth_hz):
        return None
    data_rate = DataRate(event.spreading_factor, event.bandwidth_hz)
    return find_window(settings, Channel(event.frequency_hz, data_rate))


@lru_cache(maxsize=_MAX_NETWORK_COUNT * 64)
def find_window(settings: DeliverySettings, channel: Channel) -> Window | None:
    """Return None if the region has no such downlink channel."""
    is_rx2 = channel == REGIONS[settings.region].get_rx2_channel(settings.rx2_spreading_factor)
    return _build_window(settings, channel, RX2_OFFSET_S * is_rx2)


def compute_charge_s(settings: DeliverySettings, window: Window, payload_bytes: int) -> float:
    """Return a frame's airtime. Where it keeps a legal limit, add the server's possible MAC commands."""
    extra_bytes = MAX_MAC_COMMAND_BYTES * settings.must_enforce_duty_cycle
    return window.compute_airtime_s(min(payload_bytes + extra_bytes, window.payload_limit))


def compute_duty_cycle_rate(
    settings: DeliverySettings, windows: Sequence[Window], payload_bytes: int
) -> float:
    """Return the downlinks per second that the duty cycles of `windows` permit one gateway.

    The second window is used when the first is refused, which is rare unless the network enforces them.
    """
    return sum(
        window.sub_band.duty_cycle / window.compute_airtime_s(payload_bytes)
        for window in (windows if settings.is_duty_cycle_enforced else windows[:1])
    )


def _build_window(settings: DeliverySettings, channel: Channel, offset_s: float = 0.0) -> Window | None:
    region = REGIONS[settings.region]
    try:
        sub_band = region.get_sub_band(channel.frequency_hz)
        payload_limit = region.downlink_payload_limits[channel.data_rate]
    except (ValueError, KeyError):
        return None
    gain_db = (
        region.select_gateway_eirp_dbm(channel.frequency_hz, settings.max_eirp_dbm) - region.device_eirp_dbm
    )
    threshold_dbm = get_device_sensitivity_dbm(channel.data_rate) - gain_db
    off_time_factors = _get_off_time_factors(settings, sub_band)
    compute_airtime_s = cache(partial(compute_downlink_airtime_s, data_rate=channel.data_rate))
    return Window(
        offset_s, *channel, sub_band, payload_limit, threshold_dbm, *off_time_factors, compute_airtime_s
    )


def _get_off_time_factors(settings: DeliverySettings, sub_band: SubBand) -> tuple[float, float]:
    if sub_band.duty_cycle == 1:
        return 0.0, 0.0
    if not settings.basics_station:
        return (settings.duty_cycle_model == "off_time") / sub_band.duty_cycle, 0.0
    station_factor = 1 / _STATION_DUTY_CYCLES.get(sub_band.min_frequency_hz, sub_band.duty_cycle)
    # A server that selects the window knows only the legal off time.
    return (1 / sub_band.duty_cycle if settings.profile.selects_window else station_factor), station_factor
