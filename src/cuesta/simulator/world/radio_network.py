"""The collars, gateways and air of one cell, without a network server."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

from cuesta.checker.events import Frame
from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.frame_security import DATA_HEADER
from cuesta.lorawan.regions import Channel
from cuesta.protocol.fragment import PORT
from cuesta.simulator.world.air import Air, DownlinkSignal, GatewayReception, UplinkSignal
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.end_device import DataRateSelector, EndDevice, Transmission, Window
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.interference import CollisionModel
from cuesta.simulator.world.mac import DeviceMac
from cuesta.simulator.world.projection import Position
from cuesta.simulator.world.propagation import Links
from cuesta.simulator.world.radio_log import RadioLogger
from cuesta.simulator.world.receiver import ListeningWindow
from cuesta.simulator.world.results import CellResult

WINDOW_TOLERANCE_S = 0.005  # A device detects a preamble that starts within a few symbols of its window.


class RadioNetwork:
    """`create_mac` takes a DevEUI. `handle_uplink` is called at the end of each decoded uplink."""

    def __init__(
        self,
        context: CellContext,
        create_mac: Callable[[str], DeviceMac],
        handle_uplink: Callable[[Transmission, list[GatewayReception]], None],
    ) -> None:
        self._context = context
        self._events = context.events
        self._handle_uplink = handle_uplink
        layouts = [gateway for ranch in context.layout.ranches for gateway in ranch.gateways]
        gateways = [
            Gateway(index, layout, context.scenario.radio, context.scenario.network_server)
            for index, layout in enumerate(layouts)
        ]
        self.gateways = {gateway.layout.gateway_id: gateway for gateway in gateways}
        for gateway in gateways if context.scenario.fast_warmup else ():
            set_limit = gateway.budget.set_max_per_minute
            set_limit(0)
            self._events.schedule(0.0, set_limit, context.scenario.radio.max_downlinks_per_minute)
        self._air = Air(gateways, CollisionModel())
        # The keys are the group address and then the DevEUI. A collar stays listed under a group that it has
        # left.
        self._members: defaultdict[int, dict[str, EndDevice]] = defaultdict(dict)
        self._devices = self._create_devices(gateways, create_mac)
        self._stolen_copies = [
            device.create_stolen_copy(context, self._transmit_forged_frame)
            for dev_eui, device in self._devices.items()
            if dev_eui in context.stolen_dev_euis
        ]
        for edit in context.rollout.list_measured_edits():
            self._events.schedule(edit.at_s, self._record_links, edit)

    def transmit_downlink(
        self,
        gateway: Gateway,
        transmission: Transmission,
        window: Window,
        frame: Any,
        phy_payload_bytes: int,
        port: int,
    ) -> None:
        """Schedule `frame` for the sender of `transmission`, which listens only in its own receive windows.

        The caller checks that `window` is in the future, and that it suits the gateway's schedule and budget.
        """
        signal = self._schedule_signal(
            gateway, window.start_s, window.channel, phy_payload_bytes, port == PORT
        )
        self._context.rollout.record_downlink(transmission.dev_eui)
        is_listening = any(
            own.channel == window.channel and abs(own.start_s - window.start_s) <= WINDOW_TOLERANCE_S
            for own in transmission.get_receive_windows(self._context.region)
        )
        device = self._devices[transmission.dev_eui]
        device.receiver.detect_class_a_frame(signal)
        self._events.schedule(signal.end_s, self._finish_downlink, signal, device, frame, is_listening)

    def transmit_group_frame(
        self, gateway: Gateway, start_s: float, channel: Channel, phy_payload: bytes
    ) -> None:
        """Schedule a multicast frame. The caller makes the same checks as for `transmit_downlink`."""
        signal = self._schedule_signal(gateway, start_s, channel, len(phy_payload), is_from_backend=True)
        self._context.radio_use.group_frame_count += 1
        self._events.schedule(start_s, self._start_group_frame, signal, phy_payload)

    def list_loggers(self) -> list[RadioLogger]:
        return [device.logger for device in self._devices.values() if device.logger]

    def set_gateway_online(self, gateway_id: str, is_online: bool) -> None:
        gateway = self.gateways[gateway_id]
        if is_online and not gateway.is_online:
            gateway.restart()
        gateway.is_online = is_online
        if not is_online:
            self._air.abort_receptions(gateway, "gateway_offline")

    def set_collar_muted(self, dev_eui: str, is_muted: bool) -> None:
        """A muted collar's idle uplinks only interfere with others, which saves most of their CPU time."""
        self._devices[dev_eui].start_interference = self._start_interference if is_muted else None

    def stop_collars(self) -> None:
        for device in self._devices.values():
            device.stop_transmitting()
        for stolen_copy in self._stolen_copies:
            stolen_copy.stop()

    def get_result(self) -> CellResult:
        for device in self._devices.values():
            device.charge_service_time()
        spreading_factors = {
            dev_eui: device.initial_spreading_factor for dev_eui, device in self._devices.items()
        }
        return CellResult(
            duration_s=self._events.time_s,
            edits=self._context.rollout.get_edit_results(spreading_factors),
            gateways=[gateway.result for gateway in self.gateways.values()],
            traffic=self._context.rollout.traffic,
            unfenced_animal_s=self._context.rollout.sum_unfenced_time_s(),
            handovers=self._context.rollout.handovers,
            radio_use=self._context.radio_use,
            links={
                dev_eui: self._devices[dev_eui].record_links()
                for edit in self._context.rollout.list_measured_edits()
                for dev_eui in self._context.rollout.list_dev_euis(edit)
            },
        )

    def _record_links(self, edit: PlannedEdit) -> None:
        for dev_eui in self._context.rollout.list_dev_euis(edit):
            self._devices[dev_eui].record_links()

    def _create_devices(
        self, gateways: list[Gateway], create_mac: Callable[[str], DeviceMac]
    ) -> dict[str, EndDevice]:
        context = self._context
        radio = self._context.scenario.radio
        positions = [gateway.layout.position for gateway in gateways]
        # Each gateway has its own stream, so that an extra gateway leaves the other links unchanged.
        shadowing_generators = [
            context.create_stream("shadowing", gateway_id) for gateway_id in self.gateways
        ]
        channel_generator, collar_generator = (
            context.create_stream("channel"),
            context.create_stream("collars"),
        )
        selector = DataRateSelector(context, gateways)
        devices = {}
        for ranch in context.layout.ranches:
            for layout in ranch.list_devices():
                shadowing_db = layout.shadowing_db or [
                    random_generator.gauss(0, radio.shadowing_sigma_db)
                    for random_generator in shadowing_generators
                ]
                links = Links(radio, layout.position, positions, shadowing_db, channel_generator)
                mac = create_mac(layout.dev_eui)
                devices[layout.dev_eui] = EndDevice(
                    context, layout, mac, links, selector, collar_generator, self._start_uplink
                )
        return devices

    def _start_uplink(self, transmission: Transmission) -> None:
        device = self._devices[transmission.dev_eui]
        if (address := device.group_address) is not None:
            self._members[address][transmission.dev_eui] = device
        self._air.start_uplink(transmission.signal)
        self._events.schedule(transmission.signal.end_s, self._finish_uplink, transmission)

    def _start_interference(self, signal: UplinkSignal) -> None:
        self._air.start_uplink(signal)
        self._events.schedule(signal.end_s, self._air.discard_uplink, signal)

    def _finish_uplink(self, transmission: Transmission) -> None:
        receptions = self._air.finish_uplink(transmission.signal)
        self._context.rollout.record_uplink(transmission.dev_eui, transmission.signal.get_loss_cause())
        if receptions:
            self._handle_uplink(transmission, receptions)

    def _finish_downlink(
        self, signal: DownlinkSignal, device: EndDevice, frame: Any, is_listening: bool
    ) -> None:
        if self._air.draw_downlink_reception(signal, device.links) and is_listening:
            device.receive_frame(frame)

    def _schedule_signal(
        self,
        gateway: Gateway,
        start_s: float,
        channel: Channel,
        phy_payload_bytes: int,
        is_from_backend: bool,
    ) -> DownlinkSignal:
        frequency_hz, data_rate = channel
        airtime_s = compute_airtime_s(phy_payload_bytes, data_rate, crc_enabled=False)
        log_entry = Frame(
            start_s,
            frequency_hz,
            data_rate.spreading_factor,
            data_rate.bandwidth_hz,
            phy_payload_bytes,
            is_from_backend,
        )
        gateway.reserve_transmission(self._events.time_s, log_entry, airtime_s)
        eirp_dbm = self._context.region.get_sub_band(frequency_hz).gateway_eirp_dbm
        signal = DownlinkSignal(start_s, start_s + airtime_s, frequency_hz, data_rate, gateway, eirp_dbm)
        self._events.schedule(signal.start_s, self._air.start_downlink, signal)
        self._events.schedule(signal.end_s, self._air.finish_downlink, signal)
        return signal

    def _transmit_forged_frame(self, position: Position, channel: Channel, phy_payload: bytes) -> None:
        start_s = self._events.time_s
        end_s = start_s + compute_airtime_s(len(phy_payload), channel.data_rate, crc_enabled=False)
        signal = DownlinkSignal(start_s, end_s, *channel, position, self._context.region.device_eirp_dbm)
        self._air.start_downlink(signal)
        self._events.schedule(end_s, self._air.finish_downlink, signal)
        self._start_group_frame(signal, phy_payload)

    def _start_group_frame(self, signal: DownlinkSignal, phy_payload: bytes) -> None:
        _, address, _, _ = DATA_HEADER.unpack_from(phy_payload)
        members = {
            dev_eui: device
            for dev_eui, device in self._members[address].items()
            if device.group_address == address
        }
        if not signal.is_forged:
            self._context.rollout.record_group_frame(list(members))
            for stolen_copy in self._stolen_copies:
                self._events.schedule(signal.end_s, stolen_copy.hear_frame, phy_payload)
        for device in members.values():
            if window := device.receiver.detect_group_frame(signal):
                self._events.schedule(
                    signal.end_s, self._finish_group_frame, signal, device, window, phy_payload
                )

    def _finish_group_frame(
        self, signal: DownlinkSignal, device: EndDevice, window: ListeningWindow, phy_payload: bytes
    ) -> None:
        """Several gateways can transmit in one window, and the collar decodes at most one of their frames."""
        if not window.has_decoded_frame and self._air.draw_downlink_reception(signal, device.links):
            window.has_decoded_frame = True
            device.receive_group_frame(window, phy_payload, is_forged=signal.is_forged)
