"""ChirpStack's JSON events for the load generator's fleet, with the fields and the size of real ones."""

from datetime import UTC, datetime

import msgspec

from cuesta.bench.tts_bodies import ReceptionGroups
from cuesta.lorawan.gps_time import convert_unix_to_gps_s
from cuesta.lorawan.regions import EU868, Channel
from cuesta.simulator.world.network_server.chirpstack_format import build_modulation
from cuesta.simulator.world.network_server.frames import DataFrame

_UUID = "083d8ec3-b6a6-4de6-9051-256c80f1256e"
_RECEPTION_FIELDS = {
    "uplinkId": 25_600,
    "location": {"latitude": 40.20173, "longitude": -4.50312, "altitude": 612},
    "context": "UKNBNQ==",
    "crcStatus": "CRC_OK",
}


def encode_uplink_bodies(
    application_id: str,
    dev_eui: str,
    time: float,
    frame: DataFrame,
    channel: Channel,
    groups: ReceptionGroups,
    gps_time: float | None = None,
) -> list[bytes]:
    event = _build_event(application_id, dev_eui, time, channel) | {
        "deduplicationId": _UUID,
        "devAddr": dev_eui[8:].lower(),
        "adr": False,
        "dr": EU868.uplink_data_rates.index(channel.data_rate),
        "fCnt": frame.frame_counter,
        "confirmed": False,
        "regionConfigId": "eu868",
    }
    if frame.payload:
        event |= {"fPort": frame.payload.port, "data": frame.payload.data}
    common_fields = _RECEPTION_FIELDS
    if gps_time is not None:
        common_fields = common_fields | {"timeSinceGpsEpoch": f"{convert_unix_to_gps_s(gps_time):.3f}s"}
    bodies = []
    for receptions in groups:
        event["rxInfo"] = [
            {"gatewayId": eui, "nsTime": event["time"], "rssi": rssi_dbm, "snr": snr_db} | common_fields
            for eui, rssi_dbm, snr_db in receptions
        ]
        bodies.append(msgspec.json.encode(event))
    return bodies


def encode_tx_ack(
    application_id: str,
    dev_eui: str,
    time: float,
    item_id: str,
    counter: int,
    gateway_eui: str,
    channel: Channel,
) -> bytes:
    fields = {
        "downlinkId": 805_154_165,
        "queueItemId": item_id,
        "fCntDown": counter,
        "gatewayId": gateway_eui,
    }
    return msgspec.json.encode(_build_event(application_id, dev_eui, time, channel) | fields)


def _build_event(application_id: str, dev_eui: str, time: float, channel: Channel) -> dict[str, object]:
    return {
        "time": datetime.fromtimestamp(time, UTC),
        "deviceInfo": {
            **dict.fromkeys(("tenantId", "applicationId", "deviceProfileId"), _UUID),
            **dict.fromkeys(("tenantName", "applicationName", "deviceProfileName"), application_id),
            "deviceName": dev_eui,
            "devEui": dev_eui.lower(),
            "deviceClassEnabled": "CLASS_A",
            "tags": {},
        },
        "txInfo": {"frequency": channel.frequency_hz, "modulation": build_modulation(channel.data_rate)},
    }
