"""The webhook bodies of the load generator's fleet, which has one session per collar and no radio model."""

from msgspec import Raw

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel
from cuesta.protocol.fragment import PORT
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.tts_messages import (
    Device,
    RxMetadata,
    encode_message,
    encode_uplinks,
)

_FREQUENCIES_HZ = (868_100_000, 868_300_000, 868_500_000, *range(867_100_000, 868_000_000, 200_000))
_BANDWIDTH_HZ = 125_000
_AIRTIME_S = 0.082176
_GATEWAY_EUI = "0200000000000003"
_LOCATION = Raw(b'{"latitude":40.20173,"longitude":-4.50312,"altitude":612,"source":"SOURCE_REGISTRY"}')
_NOISE_FLOOR_DBM = -110

ReceptionGroups = list[list[tuple[str, int, float]]]  # For each webhook: gateway ids, RSSI and SNR.


def encode_uplink_bodies(
    application_id: str,
    dev_eui: str,
    time: float,
    frame: DataFrame,
    channel: Channel,
    groups: ReceptionGroups,
) -> list[bytes]:
    metadata = [
        [
            RxMetadata({"gateway_id": gateway_id, "eui": _GATEWAY_EUI}, rssi_dbm, rssi_dbm, snr_db, _LOCATION)
            for gateway_id, rssi_dbm, snr_db in receptions
        ]
        for receptions in groups
    ]
    return encode_uplinks(Device(application_id, dev_eui), frame, channel, time, _AIRTIME_S, metadata)


def encode_uplink_copies(
    application_id: str,
    dev_eui: str,
    time: float,
    frame_counter: int,
    payload: bytes,
    spreading_factor: int,
    receptions: list[tuple[str, int]],
) -> list[bytes]:
    """Return one body for each of `receptions`, which are pairs of gateway id and RSSI."""
    frequency_hz = _FREQUENCIES_HZ[hash(time) % len(_FREQUENCIES_HZ)]
    frame = DataFrame(0, frame_counter, ApplicationPayload(PORT, payload))
    channel = Channel(frequency_hz, DataRate(spreading_factor, _BANDWIDTH_HZ))
    groups: ReceptionGroups = [
        [(gateway_id, rssi, rssi - _NOISE_FLOOR_DBM)] for gateway_id, rssi in receptions
    ]
    return encode_uplink_bodies(application_id, dev_eui, time, frame, channel, groups)


def encode_downlink_sent(application_id: str, dev_eui: str, time: float, payload: bytes) -> bytes:
    message = {"f_port": PORT, "frm_payload": payload, "priority": "HIGH"}
    return encode_message(Device(application_id, dev_eui), time, "downlink_sent", message)
