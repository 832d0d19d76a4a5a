"""An uplink webhook of each dialect, from a collar that has no fence and a perfect link."""

from datetime import UTC, datetime

import msgspec

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import REGIONS, Channel
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.tts_messages import Device, RxMetadata, encode_uplinks

_RSSI_DBM = -80
_SNR_DB = 10
_AIRTIME_S = 0.056
_BANDWIDTH_HZ = 125_000
_SPREADING_FACTOR = 7


def build_probe_uplink(scenario: Scenario, ranch_id: str, dev_eui: str, frame_counter: int) -> Webhook:
    """Each collar has a gateway of its own, so that airtime is never a reason to withhold a fragment."""
    payload = Collar(dev_eui, key=b"").build_report(position=None, battery_percent=100)
    frequency_hz = REGIONS[scenario.radio.region].uplink_frequencies_hz[0]
    now = datetime.now(UTC)
    if scenario.network_server.dialect == "tts":
        query = ""
        frame = DataFrame(0, frame_counter, ApplicationPayload(PORT, payload))
        channel = Channel(frequency_hz, DataRate(_SPREADING_FACTOR, _BANDWIDTH_HZ))
        receptions = [RxMetadata({"gateway_id": dev_eui.lower()}, rssi=_RSSI_DBM, snr=_SNR_DB)]
        [body] = encode_uplinks(
            Device(ranch_id, dev_eui), frame, channel, now.timestamp(), _AIRTIME_S, [receptions]
        )
    else:
        query = "event=up"
        lora = {"bandwidth": _BANDWIDTH_HZ, "spreadingFactor": _SPREADING_FACTOR}
        document = {
            "deviceInfo": {"devEui": dev_eui.lower()},
            "time": now,
            "fPort": PORT,
            "fCnt": frame_counter,
            "data": payload,
            "rxInfo": [{"gatewayId": dev_eui.lower(), "nsTime": now, "rssi": _RSSI_DBM, "snr": _SNR_DB}],
            "txInfo": {"frequency": frequency_hz, "modulation": {"lora": lora}},
        }
        body = msgspec.json.encode(document)
    return Webhook(0.0, ranch_id, dev_eui, "uplink", query, "application/json", body)


def build_probe_tx_ack(scenario: Scenario, ranch_id: str, dev_eui: str) -> Webhook:
    """Without ChirpStack's `txack`, the backend would conclude that its enqueues miss their windows."""
    lora = {"bandwidth": _BANDWIDTH_HZ, "spreadingFactor": _SPREADING_FACTOR}
    frequency_hz = REGIONS[scenario.radio.region].uplink_frequencies_hz[0]
    document = {
        "deviceInfo": {"devEui": dev_eui.lower()},
        "time": datetime.now(UTC),
        "gatewayId": dev_eui.lower(),
        "txInfo": {"frequency": frequency_hz, "modulation": {"lora": lora}},
    }
    body = msgspec.json.encode(document)
    return Webhook(0.0, ranch_id, dev_eui, "downlink_sent", "event=txack", "application/json", body)
