"""The Class A downlink scheduling of The Things Stack v3.

The queue is read 200 ms after an uplink if it holds something, and 200 ms after each enqueue. The first
attempt closes both windows. It tries RX1 and then RX2 on each gateway, the best signal first. An item that
cannot be scheduled stays queued without an event; one that a gateway then refuses is lost.
"""

from collections.abc import Callable
from math import inf

from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.duty_cycle import PRIORITY_CEILINGS
from cuesta.simulator.world.air import GatewayReception
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.end_device import Transmission, Window
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.messages import QueueItem
from cuesta.simulator.world.network_server.base import NetworkServer
from cuesta.simulator.world.network_server.frames import DataFrame, JoinAccept
from cuesta.simulator.world.network_server.session import ReceivedUplink, Session
from cuesta.simulator.world.network_server.tts_format import TtsEncoder, identify_device
from cuesta.simulator.world.network_server.tts_gateway_clock import TtsGatewayClock
from cuesta.simulator.world.randomness import draw_event

TASK_DELAY_S = 0.2
GATEWAY_LEAD_TIME_S = 0.1325  # A window that starts sooner than this cannot be scheduled.
# The order is that of `downlinkPathsFromMetadata`, which skips receive-only gateways.
_PATH_ORDER = {"own": 0, "prefer_other": 1, "packet_broker": 2, "relay": 2}


class TtsServer(NetworkServer):
    default_rx1_delay_s = 5
    flushes_queue_on_join = False
    min_adr_uplink_count = 10
    answers_repetitions = True

    def __init__(self, context: CellContext) -> None:
        self._context = context
        self.encoder = TtsEncoder(context)
        super().__init__(context, self.encoder)
        self._consumer_free_s = -inf
        self._clocks: dict[tuple[Gateway, int], TtsGatewayClock] = {}  # The key has the restart count.

    def get_clock(self, gateway: Gateway) -> TtsGatewayClock:
        key = gateway, gateway.restart_count
        if key not in self._clocks:
            self._clocks[key] = TtsGatewayClock(self._context, gateway)
        return self._clocks[key]

    def submit_downlink_task(self, run_task: Callable[[], None]) -> None:
        """One consumer runs all tasks in order, and spends `downlink_task_s` on each."""
        if not self._settings.downlink_task_s:
            run_task()
            return
        self._consumer_free_s = (
            max(self._consumer_free_s, self._events.time_s) + self._settings.downlink_task_s
        )
        self._events.schedule(self._consumer_free_s, run_task)

    def _receive_uplink(self, transmission: Transmission, receptions: list[GatewayReception]) -> None:
        receptions = [
            self.get_clock(reception.gateway).record_uplink(reception)
            if reception.gateway.layout.gps_time_error_s is None
            else reception
            for reception in receptions
        ]
        super()._receive_uplink(transmission, receptions)

    def _answer_join(self, session: Session, uplink: ReceivedUplink, accept: JoinAccept) -> None:
        if path := self._find_path(uplink, self._get_open_windows(uplink), accept, ceiling=1.0):
            self._send_to_gateway(uplink, *path, accept)
            self._send_event(session, self.encoder.encode_join_accept(session, accept.session_number))

    def _open_receive_windows(self, session: Session, uplink: ReceivedUplink) -> None:
        if session.queue or session.mac_command_bytes:
            self._schedule_queue_read(session, TASK_DELAY_S)

    def _handle_enqueue(self, session: Session) -> None:
        self._schedule_queue_read(session, TASK_DELAY_S)

    def _answer_uplink(self, session: Session, uplink: ReceivedUplink) -> None:
        windows = self._get_open_windows(uplink)
        if not windows:
            return
        item = self._select_item(session, max(map(self._get_payload_limit, windows)))
        if item is None and not session.mac_command_bytes:
            return
        session.open_uplink = None
        frame = session.build_frame(item)
        ceiling = PRIORITY_CEILINGS[item.priority if item and not session.mac_command_bytes else "HIGHEST"]
        size_bytes = session.mac_command_bytes + (len(item.payload) if item else 0)
        windows = [window for window in windows if size_bytes <= self._get_payload_limit(window)]
        if path := self._find_path(uplink, windows, frame, ceiling):
            session.downlink_counter += 1
            is_transmitted = self._send_to_gateway(uplink, *path, frame)
            if item:
                self._finish_item(session, frame.frame_counter, is_transmitted)

    def _report_oversized_item(self, session: Session, item: QueueItem) -> None:
        self._send_event(
            session,
            self.encoder.encode_downlink_failed(
                identify_device(session), item, "application_downlink_too_long"
            ),
        )

    def _send_to_gateway(
        self, uplink: ReceivedUplink, gateway: Gateway, window: Window, frame: DataFrame | JoinAccept
    ) -> bool | None:
        """Return the gateway's acknowledgement, if any. The server's schedule counts a dropped frame too."""
        if not self._is_dropped_by_gateway(gateway, window):
            return self._transmit_frame(uplink, gateway, window, frame)
        airtime_s = compute_airtime_s(frame.phy_payload_bytes, window.channel.data_rate, crc_enabled=False)
        gateway.budget.record_transmission(window.start_s, airtime_s, window.channel.frequency_hz)
        return None

    def _finish_item(self, session: Session, frame_counter: int, is_transmitted: bool | None) -> None:
        item = session.queue.pop(0)
        if is_transmitted is None or draw_event(
            self._random_generator, self._settings.tx_ack_loss_probability
        ):
            return
        device = identify_device(session)
        if is_transmitted:
            self._send_event(session, self.encoder.encode_downlink_sent(device, item, frame_counter))
        else:
            self._send_event(session, self.encoder.encode_downlink_failed(device, item, "transmission"))

    def _get_open_windows(self, uplink: ReceivedUplink) -> list[Window]:
        earliest_start_s = self._events.time_s + self._settings.backhaul_delay_s + GATEWAY_LEAD_TIME_S
        windows = uplink.transmission.get_receive_windows(self._region)
        return [window for window in windows if window.start_s >= earliest_start_s]

    def _find_path(
        self, uplink: ReceivedUplink, windows: list[Window], frame: DataFrame | JoinAccept, ceiling: float
    ) -> tuple[Gateway, Window] | None:
        paths = [item for item in uplink.receptions if item.gateway.role in _PATH_ORDER]
        paths.sort(key=lambda item: (_PATH_ORDER[item.gateway.role], -_get_adjusted_rssi_dbm(item)))
        for reception in paths:
            for window in windows:
                if self._can_transmit(reception.gateway, window, frame, ceiling):
                    return reception.gateway, window
        return None


def _get_adjusted_rssi_dbm(reception: GatewayReception) -> float:
    if reception.snr_db <= -5:
        return reception.rssi_dbm + reception.snr_db
    return reception.rssi_dbm + min(reception.snr_db - 10, 0) / 3
