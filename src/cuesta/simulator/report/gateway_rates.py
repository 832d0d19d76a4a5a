"""How fast one gateway can send fragments."""

from functools import lru_cache

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.lorawan.regions import REGIONS, Channel
from cuesta.simulator.scenario import RadioSettings
from cuesta.simulator.world.gateway import TRANSMIT_GUARD_S


def list_downlink_channels(radio: RadioSettings, spreading_factor: int) -> list[Channel]:
    """Return the channels on which an uplink with `spreading_factor` can be answered, RX2's first."""
    region = REGIONS[radio.region]
    return [
        region.get_rx2_channel(radio.rx2_spreading_factor),
        *(
            region.get_rx1_channel(frequency_hz, DataRate(spreading_factor))
            for frequency_hz in region.uplink_frequencies_hz[: radio.channel_count]
        ),
    ]


@lru_cache(maxsize=256)
def compute_fragment_periods_s(
    radio: RadioSettings, spreading_factor: int, payload_bytes: int
) -> tuple[float, float]:
    """Return one gateway's time per fragment: at its highest frame rate, and at its sustained duty cycle."""
    paths = {
        (
            REGIONS[radio.region].get_sub_band(frequency_hz),
            compute_downlink_airtime_s(payload_bytes, data_rate),
        )
        for frequency_hz, data_rate in list_downlink_channels(radio, spreading_factor)
    }
    frame_period_s = min(airtime_s for _, airtime_s in paths) + TRANSMIT_GUARD_S
    if radio.max_downlinks_per_minute:
        frame_period_s = max(frame_period_s, MINUTE_S / radio.max_downlinks_per_minute)
    return frame_period_s, 1 / sum(sub_band.duty_cycle / airtime_s for sub_band, airtime_s in paths)
