"""The behaviour that both network servers share: deduplication, joins and MAC commands."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial
from typing import ClassVar, Protocol

from msgspec import Struct
from msgspec.structs import replace

from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.simulator.world.air import GatewayReception, UplinkSignal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.end_device import Transmission, Window
from cuesta.simulator.world.gateway import TRANSMIT_GUARD_S, Gateway
from cuesta.simulator.world.messages import (
    DownlinkTransmitted,
    EventType,
    QueueItem,
    ReportedState,
    Webhook,
)
from cuesta.simulator.world.network_server.frames import (
    DataFrame,
    JoinAccept,
    JoinRequest,
    SimulatedMac,
)
from cuesta.simulator.world.network_server.queue_service import QueueService
from cuesta.simulator.world.network_server.repetitions import Repetitions
from cuesta.simulator.world.network_server.session import ReceivedUplink, Session
from cuesta.simulator.world.network_server.webhook_sender import WebhookSender
from cuesta.simulator.world.radio_network import RadioNetwork
from cuesta.simulator.world.randomness import draw_event

DEDUPLICATION_WINDOW_S = 0.2


class EncodedEvent(Struct, frozen=True, gc=False):
    event_type: EventType
    body: bytes
    query: str = ""
    content_type: str = "application/json"


class EventEncoder(Protocol):
    def encode_uplink(
        self, session: Session, frame: DataFrame, signal: UplinkSignal, receptions: list[GatewayReception]
    ) -> EncodedEvent: ...

    def encode_unknown_event(self, session: Session) -> EncodedEvent: ...


class NetworkServer(ABC):
    default_rx1_delay_s: ClassVar[int]
    flushes_queue_on_join: ClassVar[bool]
    min_adr_uplink_count: ClassVar[int]  # The loss of fewer uplinks is not evaluated.
    answers_repetitions: ClassVar[bool]  # A repeated uplink causes no webhook, but may open its windows.

    def __init__(self, context: CellContext, encoder: EventEncoder) -> None:
        self._events = context.events
        self._region = context.region
        self._settings = context.scenario.network_server
        self._encoder = encoder
        self._random_generator = context.create_stream("network_server")
        self._sessions = {
            device.dev_eui: Session(
                device.dev_eui, ranch.ranch_id, downlink_counter=self._settings.initial_frame_counter
            )
            for ranch in context.layout.ranches
            for device in ranch.list_devices()
        }
        rx1_delay_s = self._settings.rx1_delay_s or self.default_rx1_delay_s
        rx2_spreading_factor = context.scenario.radio.rx2_spreading_factor
        self.queue_service = QueueService(
            context, self._sessions, self._random_generator, self._handle_enqueue
        )
        self.webhook_sender = WebhookSender(context)
        self.radio = RadioNetwork(
            context,
            lambda _: SimulatedMac(
                rx1_delay_s,
                rx2_spreading_factor,
                context.scenario.collar.adr_bit,
                self._settings.initial_frame_counter,
            ),
            self._receive_uplink,
        )

    def set_online(self, is_online: bool) -> None:
        """A stopped server loses its downlink queues and its unsent webhooks, but keeps its sessions."""
        self.queue_service.is_online = is_online
        if not is_online:
            self.webhook_sender.discard_webhooks()
            for session in self._sessions.values():
                session.queue.clear()
                session.open_uplink = None

    def submit_downlink_task(self, run_task: Callable[[], None]) -> None:
        run_task()

    @abstractmethod
    def _answer_join(self, session: Session, uplink: ReceivedUplink, accept: JoinAccept) -> None: ...

    @abstractmethod
    def _open_receive_windows(self, session: Session, uplink: ReceivedUplink) -> None:
        """Decide when the queue is read for a data uplink."""

    @abstractmethod
    def _handle_enqueue(self, session: Session) -> None: ...

    @abstractmethod
    def _answer_uplink(self, session: Session, uplink: ReceivedUplink) -> None:
        """Read the queue, and attempt a downlink if there is something to send."""

    @abstractmethod
    def _report_oversized_item(self, session: Session, item: QueueItem) -> None: ...

    def _activate_session(self, session: Session, session_number: int) -> None:
        session.number = session_number
        session.rejects_mac_command = False
        session.downlink_counter = session.mac_command_bytes = 0
        session.repetitions = Repetitions()

    def _receive_uplink(self, transmission: Transmission, receptions: list[GatewayReception]) -> None:
        uplink = ReceivedUplink(transmission, receptions)
        delay_s = self._settings.backhaul_delay_s + DEDUPLICATION_WINDOW_S
        self._events.schedule(self._events.time_s + delay_s, self._process_uplink, uplink)

    def _process_uplink(self, uplink: ReceivedUplink) -> None:
        if not self.queue_service.is_online:
            return
        transmission, receptions = uplink.transmission, uplink.receptions
        session = self._sessions[transmission.dev_eui]
        frame = transmission.uplink.frame
        if isinstance(frame, JoinRequest):
            self._process_join_request(session, uplink)
            return
        if frame.session_number != session.number:
            self._activate_session(session, frame.session_number)
        if frame.has_adr_bit and not session.repetitions.record_uplink(frame, self.min_adr_uplink_count):
            if self.answers_repetitions:
                session.open_uplink = uplink
                self._open_receive_windows(session, uplink)
            return
        if session.rejects_mac_command or session.repetitions.needs_request:
            session.mac_command_bytes = self._settings.mac_command_bytes
        elif frame.mac_command_bytes:
            session.mac_command_bytes = 0
        elif draw_event(self._random_generator, self._settings.mac_command_probability):
            session.mac_command_bytes = self._settings.mac_command_bytes
            session.rejects_mac_command = draw_event(
                self._random_generator, self._settings.rejected_mac_command_fraction
            )
        for group in (
            [receptions] if self._settings.deduplicate else [[reception] for reception in receptions]
        ):
            event = self._encoder.encode_uplink(session, frame, transmission.signal, group)
            self._send_event(session, event, transmission.report)
        if draw_event(self._random_generator, self._settings.restamped_duplicate_probability):
            self._schedule_restamped_duplicate(session, frame, uplink)
        if draw_event(self._random_generator, self._settings.unknown_event_probability):
            self._send_event(session, self._encoder.encode_unknown_event(session))
        self.queue_service.draw_other_service_downlink(session)
        session.open_uplink = uplink
        self._open_receive_windows(session, uplink)

    def _schedule_restamped_duplicate(
        self, session: Session, frame: DataFrame, uplink: ReceivedUplink
    ) -> None:
        """A gateway with a slow backhaul delivers `frame` again, and the server gives it a new timestamp."""
        delay_s = self._random_generator.uniform(0, self._settings.max_replay_delay_s)
        signal = uplink.transmission.signal
        signal = replace(signal, start_s=signal.start_s + delay_s, end_s=signal.end_s + delay_s)
        event = self._encoder.encode_uplink(session, frame, signal, uplink.receptions[-1:])
        self._events.schedule(
            self._events.time_s + delay_s, self._send_if_online, session, event, uplink.transmission.report
        )

    def _send_if_online(self, session: Session, event: EncodedEvent, report: ReportedState | None) -> None:
        if self.queue_service.is_online:
            self._send_event(session, event, report)

    def _process_join_request(self, session: Session, uplink: ReceivedUplink) -> None:
        flush_setting = self._settings.flush_queue_on_join
        if self.flushes_queue_on_join if flush_setting is None else flush_setting:
            session.queue.clear()
        session.open_uplink = None
        session.join_count += 1
        self._answer_join(session, uplink, JoinAccept(session.join_count))

    def _schedule_queue_read(self, session: Session, delay_s: float) -> None:
        """Schedule the device's only downlink task. This postpones one that is already scheduled."""
        self._events.cancel(session.task_event_id)
        session.task_event_id = self._events.schedule(
            self._events.time_s + delay_s, self._start_downlink_task, session
        )

    def _start_downlink_task(self, session: Session) -> None:
        session.task_event_id = None
        self.submit_downlink_task(partial(self._read_queue, session))

    def _read_queue(self, session: Session) -> None:
        if session.open_uplink and (session.queue or session.mac_command_bytes):
            self._answer_uplink(session, session.open_uplink)

    def _select_item(self, session: Session, limit_bytes: int) -> QueueItem | None:
        """Drop leading items above `limit_bytes`. Return the next one, unless MAC commands displace it."""
        queue = session.queue
        while queue and len(queue[0].payload) > limit_bytes:
            self._report_oversized_item(session, queue.pop(0))
        return (
            queue[0] if queue and len(queue[0].payload) + session.mac_command_bytes <= limit_bytes else None
        )

    def _get_payload_limit(self, window: Window) -> int:
        return self._region.downlink_payload_limits[window.channel.data_rate]

    def _can_transmit(
        self, gateway: Gateway, window: Window, frame: DataFrame | JoinAccept, ceiling: float = 1.0
    ) -> bool:
        frequency_hz, data_rate = window.channel
        airtime_s = compute_airtime_s(frame.phy_payload_bytes, data_rate, crc_enabled=False)
        if self._settings.enforce_duty_cycle and not gateway.budget.can_transmit(
            window.start_s, airtime_s, frequency_hz, ceiling
        ):
            return False
        is_in_time = (
            window.start_s >= self._events.time_s + self._settings.backhaul_delay_s + TRANSMIT_GUARD_S
        )
        return is_in_time and gateway.is_online and not gateway.has_conflict(window.start_s, airtime_s)

    def _is_dropped_by_gateway(self, gateway: Gateway, window: Window) -> bool:
        """Basics Station acknowledges only the frames that it transmits."""
        return self._settings.basics_station and gateway.is_station_blocked(
            window.start_s, window.channel.frequency_hz
        )

    def _transmit_frame(
        self, uplink: ReceivedUplink, gateway: Gateway, window: Window, frame: DataFrame | JoinAccept
    ) -> bool:
        """Pass `frame` to the gateway. Return False on a negative transmit acknowledgement."""
        if draw_event(self._random_generator, self._settings.tx_failure_probability):
            return False
        payload = frame.payload if isinstance(frame, DataFrame) else None
        self.radio.transmit_downlink(
            gateway,
            uplink.transmission,
            window,
            frame,
            frame.phy_payload_bytes,
            payload.port if payload else 0,
        )
        if payload:
            dev_eui = uplink.transmission.dev_eui
            gateway_id = gateway.layout.gateway_id
            self._events.emit(
                DownlinkTransmitted(
                    self._events.time_s, dev_eui, gateway_id, window.name, payload.port, payload.data
                )
            )
        return True

    def _send_event(self, session: Session, event: EncodedEvent, report: ReportedState | None = None) -> None:
        self.send_event(session.ranch_id, session.dev_eui, event, report)

    def send_event(
        self, ranch_id: str, dev_eui: str, event: EncodedEvent, report: ReportedState | None = None
    ) -> None:
        self.webhook_sender.send_webhook(
            Webhook(
                self._events.time_s,
                ranch_id,
                dev_eui,
                event.event_type,
                event.query,
                event.content_type,
                event.body,
                report=report,
            )
        )
