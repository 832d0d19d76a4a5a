"""The smallest valid uplink webhook of each dialect, from a collar that has no fence and a perfect link."""

from datetime import UTC, datetime
from typing import Any

import msgspec

from cuesta.lorawan.regions import REGIONS
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.network_server.tts_format import DEVICE_ID_PREFIX

_SIGNAL = {"rssi": -80, "snr": 10}
_BANDWIDTH_HZ = 125_000
_SPREADING_FACTOR = 7


def build_probe_uplink(scenario: Scenario, ranch_id: str, dev_eui: str, frame_counter: int) -> Webhook:
    """Each collar has a gateway of its own, so that airtime is never a reason to withhold a fragment."""
    payload = Collar(dev_eui, key=b"").build_report(position=None, battery_percent=100)
    frequency_hz = REGIONS[scenario.radio.region].uplink_frequencies_hz[0]
    now = datetime.now(UTC)
    document: dict[str, Any]
    if scenario.network_server.dialect == "tts":
        query = ""
        lora = {"bandwidth": _BANDWIDTH_HZ, "spreading_factor": _SPREADING_FACTOR}
        document = {
            "end_device_ids": {
                "device_id": DEVICE_ID_PREFIX + dev_eui.lower(),
                "application_ids": {"application_id": ranch_id},
                "dev_eui": dev_eui,
            },
            "received_at": now,
            "uplink_message": {
                "f_port": PORT,
                "f_cnt": frame_counter,
                "frm_payload": payload,
                "received_at": now,
                "rx_metadata": [{"gateway_ids": {"gateway_id": dev_eui.lower()}, **_SIGNAL}],
                "settings": {"data_rate": {"lora": lora}, "frequency": str(frequency_hz)},
            },
        }
    else:
        query = "event=up"
        lora = {"bandwidth": _BANDWIDTH_HZ, "spreadingFactor": _SPREADING_FACTOR}
        document = {
            "deviceInfo": {"devEui": dev_eui.lower()},
            "time": now,
            "fPort": PORT,
            "fCnt": frame_counter,
            "data": payload,
            "rxInfo": [{"gatewayId": dev_eui.lower(), "nsTime": now, **_SIGNAL}],
            "txInfo": {"frequency": frequency_hz, "modulation": {"lora": lora}},
        }
    return Webhook(0.0, ranch_id, dev_eui, "uplink", query, "application/json", msgspec.json.encode(document))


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
