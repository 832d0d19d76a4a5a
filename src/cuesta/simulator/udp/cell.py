"""A cell whose gateways forward to a real network server. It runs only in real time.

The server's webhooks pass through the cell unchanged on their way to the backend. So the history and the
rollout latency are recorded by the same code as behind a simulated server.
"""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial

from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, Join, NetworkEvent, Uplink
from cuesta.lorawan.gps_time import convert_unix_to_gps_s
from cuesta.lorawan.regions import Channel
from cuesta.simulator.udp.forwarder import (
    DownlinkRequest,
    PacketForwarder,
    ReceivedPacket,
    TimedRequest,
    TransmitStatus,
)
from cuesta.simulator.udp.frames import read_port
from cuesta.simulator.udp.mac import LoRaWanMac
from cuesta.simulator.world.air import GatewayReception
from cuesta.simulator.world.cell import RadioCell
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.end_device import Transmission, Window
from cuesta.simulator.world.gateway import TRANSMIT_GUARD_S, Gateway
from cuesta.simulator.world.messages import EventType, ReportedState, Webhook
from cuesta.simulator.world.radio_network import RadioNetwork

_EVENT_TYPES: dict[type, EventType] = {
    Uplink: "uplink",
    Join: "join",
    DownlinkSent: "downlink_sent",
    DownlinkFailed: "downlink_failed",
}


class UdpCell(RadioCell):
    """`macs` is keyed by DevEUI and `forwarders` by gateway id. `synchronize` advances the cell to now."""

    def __init__(
        self,
        context: CellContext,
        macs: Mapping[str, LoRaWanMac],
        forwarders: Mapping[str, PacketForwarder],
        synchronize: Callable[[], float],
    ) -> None:
        super().__init__(context, RadioNetwork(context, macs.__getitem__, self._forward_uplink))
        self._region = context.region
        self._macs = macs
        self._forwarders = forwarders
        self._synchronize = synchronize
        self._ranch_ids = {
            device.dev_eui: ranch.ranch_id
            for ranch in context.layout.ranches
            for device in ranch.list_devices()
        }
        self._first_ranch_id = context.layout.ranches[0].ranch_id
        # The key is the DevEUI and the frame counter.
        self._reports: dict[tuple[str, int], ReportedState | None] = {}
        # The key is the object id of an outstanding webhook.
        self._outcomes: dict[int, asyncio.Future[bool]] = {}
        for gateway_id, forwarder in forwarders.items():
            gateway = self._radio.gateways[gateway_id]
            forwarder.handle_timed_request = partial(self._transmit_group_frame, gateway)
            if (error_s := gateway.layout.gps_time_error_s) is not None:
                forwarder.gps_origin_s = convert_unix_to_gps_s(context.epoch + error_s)

    async def relay_webhook(
        self, event: NetworkEvent | None, query: str, content_type: str, body: bytes
    ) -> bool:
        """Emit `body`, of which `event` is the parsed form, and return whether the backend accepted it."""
        dev_eui = event.dev_eui if event else ""
        webhook = Webhook(
            self._synchronize(),
            self._ranch_ids.get(dev_eui, self._first_ranch_id),
            dev_eui,
            _EVENT_TYPES.get(type(event), "unknown"),
            query,
            content_type,
            body,
            report=self._reports.get((dev_eui, event.frame_counter)) if isinstance(event, Uplink) else None,
        )
        outcome = self._outcomes[id(webhook)] = asyncio.Future[bool]()
        self._events.emit(webhook)
        self._synchronize()
        return await asyncio.shield(outcome)

    def complete_webhook(self, webhook: Webhook, succeeded: bool) -> None:
        super().complete_webhook(webhook, succeeded)
        self._outcomes.pop(id(webhook)).set_result(succeeded)

    def set_gateway_online(self, gateway_id: str, is_online: bool) -> None:
        super().set_gateway_online(gateway_id, is_online)
        self._forwarders[gateway_id].is_online = is_online

    def _forward_uplink(self, transmission: Transmission, receptions: list[GatewayReception]) -> None:
        dev_eui, signal = transmission.dev_eui, transmission.signal
        self._reports[dev_eui, self._macs[dev_eui].next_uplink_counter - 1] = transmission.report
        channel = Channel(signal.frequency_hz, signal.data_rate)
        for reception in receptions:
            self._forwarders[reception.gateway.layout.gateway_id].forward_uplink(
                ReceivedPacket(
                    signal.end_s, channel, reception.rssi_dbm, reception.snr_db, transmission.uplink.frame
                ),
                partial(self._transmit_downlink, reception.gateway, transmission),
            )

    def _transmit_downlink(
        self, gateway: Gateway, transmission: Transmission, request: DownlinkRequest
    ) -> TransmitStatus:
        delay_s, channel, frame = request
        start_s = transmission.signal.end_s + delay_s
        if refusal := self._find_refusal(gateway, start_s, channel, frame):
            return refusal
        window = Window("rx1" if delay_s == transmission.uplink.rx1_delay_s else "rx2", start_s, channel)
        self._radio.transmit_downlink(gateway, transmission, window, frame, len(frame), read_port(frame))
        return "NONE"

    def _transmit_group_frame(self, gateway: Gateway, request: TimedRequest) -> TransmitStatus:
        start_s, channel, frame = request
        if refusal := self._find_refusal(gateway, start_s, channel, frame):
            return refusal
        self._radio.transmit_group_frame(gateway, start_s, channel, frame)
        return "NONE"

    def _find_refusal(
        self, gateway: Gateway, start_s: float, channel: Channel, frame: bytes
    ) -> TransmitStatus | None:
        """Apply the checks of the reference packet forwarder, which include no duty cycle."""
        try:
            self._region.get_sub_band(channel.frequency_hz)
        except ValueError:
            return "TX_FREQ"
        if start_s < self._synchronize() + TRANSMIT_GUARD_S:
            return "TOO_LATE"
        if gateway.has_conflict(start_s, compute_airtime_s(len(frame), channel.data_rate, crc_enabled=False)):
            return "COLLISION_PACKET"
        return None
