"""The Class A downlink scheduling of ChirpStack v4.

The queue is read once per uplink, after 100 ms plus each second of RX1 delay above the first. The server
selects one gateway, which tries RX1 and then RX2. An item leaves the queue, and the frame counter advances,
only on a positive transmit acknowledgement.
"""

from collections import Counter, defaultdict
from statistics import fmean
from typing import Any

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB
from cuesta.simulator.world.air import GatewayReception
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.end_device import Transmission, Window
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.messages import GatewayStatistics, LoggedFrame, LoggedFrameType, QueueItem
from cuesta.simulator.world.network_server.base import NetworkServer
from cuesta.simulator.world.network_server.chirpstack_format import ChirpStackEncoder
from cuesta.simulator.world.network_server.frames import DataFrame, JoinAccept
from cuesta.simulator.world.network_server.session import ReceivedUplink, Session
from cuesta.simulator.world.randomness import draw_event

DOWNLINK_DATA_DELAY_S = 0.1
_FRAME_LOG_LENGTH = 10  # The default of `per_device_frame_log_max_history`.
PREFERRED_GATEWAY_MARGIN_DB = 10.0
_SECOND_ANTENNA_LOSS_DB = 12
_STATISTICS_INTERVAL_S = 30


class ChirpStackServer(NetworkServer):
    default_rx1_delay_s = 1
    flushes_queue_on_join = True
    min_adr_uplink_count = 20
    answers_repetitions = False
    _encoder: ChirpStackEncoder

    def __init__(self, context: CellContext) -> None:
        super().__init__(context, ChirpStackEncoder(context))
        self._get_server_time = context.get_server_time
        self._uplink_counts: defaultdict[Gateway, Counter[float]] = defaultdict(Counter)  # By report time.

    def list_statistics(self, gateway_eui: str) -> list[GatewayStatistics]:
        """Return what the gateway has reported. It counts group frames too."""
        reports: list[GatewayStatistics] = []
        for gateway, uplink_counts in self._uplink_counts.items():
            if gateway.layout.eui.lower() == gateway_eui:
                reports += (GatewayStatistics(*item) for item in uplink_counts.items())
                for frame in gateway.result.frames:
                    channel = Channel(
                        frame.frequency_hz, DataRate(frame.spreading_factor, frame.bandwidth_hz)
                    )
                    reports.append(
                        GatewayStatistics(self._get_report_timestamp(frame.start_s), 0, (channel,))
                    )
        timestamp = self._get_server_time(self._events.time_s)
        return [report for report in reports if report.timestamp <= timestamp]

    def _get_report_timestamp(self, time_s: float) -> float:
        return (self._get_server_time(time_s) // _STATISTICS_INTERVAL_S + 1) * _STATISTICS_INTERVAL_S

    def _receive_uplink(self, transmission: Transmission, receptions: list[GatewayReception]) -> None:
        for reception in receptions:
            self._uplink_counts[reception.gateway][self._get_report_timestamp(self._events.time_s)] += 1
        second_receptions = [
            GatewayReception(
                reception.gateway,
                reception.rssi_dbm - _SECOND_ANTENNA_LOSS_DB,
                reception.snr_db - _SECOND_ANTENNA_LOSS_DB,
            )
            for reception in receptions
            if reception.gateway.role == "two_antennas"
        ]
        super()._receive_uplink(transmission, receptions + second_receptions)

    def _answer_join(self, session: Session, uplink: ReceivedUplink, accept: JoinAccept) -> None:
        self._send_event(session, self._encoder.encode_join(session))
        if (gateway := self._select_gateway(uplink)) is None:
            return
        for window in self._list_windows(uplink):
            if self._attempt_window(uplink, gateway, window, accept):
                self._log_frame(session, "JoinAccept", window.channel, gateway_eui=gateway.layout.eui)
                return

    def _open_receive_windows(self, session: Session, uplink: ReceivedUplink) -> None:
        signal = uplink.transmission.signal
        counter = uplink.transmission.uplink.frame.frame_counter
        self._log_frame(
            session,
            "UnconfirmedDataUp",
            Channel(signal.frequency_hz, signal.data_rate),
            frame_counter=counter,
        )
        added_delay_s = uplink.transmission.uplink.rx1_delay_s - self.default_rx1_delay_s
        self._schedule_queue_read(session, DOWNLINK_DATA_DELAY_S + added_delay_s)

    def _handle_enqueue(self, session: Session) -> None:
        """Only an uplink makes the server read the queue."""

    def _answer_uplink(self, session: Session, uplink: ReceivedUplink) -> None:
        windows = self._list_windows(uplink)
        self._discard_expired_items(session)
        item = self._select_item(session, self._get_payload_limit(windows[0]))
        if item is None and not session.mac_command_bytes:
            return
        if (gateway := self._select_gateway(uplink)) is None:
            return
        for window in windows:
            if item and len(item.payload) + session.mac_command_bytes > self._get_payload_limit(window):
                item = None  # RX2 then carries a frame without the payload.
            if self._attempt_window(uplink, gateway, window, session.build_frame(item)):
                # The gateway bridge acknowledges the first window, whichever Basics Station has used.
                reported_window = windows[0] if self._settings.basics_station else window
                self._acknowledge_transmission(session, item, gateway, reported_window, uplink)
                return
        if not self._settings.basics_station:
            self._send_event(session, self._encoder.encode_log(session, "DOWNLINK_GATEWAY", {}))

    def _list_windows(self, uplink: ReceivedUplink) -> list[Window]:
        windows = enumerate(uplink.transmission.get_receive_windows(self._region), start=1)
        return [window for number, window in windows if self._settings.rx_window in (0, number)]

    def _discard_expired_items(self, session: Session) -> None:
        while session.queue and 0 < session.queue[0].expires_at < self._get_server_time(self._events.time_s):
            context = {"queue_item_id": session.queue.pop(0).item_id}
            self._send_event(session, self._encoder.encode_log(session, "EXPIRED", context))

    def _report_oversized_item(self, session: Session, item: QueueItem) -> None:
        context = {"queue_item_id": item.item_id, "item_size": str(len(item.payload))}
        self._send_event(session, self._encoder.encode_log(session, "DOWNLINK_PAYLOAD_SIZE", context))

    def _attempt_window(
        self, uplink: ReceivedUplink, gateway: Gateway, window: Window, frame: DataFrame | JoinAccept
    ) -> bool:
        return (
            not self._is_dropped_by_gateway(gateway, window)
            and self._can_transmit(gateway, window, frame)
            and self._transmit_frame(uplink, gateway, window, frame)
        )

    def _acknowledge_transmission(
        self,
        session: Session,
        item: QueueItem | None,
        gateway: Gateway,
        window: Window,
        uplink: ReceivedUplink,
    ) -> None:
        if draw_event(self._random_generator, self._settings.tx_ack_loss_probability):
            return
        if item:
            session.queue.pop(0)
            delay_s = round(window.start_s - uplink.transmission.signal.end_s)
            self._send_event(
                session,
                self._encoder.encode_tx_ack(session, item, gateway.layout.eui, window.channel, delay_s),
            )
        self._log_frame(
            session,
            "UnconfirmedDataDown",
            window.channel,
            gateway_eui=gateway.layout.eui,
            frame_counter=session.downlink_counter,
            mac_command_bytes=session.mac_command_bytes,
            port=item.port if item else None,
            payload=item.payload if item else b"",
        )
        session.downlink_counter += 1

    def _log_frame(
        self, session: Session, frame_type: LoggedFrameType, channel: Channel, **fields: Any
    ) -> None:
        frame = LoggedFrame(self._get_server_time(self._events.time_s), frame_type, channel, **fields)
        session.frame_log = (*session.frame_log, frame)[-_FRAME_LOG_LENGTH:]

    def _select_gateway(self, uplink: ReceivedUplink) -> Gateway | None:
        """Draw a gateway whose mean SNR has the preferred margin, or else take the best.

        The draw is weighted by the number of receptions. Another tenant's private gateway is skipped.
        """
        gateways = [
            reception.gateway for reception in uplink.receptions if reception.gateway.role != "private"
        ]
        snrs_db = {
            gateway: fmean(
                reception.snr_db for reception in uplink.receptions if reception.gateway is gateway
            )
            for gateway in gateways
        }
        spreading_factor = uplink.transmission.signal.data_rate.spreading_factor
        min_snr_db = REQUIRED_SNR_DB[spreading_factor] + PREFERRED_GATEWAY_MARGIN_DB
        if preferred := [gateway for gateway in gateways if snrs_db[gateway] >= min_snr_db]:
            return self._random_generator.choice(preferred)
        return max(gateways, key=snrs_db.__getitem__, default=None)
