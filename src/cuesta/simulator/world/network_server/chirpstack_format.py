"""The messages of ChirpStack v4: HTTP integration events out, in JSON or Protobuf, and enqueue requests in.

An event is built in the JSON mapping of its Protobuf message, and converted by the official definitions if
needed. As on the real server, zero values are present at the top level and omitted inside `rxInfo`.
"""

from datetime import UTC, datetime
from typing import Any, Literal

import msgspec
from chirpstack_api import integration
from google.protobuf.json_format import ParseDict

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.gps_time import convert_unix_to_gps_s
from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.air import GatewayReception, UplinkSignal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import EventType, QueueItem, QueueRequest
from cuesta.simulator.world.network_server.base import EncodedEvent
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.session import Session
from cuesta.simulator.world.randomness import draw_event, draw_uuid

# This gives the event type and Protobuf message of each value of the `event` query parameter.
_EVENTS: dict[str, tuple[EventType, Any]] = {
    "up": ("uplink", integration.UplinkEvent),
    "join": ("join", integration.JoinEvent),
    "txack": ("downlink_sent", integration.TxAckEvent),
    "log": ("downlink_failed", integration.LogEvent),
    "status": ("unknown", integration.StatusEvent),
    "location": ("unknown", integration.LocationEvent),
    "future": ("unknown", integration.StatusEvent),
}


def parse_enqueue_request(request: Any) -> QueueRequest:
    """Convert an `EnqueueDeviceQueueItemRequest`."""
    item = request.queue_item
    return QueueRequest(
        item.dev_eui.upper(),
        [
            QueueItem(
                item.f_port, item.data, item_id=item.id, expires_at=item.expires_at.ToMicroseconds() / 1e6
            )
        ],
        request.flush_queue,
    )


class ChirpStackEncoder:
    def __init__(self, context: CellContext) -> None:
        self._events = context.events
        self._epoch = context.epoch
        self._get_server_time = context.get_server_time
        self._get_arrival_time = context.get_arrival_time
        self._region = context.region
        self._is_protobuf = context.scenario.network_server.webhook_format == "protobuf"
        self._missing_ns_time_probability = context.scenario.network_server.missing_ns_time_probability
        self._random_generator = context.create_stream("identifiers")
        self._locations = context.list_gateway_locations()
        self._application_ids = {
            ranch.ranch_id: draw_uuid(self._random_generator) for ranch in context.layout.ranches
        }

    def encode_uplink(
        self, session: Session, frame: DataFrame, signal: UplinkSignal, receptions: list[GatewayReception]
    ) -> EncodedEvent:
        # Only the server's own gateway backend sets nsTime, so a roaming partner's receptions lack it.
        is_roaming = draw_event(self._random_generator, self._missing_ns_time_probability)
        received_at = "" if is_roaming else _format_time(self._get_arrival_time(signal.end_s))
        fields = {
            "deduplicationId": draw_uuid(self._random_generator),
            "devAddr": session.device_address.lower(),
            "adr": False,
            "dr": self._region.uplink_data_rates.index(signal.data_rate),
            "fCnt": frame.frame_counter,
            "fPort": frame.payload.port if frame.payload else 0,
            "confirmed": False,
            "data": frame.payload.data if frame.payload else b"",
            "rxInfo": [self._build_rx_info(reception, received_at, signal.end_s) for reception in receptions],
            "txInfo": {"frequency": signal.frequency_hz, "modulation": build_modulation(signal.data_rate)},
            "regionConfigId": self._region.name.lower(),
        }
        return self._encode_event("up", session, fields)

    def encode_join(self, session: Session) -> EncodedEvent:
        fields = {
            "deduplicationId": draw_uuid(self._random_generator),
            "devAddr": session.device_address.lower(),
        }
        return self._encode_event("join", session, fields)

    def encode_tx_ack(
        self, session: Session, item: QueueItem, gateway_eui: str, channel: Channel, delay_s: int
    ) -> EncodedEvent:
        fields = {
            "downlinkId": self._random_generator.getrandbits(32),
            "queueItemId": item.item_id,
            "fCntDown": session.downlink_counter,
            "gatewayId": gateway_eui.lower(),
            "txInfo": {
                "frequency": channel.frequency_hz,
                "power": round(self._region.get_sub_band(channel.frequency_hz).gateway_eirp_dbm),
                "modulation": build_modulation(channel.data_rate, polarizationInversion=True),
                "timing": {"delay": {"delay": f"{delay_s}s"}},
            },
        }
        return self._encode_event("txack", session, fields)

    def encode_log(
        self,
        session: Session,
        code: Literal["DOWNLINK_GATEWAY", "DOWNLINK_PAYLOAD_SIZE", "EXPIRED"],
        context: dict[str, str],
    ) -> EncodedEvent:
        return self._encode_event("log", session, {"level": "ERROR", "code": code, "context": context})

    def encode_unknown_event(self, session: Session) -> EncodedEvent:
        return self._encode_event(
            self._random_generator.choice(("status", "location", "future")), session, {}
        )

    def _build_rx_info(self, reception: GatewayReception, received_at: str, end_s: float) -> dict[str, Any]:
        gps_time = ""
        if (error_s := reception.gateway.layout.gps_time_error_s) is not None:
            gps_time = f"{convert_unix_to_gps_s(self._epoch + end_s + error_s):.3f}s"
        fields = {
            "gatewayId": reception.gateway.layout.eui.lower(),
            "uplinkId": self._random_generator.getrandbits(16),
            "nsTime": received_at,
            "timeSinceGpsEpoch": gps_time,
            "rssi": reception.rssi_dbm,
            "snr": reception.snr_db,
            "context": reception.gateway.read_counter(end_s),
            "location": self._locations[reception.gateway.index],
            "crcStatus": "CRC_OK",
        }
        return {name: value for name, value in fields.items() if value}

    def _encode_event(self, name: str, session: Session, fields: dict[str, Any]) -> EncodedEvent:
        event_type, message_type = _EVENTS[name]
        device_info = {
            "applicationId": self._application_ids[session.ranch_id],
            "applicationName": session.ranch_id,
            "deviceName": session.dev_eui,
            "devEui": session.dev_eui.lower(),
            "deviceClassEnabled": "CLASS_A",
        }
        time = _format_time(self._get_server_time(self._events.time_s))
        document = {"time": time, "deviceInfo": device_info, **fields}
        if self._is_protobuf:
            body = ParseDict(msgspec.to_builtins(document), message_type()).SerializeToString(
                deterministic=True
            )
            return EncodedEvent(event_type, body, f"event={name}", "application/octet-stream")
        return EncodedEvent(event_type, msgspec.json.encode(document), f"event={name}")


def _format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).isoformat()


def build_modulation(data_rate: DataRate, **extra_fields: bool) -> dict[str, Any]:
    spreading_factor, bandwidth_hz = data_rate
    return {
        "lora": {
            "bandwidth": bandwidth_hz,
            "spreadingFactor": spreading_factor,
            "codeRate": "CR_4_5",
            **extra_fields,
        }
    }
