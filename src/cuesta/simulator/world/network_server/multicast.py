"""How a multicast frame with an absolute time reaches a gateway (journal/timed-multicast.md)."""

from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass
from math import inf

from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.gateway import TRANSMIT_GUARD_S, Gateway
from cuesta.simulator.world.messages import GatewayStatus, MulticastRequest, QueueResponse, Webhook
from cuesta.simulator.world.network_server.base import NetworkServer
from cuesta.simulator.world.network_server.tts import TASK_DELAY_S
from cuesta.simulator.world.network_server.tts_messages import encode_multicast_failure
from cuesta.simulator.world.randomness import draw_event

TTS_MIN_LEAD_TIME_S = 2.5
_TTS_SCHEDULING_LEAD_TIME_S = 5.2  # The frame is passed to the gateway this long before its time.
_TTS_MIN_FRAME_INTERVAL_S = 1.0  # A frame that follows its session's previous one sooner is dropped.
# Without GPS, the server needs this many round trips of downlinks within this period to estimate the time.
_TTS_MIN_ROUND_TRIP_COUNT = 5
_TTS_ROUND_TRIP_PERIOD_S = 1800.0


@dataclass(slots=True)
class _Session:
    last_counter: int = -1
    last_transmit_at: float = -inf


class MulticastScheduler(ABC):
    def __init__(self, context: CellContext, server: NetworkServer) -> None:
        self._context = context
        self._events = context.events
        self._settings = context.scenario.network_server
        self._stream = context.create_stream("multicast")
        self._radio = server.radio
        self._queue_service = server.queue_service
        self._webhook_sender = server.webhook_sender

    @abstractmethod
    def handle_request(self, request: MulticastRequest) -> QueueResponse: ...

    def _transmit_frame(self, gateway: Gateway, request: MulticastRequest, start_s: float) -> GatewayStatus:
        """Apply the limits that every downlink is subject to, and schedule the frame if it passes."""
        frequency_hz, data_rate = request.channel
        airtime_s = compute_airtime_s(len(request.phy_payload), data_rate, crc_enabled=False)
        if start_s < self._events.time_s + TRANSMIT_GUARD_S:
            return "TOO_LATE"
        if gateway.has_conflict(start_s, airtime_s):
            return "COLLISION_PACKET"
        if self._settings.enforce_duty_cycle and not gateway.budget.can_transmit(
            start_s, airtime_s, frequency_hz
        ):
            return "DUTY_CYCLE_OVERFLOW"
        if self._settings.basics_station and gateway.is_station_blocked(start_s, frequency_hz):
            return "DUTY_CYCLE_OVERFLOW"
        if draw_event(self._stream, self._settings.tx_failure_probability):
            return "INTERNAL_ERROR"
        self._radio.transmit_group_frame(gateway, start_s, request.channel, request.phy_payload)
        return "OK"


class TtsMulticastScheduler(MulticastScheduler):
    """The server accepts a push, and later reports a failure if no gateway can transmit it."""

    def __init__(self, context: CellContext, server: NetworkServer) -> None:
        super().__init__(context, server)
        # The key is the address and the channel.
        self._sessions: defaultdict[tuple[int, Channel], _Session] = defaultdict(_Session)

    def handle_request(self, request: MulticastRequest) -> QueueResponse:
        response = self._queue_service.admit_push(request.application_id)
        if response.status != 200:
            return response
        assert request.nonce is not None
        time_s = self._events.time_s + response.delay_s
        lead_time_s = request.transmit_at - self._context.get_server_time(time_s)
        session = self._sessions[request.nonce.address, request.channel]
        if lead_time_s < TTS_MIN_LEAD_TIME_S or request.nonce.frame_counter <= session.last_counter:
            return QueueResponse(400, response.delay_s)
        session.last_counter = request.nonce.frame_counter
        delay_s = max(TASK_DELAY_S, lead_time_s - _TTS_SCHEDULING_LEAD_TIME_S)
        self._events.schedule(time_s + delay_s, self._schedule_frame, session, request)
        return response

    def _schedule_frame(self, session: _Session, request: MulticastRequest) -> None:
        is_too_soon = request.transmit_at < session.last_transmit_at + _TTS_MIN_FRAME_INTERVAL_S
        if is_too_soon or not self._queue_service.is_online:
            return
        for gateway in map(self._radio.gateways.get, request.gateway_ids):
            if (
                gateway is None
                or not gateway.is_online
                or gateway.role in ("receive_only", "packet_broker", "relay")
            ):
                continue
            start_s = self._draw_start_time(gateway, request.transmit_at)
            if start_s is not None and self._transmit_frame(gateway, request, start_s) == "OK":
                session.last_transmit_at = request.transmit_at
        if session.last_transmit_at != request.transmit_at:
            time_s = self._events.time_s
            body = encode_multicast_failure(
                request.application_id, self._context.get_server_time(time_s), request.correlation_ids
            )
            self._webhook_sender.send_webhook(
                Webhook(time_s, request.application_id, "", "downlink_failed", "", "application/json", body)
            )

    def _draw_start_time(self, gateway: Gateway, transmit_at: float) -> float | None:
        """Return when the frame really starts, or None if the server cannot time it on this gateway."""
        if gateway.layout.has_gps:
            return transmit_at - self._context.epoch
        if not self._has_round_trip_estimate(gateway):
            return None
        time_s = self._events.time_s
        estimate_s = time_s + transmit_at - self._context.get_server_time(time_s)
        return self._stream.gauss(estimate_s, self._settings.backhaul_jitter_s)

    def _has_round_trip_estimate(self, gateway: Gateway) -> bool:
        frames = gateway.result.frames
        return (
            len(frames) >= _TTS_MIN_ROUND_TRIP_COUNT
            and frames[-_TTS_MIN_ROUND_TRIP_COUNT].start_s > self._events.time_s - _TTS_ROUND_TRIP_PERIOD_S
        )


class GatewayCommandScheduler(MulticastScheduler):
    """Behind ChirpStack, a command goes through the MQTT broker to the gateway, which answers at once."""

    def __init__(self, context: CellContext, server: NetworkServer) -> None:
        super().__init__(context, server)
        self._gateways = {gateway.layout.eui.lower(): gateway for gateway in server.radio.gateways.values()}

    def handle_request(self, request: MulticastRequest) -> QueueResponse:
        if not self._queue_service.is_online:
            return QueueResponse(503)
        statuses: list[GatewayStatus] = [
            self._transmit_frame(gateway, request, request.transmit_at - self._context.epoch)
            if gateway.layout.has_gps
            else "GPS_UNLOCKED"
            for gateway in map(self._gateways.get, request.gateway_ids)
            if gateway and gateway.is_online
        ]
        if self._settings.basics_station:  # It acknowledges only the frames that it transmits.
            statuses = [status for status in statuses if status == "OK"]
        return QueueResponse(200, gateway_statuses=tuple(statuses))
