"""The webhook bodies of the load generator's fleet, which has one session per collar and no radio model."""

from datetime import UTC, datetime

from msgspec import Raw

from cuesta.lorawan.regions import Channel
from cuesta.protocol.fragment import PORT
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.tts_messages import (
    Device,
    RxMetadata,
    encode_message,
    encode_uplinks,
)

_AIRTIME_S = 0.082176
_GATEWAY_EUI = "0200000000000003"
_LOCATION = Raw(b'{"latitude":40.20173,"longitude":-4.50312,"altitude":612,"source":"SOURCE_REGISTRY"}')

# The gateway ids, RSSI and SNR of each webhook.
ReceptionGroups = list[list[tuple[str, int, float]]]


def encode_uplink_bodies(
    application_id: str,
    dev_eui: str,
    time: float,
    frame: DataFrame,
    channel: Channel,
    groups: ReceptionGroups,
    gps_time: float | None = None,
) -> list[bytes]:
    gps_datetime = None if gps_time is None else datetime.fromtimestamp(gps_time, UTC)
    metadata = [
        [
            RxMetadata(
                {"gateway_id": gateway_id, "eui": _GATEWAY_EUI},
                rssi_dbm,
                rssi_dbm,
                snr_db,
                _LOCATION,
                gps_time=gps_datetime,
            )
            for gateway_id, rssi_dbm, snr_db in receptions
        ]
        for receptions in groups
    ]
    return encode_uplinks(Device(application_id, dev_eui), frame, channel, time, _AIRTIME_S, metadata)


def encode_downlink_sent(application_id: str, dev_eui: str, time: float, payload: bytes) -> bytes:
    message = {"f_port": PORT, "frm_payload": payload, "priority": "HIGH"}
    return encode_message(Device(application_id, dev_eui), time, "downlink_sent", message)
