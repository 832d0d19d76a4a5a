"""The radio cycle of one collar: when it transmits, on which channel and data rate, and when it listens.

A report interval runs from the start of one regular uplink to the start of the next. Data rate adaptation is
ideal: each uplink uses the lowest spreading factor that leaves `link_margin_db` on the mean RX1 downlink of
the best online gateway.
"""

from collections.abc import Callable
from math import ceil, inf
from random import Random
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from cuesta.checker.events import UplinkFlag
from cuesta.lorawan.airtime import DataRate, compute_airtime_s, compute_uplink_airtime_s
from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import RX2_OFFSET_S, Channel, Region
from cuesta.lorawan.sensitivity import get_device_sensitivity_dbm
from cuesta.protocol.fragment import PORT, POWER_REDUCTION_DB
from cuesta.protocol.report import MAX_PROTOCOL_1_REPORT_BYTES, MAX_REPORT_BYTES
from cuesta.protocol.slots import find_slot_start_ms
from cuesta.protocol.v3.bursts import CYCLE_MS, MAX_JITTER_MS, MIN_REPORT_GAP_MS
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.world.air import UplinkSignal
from cuesta.simulator.world.collar_application import CollarApplication
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.delay_log import UplinkOutcome
from cuesta.simulator.world.gateway import Gateway
from cuesta.simulator.world.group_member import GroupMember, TimedBurst
from cuesta.simulator.world.layout import CollarLayout
from cuesta.simulator.world.mac import DeviceMac, MacUplink
from cuesta.simulator.world.messages import ReportedState
from cuesta.simulator.world.propagation import Links
from cuesta.simulator.world.radio_log import RadioLogger
from cuesta.simulator.world.randomness import draw_event
from cuesta.simulator.world.receiver import ListeningWindow, Receiver
from cuesta.simulator.world.results import LinkResult
from cuesta.simulator.world.stolen_copy import FrameTransmitter, StolenCopy

MAX_DOWNLINK_AIRTIME_S = 3.0  # A 51-byte payload takes 2.8 s at SF12.
MAX_BACKOFF_S = 2.0  # This spreads the uplinks that are sent as soon as possible.
_TIMING_MARGIN_S = 5.0  # Slots and clock errors move an uplink by less.


class Window(Struct, frozen=True, gc=False):
    name: Literal["rx1", "rx2"]
    start_s: float
    channel: Channel


class Transmission(Struct, frozen=True, gc=False):
    """One uplink, with the ground truth that is not visible in its frame."""

    dev_eui: str
    signal: UplinkSignal
    uplink: MacUplink
    report: ReportedState | None

    def get_receive_windows(self, region: Region) -> tuple[Window, Window]:
        signal = self.signal
        rx1_start_s = signal.end_s + self.uplink.rx1_delay_s
        return (
            Window("rx1", rx1_start_s, region.get_rx1_channel(signal.frequency_hz, signal.data_rate)),
            Window(
                "rx2", rx1_start_s + RX2_OFFSET_S, region.get_rx2_channel(self.uplink.rx2_spreading_factor)
            ),
        )


class DataRateSelector:
    def __init__(self, context: CellContext, gateways: list[Gateway]) -> None:
        region = context.region
        radio = context.scenario.radio
        self._gateways = gateways
        self.slowest_data_rate = DataRate(region.max_uplink_spreading_factor)
        self._max_losses_db: dict[DataRate, float] = {}
        for spreading_factor in range(radio.min_spreading_factor, region.max_uplink_spreading_factor):
            rx1 = region.get_rx1_channel(region.uplink_frequencies_hz[0], DataRate(spreading_factor))
            eirp_dbm = region.get_sub_band(rx1.frequency_hz).gateway_eirp_dbm
            link_budget_db = eirp_dbm - get_device_sensitivity_dbm(rx1.data_rate)
            self._max_losses_db[DataRate(spreading_factor)] = link_budget_db - radio.link_margin_db

    def select_data_rate(self, links: Links) -> DataRate:
        losses_db = links.mean_losses_db
        loss_db = min(
            [losses_db[gateway.index] for gateway in self._gateways if gateway.is_online], default=inf
        )
        for data_rate, max_loss_db in self._max_losses_db.items():
            if loss_db <= max_loss_db:
                return data_rate
        return self.slowest_data_rate


class EndDevice:
    def __init__(
        self,
        context: CellContext,
        layout: CollarLayout,
        mac: DeviceMac,
        links: Links,
        selector: DataRateSelector,
        random_generator: Random,
        start_transmission: Callable[[Transmission], None],
    ) -> None:
        radio = context.scenario.radio
        self.links = links
        self.initial_spreading_factor = selector.select_data_rate(links).spreading_factor
        # While this is set, an idle uplink only repeats the previous one's signal, and is passed to it.
        self.start_interference: Callable[[UplinkSignal], None] | None = None
        self._idle_signal: UplinkSignal | None = None  # The latest uplink, if the idle interval follows it.
        self._recorded_links: LinkResult | None = None
        self._events = context.events
        self._region = context.region
        self._epoch = context.epoch
        self._settings = context.scenario.collar
        self._layout = layout
        self._mac = mac
        self._selector = selector
        self._random_generator = random_generator
        self._start_transmission = start_transmission
        self._application = CollarApplication(context, layout, random_generator)
        self._frequencies_hz = context.region.uplink_frequencies_hz[: radio.channel_count]
        self._budget = TransmitBudget(context.region, radio.duty_cycle_model)
        self._use = context.radio_use
        self._rollout = context.rollout
        self.receiver = Receiver(context.radio_use)
        self._member: GroupMember | None = None
        self.logger: RadioLogger | None = None
        firmware = self._application.firmware
        if isinstance(firmware, Protocol3Collar) and firmware.capabilities.groups:
            self._member = GroupMember(context, firmware)
            self.logger = RadioLogger(layout.dev_eui, firmware.capabilities.max_downlink_bytes)
        self._charged_until_s = max(
            self._events.time_s, layout.first_uplink_s - self._settings.idle_interval_s
        )
        self._interval_start_s = 0.0  # This time excludes the error of the clock in a burst.
        self._jitter_factor = 1.0
        self._windows_end_s = 0.0
        self._stop_time_s = layout.silent_from_s
        self._uplink_event_id: int | None = None
        self._uplink_start_s = 0.0
        self._next_uplink_s = inf
        idle_interval_s = self._settings.idle_interval_s * (1 - self._settings.interval_jitter)
        self._min_idle_interval_s = min(idle_interval_s, (CYCLE_MS - MAX_JITTER_MS) / 1000) - _TIMING_MARGIN_S
        # The next uplink repeats this transmission.
        self._unanswered_transmission: Transmission | None = None
        self._slot_spreading_factor = self.initial_spreading_factor
        if not self._schedule_burst(self._charged_until_s):
            self._schedule_uplink(layout.first_uplink_s, is_regular=True)

    @property
    def group_address(self) -> int | None:
        group = self._member.group if self._member else None
        return group.address if group else None

    def create_stolen_copy(self, context: CellContext, transmit_frame: FrameTransmitter) -> StolenCopy:
        firmware, key = self._application.firmware, self._layout.get_key(context.fleet_key)
        assert isinstance(firmware, Protocol3Collar)
        return StolenCopy(context, firmware, key, self._application.animal, transmit_frame)

    def charge_service_time(self) -> None:
        """Add the time in service that has passed since the previous call."""
        until_s = max(self._charged_until_s, min(self._events.time_s, self._stop_time_s))
        self._use.collar_s += until_s - self._charged_until_s
        self._charged_until_s = until_s

    def record_links(self) -> LinkResult:
        """Widen the recorded reach by the present one, and return it."""
        losses_db = self.links.mean_losses_db
        spreading_factor = self._selector.select_data_rate(self.links).spreading_factor
        if recorded := self._recorded_links:
            losses_db = [min(pair) for pair in zip(losses_db, recorded.losses_db, strict=True)]
            spreading_factor = max(spreading_factor, recorded.spreading_factor)
        self._recorded_links = LinkResult(losses_db, spreading_factor)
        return self._recorded_links

    def stop_transmitting(self) -> None:
        self.charge_service_time()
        self.receiver.plan_windows([])
        self._stop_time_s = -inf
        self._cancel_uplink()
        self._application.cancel_activation_timer()

    def receive_frame(self, frame: Any) -> None:
        if self._layout.is_deaf or self._events.time_s >= self._stop_time_s:
            return
        self._rollout.record_outcome(self._layout.dev_eui, UplinkOutcome.FRAME_RECEIVED)
        payload = self._mac.receive_downlink(frame)
        self._unanswered_transmission = self._idle_signal = None
        self.receiver.cancel_windows(self._events.time_s, includes_group_windows=False)
        if payload:
            self._application.receive_payload(payload)
        if payload and payload.port == PORT:
            self._use.unicast_fragment_count += 1
            self._record_fragment(payload.data, is_multicast=False)
        self._cancel_uplink()
        self._schedule_next_uplink()

    def receive_group_frame(self, window: ListeningWindow, phy_payload: bytes, *, is_forged: bool) -> None:
        if (
            self._layout.is_deaf
            or self._events.time_s >= self._stop_time_s
            or self._member is None
            or not self._application.is_in_coverage()
        ):
            return
        outcome = UplinkOutcome.FORGED_FRAME_RECEIVED if is_forged else UplinkOutcome.FRAME_RECEIVED
        self._rollout.record_outcome(self._layout.dev_eui, outcome)
        if (payload := self._member.decode_frame(window, phy_payload)) is None:
            return
        self._use.forged_fragment_count += is_forged
        if self._application.receive_group_payload(payload, is_forged=is_forged):
            self._use.group_fragment_count += not is_forged
            self._record_fragment(payload, is_multicast=True)
            self._cancel_uplink()
            self._schedule_next_uplink()

    def _record_fragment(self, payload: bytes, *, is_multicast: bool) -> None:
        self.receiver.cancel_windows(self._events.time_s, includes_group_windows=True)
        if self.logger:
            self.logger.record_fragment(payload, is_multicast=is_multicast)

    def _transmit_uplink(self, is_regular: bool, data_rate: DataRate | None) -> None:
        if self.start_interference and self._idle_signal:
            self.start_interference(self._repeat_signal(self._idle_signal))
            return
        self._prepare_uplink()
        time_s = self._events.time_s
        data_rate = data_rate or self._select_data_rate()
        if (
            self._application.firmware.uses_slots
            and data_rate.spreading_factor != self._slot_spreading_factor
        ):
            self._slot_spreading_factor = data_rate.spreading_factor
            self._schedule_uplink(time_s, is_regular, data_rate)
            return
        start_s, frequency_hz = self._select_channel(self._compute_max_airtime(data_rate))
        if start_s > time_s:
            self._schedule_uplink(start_s + self._random_generator.uniform(0, MAX_BACKOFF_S), is_regular)
        else:
            self._send_frame(Channel(frequency_hz, data_rate), is_regular, burst=None)

    def _repeat_signal(self, signal: UplinkSignal) -> UplinkSignal:
        """Return `signal` at the present time and on a random channel, and schedule the next uplink."""
        start_s, random_generator = self._events.time_s, self._random_generator
        jitter_factor = 1 + self._settings.interval_jitter * random_generator.uniform(-1, 1)
        self._schedule_uplink(start_s + jitter_factor * self._settings.idle_interval_s, is_regular=True)
        end_s = start_s + signal.end_s - signal.start_s
        frequency_hz = random_generator.choice(self._frequencies_hz)
        return UplinkSignal(start_s, end_s, frequency_hz, signal.data_rate, self.links, signal.eirp_dbm)

    def _transmit_in_burst(self, burst: TimedBurst) -> None:
        self._prepare_uplink()
        time_s = self._events.time_s
        data_rate = self._select_data_rate()
        if self._budget.can_transmit(time_s, self._compute_max_airtime(data_rate), burst.frequency_hz):
            self._send_frame(Channel(burst.frequency_hz, data_rate), is_regular=True, burst=burst)
        elif not self._schedule_burst(time_s - burst.clock_error_s + 1):
            self._schedule_uplink(time_s, is_regular=True)

    def _prepare_uplink(self) -> None:
        self._uplink_event_id = None
        if self._application.prepare_uplink():
            self._mac.reset_session()
            self._unanswered_transmission = None

    def _compute_max_airtime(self, data_rate: DataRate) -> float:
        """The payload is built only once a channel is free, so this assumes the longest report."""
        is_protocol_2 = self._application.firmware.is_protocol_2
        max_report_bytes = MAX_REPORT_BYTES if is_protocol_2 else MAX_PROTOCOL_1_REPORT_BYTES
        max_payload_bytes = self._region.uplink_payload_limits[data_rate]
        return compute_uplink_airtime_s(min(max_report_bytes, max_payload_bytes), data_rate)

    def _send_frame(self, channel: Channel, is_regular: bool, burst: TimedBurst | None) -> None:
        time_s = self._events.time_s
        application = self._application
        frequency_hz, data_rate = channel
        if repeated := self._unanswered_transmission:
            uplink = replace(repeated.uplink, repetition_count=repeated.uplink.repetition_count - 1)
        else:
            uplink = self._mac.build_uplink(
                self._region.uplink_payload_limits[data_rate], application.build_payload
            )
        airtime_s = compute_airtime_s(uplink.phy_payload_bytes, data_rate)
        self._use.transmit_s += airtime_s
        if self._settings.enforce_duty_cycle:
            self._budget.record_transmission(time_s, airtime_s, frequency_hz)
        eirp_dbm = self._region.device_eirp_dbm - POWER_REDUCTION_DB * application.firmware.is_low_power
        signal = UplinkSignal(time_s, time_s + airtime_s, frequency_hz, data_rate, self.links, eirp_dbm)
        report, flags = application.pop_reading()
        transmission = Transmission(
            self._layout.dev_eui, signal, uplink, repeated.report if repeated else report
        )
        self._unanswered_transmission = transmission if uplink.repetition_count else None
        if application.is_in_coverage():
            self._start_transmission(transmission)
        last_window_s = self._plan_windows(transmission, burst)
        self._windows_end_s = last_window_s + MAX_DOWNLINK_AIRTIME_S
        self._uplink_start_s = time_s
        intended_start_s = time_s - burst.clock_error_s if burst else time_s
        if self.logger:
            flags |= UplinkFlag.IN_BURST if burst else 0
            flags |= 0 if is_regular else UplinkFlag.MAC_REQUESTED
            self.logger.record_uplink(intended_start_s, last_window_s - signal.end_s, flags)
        if is_regular:
            self._interval_start_s = intended_start_s
            self._jitter_factor = 1 + self._settings.interval_jitter * self._random_generator.uniform(-1, 1)
        self._schedule_next_uplink()
        is_polling = self._next_uplink_s - time_s < self._min_idle_interval_s
        self._idle_signal = None if is_polling else signal
        self._rollout.record_transmission(
            self._layout.dev_eui, is_in_burst=burst is not None, is_polling=is_polling
        )

    def _plan_windows(self, transmission: Transmission, burst: TimedBurst | None) -> float:
        """Return the time of the last window."""
        rx1, rx2 = transmission.get_receive_windows(self._region)
        windows = [ListeningWindow(rx1.start_s, rx1.channel), ListeningWindow(rx2.start_s, rx2.channel)]
        if burst and self._member:
            windows += self._member.list_windows(burst, transmission.signal.end_s, rx2.start_s)
        self.receiver.plan_windows(windows)
        return windows[-1].start_s

    def _select_data_rate(self) -> DataRate:
        self.links.set_position(self._application.animal.position)
        if draw_event(self._random_generator, self._settings.data_rate_drop_probability):
            return self._selector.slowest_data_rate
        return self._selector.select_data_rate(self.links)

    def _select_channel(self, airtime_s: float) -> tuple[float, int]:
        """Return the earliest start that the duty cycle permits, and a random channel that is free then."""
        time_s = self._events.time_s
        frequency_hz = self._random_generator.choice(self._frequencies_hz)
        if self._budget.can_transmit(time_s, airtime_s, frequency_hz):
            return time_s, frequency_hz
        start_s, _, frequency_hz = min(
            (
                self._budget.get_earliest_start(time_s, airtime_s, candidate_hz),
                self._random_generator.random(),
                candidate_hz,
            )
            for candidate_hz in self._frequencies_hz
        )
        return start_s, frequency_hz

    def _schedule_next_uplink(self) -> None:
        earliest_s = max(self._windows_end_s, self._events.time_s)
        interval_s = self._application.get_report_interval()
        report_s = self._interval_start_s + self._jitter_factor * interval_s
        if self._application.firmware.is_next_report_timed:
            report_s = self._uplink_start_s + interval_s
        if self._mac.needs_uplink or self._unanswered_transmission:
            self._schedule_uplink(
                earliest_s + self._random_generator.uniform(0, MAX_BACKOFF_S), is_regular=False
            )
        elif not self._schedule_burst(max(earliest_s, self._interval_start_s + MIN_REPORT_GAP_MS / 1000)):
            self._schedule_uplink(max(earliest_s, report_s), is_regular=True)

    def _schedule_burst(self, earliest_s: float) -> bool:
        """Return False if the collar does not report in bursts."""
        burst = self._member.plan_burst(earliest_s) if self._member else None
        if burst and burst.start_s < self._stop_time_s:
            self._next_uplink_s = burst.start_s
            self._uplink_event_id = self._events.schedule(burst.start_s, self._transmit_in_burst, burst)
        return burst is not None

    def _schedule_uplink(self, time_s: float, is_regular: bool, data_rate: DataRate | None = None) -> None:
        if self._application.firmware.uses_slots:
            start_ms = find_slot_start_ms(ceil(1000 * (self._epoch + time_s)), self._slot_spreading_factor)
            time_s = max(time_s, start_ms / 1000 - self._epoch)
            time_s += self._random_generator.uniform(0, self._settings.clock_error_s)
        if time_s < self._stop_time_s:
            self._next_uplink_s = time_s
            self._uplink_event_id = self._events.schedule(
                time_s, self._transmit_uplink, is_regular, data_rate
            )

    def _cancel_uplink(self) -> None:
        self._events.cancel(self._uplink_event_id)
        self._uplink_event_id = None
