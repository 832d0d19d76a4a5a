"""Predicts which collars a gateway's group frame reaches, including collars that it did not hear."""

from collections.abc import Iterable
from functools import lru_cache

from cuesta.lorawan.events import PathRank, Reception
from cuesta.lorawan.regions import REGIONS
from cuesta.lorawan.sensitivity import GATEWAY_SENSITIVITY_DBM
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.links.windows import Window, find_window
from cuesta.reconciler.settings import DeliverySettings

MIN_COVERED_SUCCESS = 0.5  # A gateway covers a collar if its frames arrive with at least this probability.

# If a gateway heard only others of the group, an uplink is assumed to be this far below its sensitivity.
_UNHEARD_DEFICIT_DB = 6.0
_UNHEARD_RECEPTIONS = {
    spreading_factor: Reception("", rssi_dbm=sensitivity_dbm - _UNHEARD_DEFICIT_DB, snr_db=10.0)
    for spreading_factor, sensitivity_dbm in GATEWAY_SENSITIVITY_DBM.items()
}


@lru_cache(maxsize=16)
def select_group_window(settings: DeliverySettings) -> Window:
    """Return the RX2 frequency at the fastest data rate that reaches every collar that a gateway can hear."""
    region = REGIONS[settings.region]
    weakest_uplink_dbm = GATEWAY_SENSITIVITY_DBM[region.max_uplink_spreading_factor]
    channels = map(region.get_rx2_channel, sorted(GATEWAY_SENSITIVITY_DBM))
    windows = [window for channel in channels if (window := find_window(settings, channel))]
    return next((window for window in windows if window.threshold_dbm <= weakest_uplink_dbm), windows[-1])


def list_gateway_ids(collars: Iterable[CollarState]) -> list[str]:
    """List the gateways that heard any of `collars`, and that can transmit at an absolute time."""
    return sorted(
        {
            reception.gateway_id
            for collar in collars
            for reception in collar.receptions
            if reception.has_gps_time and reception.rank > PathRank.FORWARDED
        }
    )


def predict_success(window: Window, collar: CollarState, gateway_id: str) -> float:
    """Return the probability that the gateway's signal is strong enough at the collar."""
    for reception in collar.receptions:
        if reception.gateway_id == gateway_id:
            return window.predict_success(reception)
    assumed_reception = _UNHEARD_RECEPTIONS.get(collar.spreading_factor)
    return window.predict_success(assumed_reception) if assumed_reception else 0.0


def select_best_covered(window: Window, collars: list[CollarState]) -> list[CollarState]:
    """Return the largest part of `collars` that one gateway covers."""
    parts = (
        [collar for collar in collars if predict_success(window, collar, gateway_id) >= MIN_COVERED_SUCCESS]
        for gateway_id in list_gateway_ids(collars)
    )
    return max(parts, key=len, default=[])
