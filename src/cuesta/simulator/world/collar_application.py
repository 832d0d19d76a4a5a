"""Runs the protocol's collar state machine on a simulated animal, and injects the collar's faults.

Reboots, rejoins and storage losses take effect just before the collar's next uplink, which is the first
moment at which the network can observe them.
"""

from contextlib import suppress
from math import inf
from random import Random

from cuesta.lorawan.regions import MIN_PAYLOAD_LIMIT_BYTES
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.flash import Flash
from cuesta.protocol.fragment import PORT, decode_fragment
from cuesta.protocol.move_list import DUE_NOTICE_PREFIX
from cuesta.protocol.tags import TAG_BYTES
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.group_messages import COMPLETION_PREFIX
from cuesta.simulator.world.animal_monitor import AnimalMonitor
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.faulty_payloads import draw_faulty_payload
from cuesta.simulator.world.firmware import create_firmware
from cuesta.simulator.world.gps_receiver import GpsReceiver
from cuesta.simulator.world.layout import CollarLayout
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import CollarFault, FenceEnforced
from cuesta.simulator.world.randomness import draw_event
from cuesta.simulator.world.report_reader import ReportReader, ReportReading, read_records

DAY_S = 86_400
BATTERY_RANGE_PERCENT = (55, 100)
WEAK_BATTERY_RANGE_PERCENT = (5, 25)

_PREFIXES_WITHOUT_BODY = COMPLETION_PREFIX, DUE_NOTICE_PREFIX


class CollarApplication:
    def __init__(self, context: CellContext, layout: CollarLayout, random_generator: Random) -> None:
        self._context = context
        self._events = context.events
        self._settings = context.scenario.collar
        self._dev_eui = layout.dev_eui
        self._random_generator = random_generator
        self.firmware = layout.firmware or create_firmware(context.scenario, layout, context.fleet_key)
        context.rollout.record_protocol(
            layout.dev_eui,
            is_protocol_1=not self.firmware.is_protocol_2,
            has_groups=self.firmware.capabilities.has_signed_groups,
        )
        self._enforced = self.firmware.flash.active
        self._unrecorded_activations: list[Flash] = []
        self.firmware.activation_listener = self._unrecorded_activations.append
        self._battery_percent = random_generator.randint(*BATTERY_RANGE_PERCENT)
        if draw_event(random_generator, self._settings.weak_battery_fraction):
            self._battery_percent = random_generator.randint(*WEAK_BATTERY_RANGE_PERCENT)
        self._activation_event_id: int | None = None
        self._storage_loss_at_s = layout.storage_loss_at_s
        self._next_reboot_s = self._draw_fault_time(self._settings.reboots_per_day)
        self._next_rejoin_s = self._draw_fault_time(self._settings.rejoins_per_day)
        self._last_fragment_version = 0
        self._has_used_wrong_clock = False
        self._reading = ReportReading()
        self._report_reader = ReportReader()
        self._monitor = AnimalMonitor(context, self.firmware)
        self._next_coverage_gap_s = self._draw_fault_time(self._settings.coverage_gaps_per_day)
        self._coverage_returns_at_s = -inf
        self.animal = context.create_animal(layout, random_generator)
        self._behaviour = context.get_behaviour(layout.animal_id)
        if self._behaviour:
            self.animal.downed_at_s = self._behaviour.downed_at_s
        self._gps = GpsReceiver(context, self.firmware, self.animal, random_generator)

    def prepare_uplink(self) -> bool:
        """Bring the collar and its animal up to the current time. Return whether the collar must rejoin."""
        time_s = self._events.time_s
        self._gps.take_handover_fixes(time_s)
        must_rejoin = self._apply_due_faults(time_s)
        self.firmware.advance_time(self._context.epoch + time_s)
        self._observe_enforcement()
        if self._behaviour:
            self._behaviour.advance_time(self.firmware, self.animal, time_s, self._context.epoch)
        self.animal.advance_time(time_s, self.firmware.flash.active.fence)
        return must_rejoin

    def is_in_coverage(self) -> bool:
        """Return whether any frame can pass between the collar and a gateway now."""
        time_s = self._events.time_s
        if time_s >= self._next_coverage_gap_s:
            self._next_coverage_gap_s = self._draw_fault_time(self._settings.coverage_gaps_per_day)
            self._coverage_returns_at_s = time_s + self._random_generator.expovariate(
                1 / self._settings.coverage_gap_s
            )
        return time_s >= self._coverage_returns_at_s

    def build_payload(self, max_payload_bytes: int) -> ApplicationPayload | None:
        settings, collar = self._settings, self.firmware
        if max_payload_bytes < MIN_PAYLOAD_LIMIT_BYTES or draw_event(
            self._random_generator, settings.empty_uplink_probability
        ):
            return None
        unconfirmed_version = max(self._last_fragment_version, collar.flash.active.version + 1)
        if faulty_payload := draw_faulty_payload(
            settings, collar.report_port, unconfirmed_version, self._random_generator
        ):
            if faulty_payload.port == PORT:
                self._reading = self._report_reader.read_faulty_payload(faulty_payload.data)
            return faulty_payload
        data = collar.build_report(fix := self._gps.draw_fix(), self._battery_percent, max_payload_bytes)
        payload = ApplicationPayload(collar.report_port, data)
        self._reading = reading = self._report_reader.read_report(payload)
        if self._context.scenario.animals.duration_s and reading.state:
            records = read_records(collar, data, fix, self._events.time_s, self._context.epoch)
            self._reading = reading._replace(state=reading.state._replace(records=records))
        self._observe_enforcement()
        self._gps.record_fix(self._events.time_s)
        return payload

    def pop_reading(self) -> ReportReading:
        """Return what the latest payload is and genuinely acknowledges, once."""
        reading, self._reading = self._reading, ReportReading()
        return reading

    def receive_payload(self, payload: ApplicationPayload) -> None:
        self._context.rollout.record_payload_size(len(payload.data))
        if payload.port != PORT:
            return
        with suppress(DecodeError):
            fragment = decode_fragment(payload.data)
            transfer = fragment.transfer
            has_body = transfer.fragment_count > 1 or fragment.data[:-TAG_BYTES] not in _PREFIXES_WITHOUT_BODY
            self._record_fragment(transfer.version, transfer.fragment_count * has_body, is_multicast=False)
        self._gps.take_handover_fixes(self._events.time_s)
        self.firmware.receive_downlink(payload.data, self._context.epoch + self._events.time_s)
        self._observe_downlink()

    def receive_group_payload(self, data: bytes, *, is_forged: bool) -> bool:
        """Return whether the collar takes the payload of a group frame."""
        context, collar = self._context, self.firmware
        assert isinstance(collar, Protocol3Collar) and collar.membership
        header = None
        if not is_forged:
            context.rollout.record_payload_size(len(data))
            header = context.group_messages.read_header(collar.membership, data)
        self._gps.take_handover_fixes(self._events.time_s)
        is_taken = collar.receive_group_frame(data, context.epoch + self._events.time_s)
        if is_taken and header:
            self._record_fragment(header.version, header.unicast_fragment_count, is_multicast=True)
        self._observe_downlink()
        return is_taken

    def get_report_interval(self) -> float:
        return self.firmware.get_report_interval(
            self._settings.idle_interval_s, self._settings.transfer_interval_s
        )

    def cancel_activation_timer(self) -> None:
        self._events.cancel(self._activation_event_id)
        self._activation_event_id = None

    def _observe_downlink(self) -> None:
        self._observe_enforcement()
        if moves := self.firmware.flash.stored_moves:
            self._context.rollout.record_storage(self._dev_eui, max(move.version for move in moves))
        self._start_activation_timer()

    def _start_activation_timer(self) -> None:
        self.cancel_activation_timer()
        moves = self.firmware.flash.stored_moves
        offset_s = self.firmware.clock_offset_s
        if (moves or self.firmware.flash.active.activate_at) and offset_s and not self._has_used_wrong_clock:
            self._has_used_wrong_clock = True
            self._events.emit(CollarFault(self._events.time_s, self._dev_eui, "wrong_clock"))
        if moves and offset_s is not None:
            due_at = (moves[0].activate_at or 0) - offset_s
            self._activation_event_id = self._events.schedule(
                due_at - self._context.epoch, self._activate_stored_fence, due_at
            )

    def _activate_stored_fence(self, due_at: float) -> None:
        self._activation_event_id = None
        self._gps.take_handover_fixes(self._events.time_s)
        self.firmware.advance_time(due_at)
        self._observe_enforcement()
        self._start_activation_timer()

    def _observe_enforcement(self) -> None:
        active = self.firmware.flash.active
        if active.fence != self._enforced.fence and not self.firmware.flash.has_entered:
            self.firmware.observe_position(self._gps.draw_fix())  # The animal may be inside already.
        self._context.rollout.containment.record_state(self._dev_eui, self.firmware.flash)
        if active is not self._enforced:
            self._record_activation()
        self._monitor.observe_animal(self.animal.point)

    def _record_activation(self) -> None:
        active = self.firmware.flash.active
        if active.fence != self._enforced.fence:
            self._gps.record_activation(self._events.time_s)
        self._enforced = active
        if active.version:
            self._context.rollout.record_enforcement(self._dev_eui, active.version)
        for flash in self._unrecorded_activations:
            move = flash.active
            open_fences = tuple(item.fence for item in flash.open_fences)
            self._events.emit(
                FenceEnforced(
                    self._events.time_s,
                    self._dev_eui,
                    move.version,
                    move.fence,
                    open_fences,
                    move.is_correction,
                )
            )
        self._unrecorded_activations.clear()

    def _record_fragment(self, version: int, fragment_count: int, *, is_multicast: bool) -> None:
        if version:
            self._last_fragment_version = version
            self._context.rollout.record_fragment(
                self._dev_eui, version, fragment_count, is_multicast=is_multicast
            )

    def _apply_due_faults(self, time_s: float) -> bool:
        if time_s >= self._storage_loss_at_s:
            self._storage_loss_at_s = inf
            self.firmware.erase_storage()
            self._context.rollout.record_storage_loss(self._dev_eui)
            self._events.emit(CollarFault(time_s, self._dev_eui, "storage_loss"))
        elif time_s >= self._next_reboot_s:
            self._next_reboot_s = self._draw_fault_time(self._settings.reboots_per_day)
            self.firmware.reboot()
            self._events.emit(CollarFault(time_s, self._dev_eui, "reboot"))
        elif time_s >= self._next_rejoin_s:
            self._next_rejoin_s = self._draw_fault_time(self._settings.rejoins_per_day)
            self._events.emit(CollarFault(time_s, self._dev_eui, "rejoin"))
        else:
            return False
        return True

    def _draw_fault_time(self, rate_per_day: float) -> float:
        return (
            self._events.time_s + self._random_generator.expovariate(rate_per_day / DAY_S)
            if rate_per_day
            else inf
        )
