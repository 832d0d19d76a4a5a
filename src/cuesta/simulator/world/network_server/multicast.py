"""How a multicast frame with an absolute time reaches a gateway (journal/timed-multicast.md)."""

from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from math import inf

from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.gateway import TRANSMIT_GUARD_S, Gateway
from cuesta.simulator.world.messages import GatewayStatus, MulticastRequest, QueueResponse
from cuesta.simulator.world.network_server.base import NetworkServer
from cuesta.simulator.world.network_server.tts import TASK_DELAY_S, TtsServer
from cuesta.simulator.world.network_server.tts_format import FailureName
from cuesta.simulator.world.network_server.tts_messages import Device
from cuesta.simulator.world.randomness import draw_event

TTS_MIN_LEAD_TIME_S = 2.5
_TTS_SCHEDULING_LEAD_TIME_S = 5.2  # The frame is passed to the gateway this long before its time.
_TTS_MIN_FRAME_INTERVAL_S = 1.0  # A frame that follows its session's previous one sooner expires.
_MAX_GATEWAY_LEAD_TIME_S = 600.0  # The limit of Basics Station, which is the highest of any gateway.


@dataclass(slots=True)
class _Session:
    last_counter: int = -1
    last_transmit_at: float = -inf


class MulticastScheduler(ABC):
    def __init__(self, context: CellContext, server: NetworkServer) -> None:
        self._context = context
        self._events = context.events
        self._settings = context.scenario.network_server
        self._random_generator = context.create_stream("multicast")
        self._radio = server.radio
        self._queue_service = server.queue_service

    @abstractmethod
    def handle_request(self, request: MulticastRequest) -> QueueResponse: ...

    def _get_gps_start_time(self, gateway: Gateway, request: MulticastRequest) -> float | None:
        """Return when the gateway's GPS time shows `transmit_at`, or None if it has no such time."""
        error_s = gateway.layout.gps_time_error_s
        return None if error_s is None else request.transmit_at - self._context.epoch - error_s

    def _find_refusal(
        self, gateway: Gateway, request: MulticastRequest, start_s: float
    ) -> GatewayStatus | None:
        """Apply the limits that every downlink is subject to."""
        frequency_hz, data_rate = request.channel
        airtime_s = compute_airtime_s(len(request.phy_payload), data_rate, crc_enabled=False)
        if start_s < self._events.time_s + self._settings.backhaul_delay_s + TRANSMIT_GUARD_S:
            return "TOO_LATE"
        if gateway.has_conflict(start_s, airtime_s):
            return "COLLISION_PACKET"
        if self._settings.enforce_duty_cycle and not gateway.budget.can_transmit(
            start_s, airtime_s, frequency_hz
        ):
            return "DUTY_CYCLE_OVERFLOW"
        return None

    def _transmit_frame(
        self, gateway: Gateway, request: MulticastRequest, start_s: float
    ) -> GatewayStatus | None:
        """Return the gateway's acknowledgement. Basics Station sends none for a frame that it drops."""
        if self._settings.basics_station and gateway.is_station_blocked(
            start_s, request.channel.frequency_hz
        ):
            return None
        if draw_event(self._random_generator, self._settings.tx_failure_probability):
            return "INTERNAL_ERROR"
        self._radio.transmit_group_frame(gateway, start_s, request.channel, request.phy_payload)
        return "OK"


class TtsMulticastScheduler(MulticastScheduler):
    """The server accepts a push, and later reports each gateway's acknowledgement or that none was asked."""

    def __init__(self, context: CellContext, server: TtsServer) -> None:
        super().__init__(context, server)
        self._server = server
        # The key is the device id and the channel.
        self._sessions: defaultdict[tuple[str, Channel], _Session] = defaultdict(_Session)

    def handle_request(self, request: MulticastRequest) -> QueueResponse:
        response = self._queue_service.admit_push(request.application_id)
        if response.status != 200:
            return response
        assert request.nonce is not None
        time_s = self._events.time_s + response.delay_s
        lead_time_s = request.transmit_at - self._context.get_server_time(time_s)
        session = self._sessions[request.device_id, request.channel]
        if lead_time_s < TTS_MIN_LEAD_TIME_S or request.nonce.frame_counter <= session.last_counter:
            return QueueResponse(400, response.delay_s)
        session.last_counter = request.nonce.frame_counter
        delay_s = max(TASK_DELAY_S, lead_time_s - _TTS_SCHEDULING_LEAD_TIME_S)
        task = partial(self._schedule_frame, session, request)
        self._events.schedule(time_s + delay_s, self._server.submit_downlink_task, task)
        return response

    def _schedule_frame(self, session: _Session, request: MulticastRequest) -> None:
        if not self._queue_service.is_online:
            return
        server_time = self._context.get_server_time(self._events.time_s)
        if request.transmit_at < max(server_time, session.last_transmit_at + _TTS_MIN_FRAME_INTERVAL_S):
            self._report_outcome(request, "downlink_expired")
            return
        connected_gateways = [
            gateway
            for gateway in map(self._radio.gateways.get, request.gateway_ids)
            if gateway and gateway.is_online and gateway.role not in ("packet_broker", "relay")
        ]
        is_scheduled = False
        for gateway in connected_gateways:
            start_s = None if gateway.role == "receive_only" else self._find_start_time(gateway, request)
            if start_s is None or self._find_refusal(gateway, request, start_s):
                continue
            is_scheduled = True
            session.last_transmit_at = request.transmit_at
            status = self._transmit_frame(gateway, request, start_s)
            if status and not draw_event(self._random_generator, self._settings.tx_ack_loss_probability):
                self._report_outcome(request, None if status == "OK" else "transmission")
        if not is_scheduled:
            self._report_outcome(request, "absolute_time" if connected_gateways else "fixed_paths")

    def _report_outcome(self, request: MulticastRequest, failure_name: FailureName | None) -> None:
        item, nonce, encoder = request.item, request.nonce, self._server.encoder
        assert item is not None and nonce is not None
        device = Device(request.application_id, "", f"{nonce.address:08X}", request.device_id)
        event = (
            encoder.encode_downlink_failed(device, item, failure_name, nonce.frame_counter)
            if failure_name
            else encoder.encode_downlink_sent(device, item, nonce.frame_counter)
        )
        self._server.send_event(request.application_id, "", event)

    def _find_start_time(self, gateway: Gateway, request: MulticastRequest) -> float | None:
        """Return when the frame really starts, or None if the server cannot time it on this gateway."""
        if gateway.layout.gps_time_error_s is None:
            return self._server.get_clock(gateway).find_start_time(request.transmit_at)
        return self._get_gps_start_time(gateway, request)


class GatewayCommandScheduler(MulticastScheduler):
    """Behind ChirpStack, a command goes through the MQTT broker to the gateway, which answers at once."""

    def __init__(self, context: CellContext, server: NetworkServer) -> None:
        super().__init__(context, server)
        self._gateways = {gateway.layout.eui.lower(): gateway for gateway in self._radio.gateways.values()}

    def handle_request(self, request: MulticastRequest) -> QueueResponse:
        if not self._queue_service.is_online:
            return QueueResponse(503)
        statuses = [
            status
            for gateway in map(self._gateways.get, request.gateway_ids)
            if gateway and gateway.is_online and (status := self._send_command(gateway, request))
        ]
        if self._settings.basics_station:  # It acknowledges only the frames that it transmits.
            statuses = [status for status in statuses if status == "OK"]
        return QueueResponse(200, gateway_statuses=tuple(statuses))

    def _send_command(self, gateway: Gateway, request: MulticastRequest) -> GatewayStatus | None:
        start_s = self._get_gps_start_time(gateway, request)
        if request.context:
            start_s = gateway.find_counter_time(request.context, self._events.time_s) + request.delay_s
        if start_s is None:
            return "GPS_UNLOCKED"
        if start_s > self._events.time_s + _MAX_GATEWAY_LEAD_TIME_S:
            return "TOO_EARLY"
        return self._find_refusal(gateway, request, start_s) or self._transmit_frame(
            gateway, request, start_s
        )
