"""The protocol 3 collar: the reference for firmware, and what the simulator runs.

Rules, beyond those of protocol 2:
- Only a signature of the backend, or a tag under this collar's own key, authorizes a change.
- Group frames are collected apart from the unicast transfer, and change nothing until they are verified.
"""

from contextlib import suppress

from msgspec import Struct, structs

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.bodies import BodyContent
from cuesta.protocol.capabilities import PROTOCOL_3_CAPABILITIES, Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Point
from cuesta.protocol.fragment import Transfer
from cuesta.protocol.report import NO_TRANSFER, Containment
from cuesta.protocol.reporter import find_offset
from cuesta.protocol.tags import TAG_BYTES
from cuesta.protocol.v3.bursts import CYCLE_MS, LOW_PRIORITY_DELAY_MS, ROUND_MS, Burst
from cuesta.protocol.v3.commands import (
    CAPABILITIES_REQUEST_DATA,
    Command,
    SetCollarKey,
    SetMembership,
    SetPublicKey,
    is_command,
    open_command,
)
from cuesta.protocol.v3.group_frames import decode_group_frame
from cuesta.protocol.v3.group_messages import (
    COMPLETION_PREFIX,
    GroupMessage,
    decode_message,
)
from cuesta.protocol.v3.group_receiver import GroupReceiver
from cuesta.protocol.v3.membership import Membership, count_members_below
from cuesta.protocol.v3.report import (
    CUE_COUNT_MODULUS,
    ESCAPE_COUNT_MODULUS,
    MAX_EPOCH,
    PULSE_COUNT_MODULUS,
    REPORT_PORT,
    SEQUENCE_COUNT,
    WIDE_BRIEF_BYTES,
    Condition,
    FirmwareVersion,
    Format,
    Protocol3Report,
    Status,
    Stimuli,
)
from cuesta.protocol.v3.report_codec import seal_report
from cuesta.protocol.v3.reporter import Protocol3Reporter
from cuesta.protocol.v3.signatures import get_public_key_id

PULSE_PERIOD_S = 86_400
PULSE_LIMIT = 30  # The most pulses in a pulse period
MOTIONLESS_LIMIT_S = 4 * 3600
REFERENCE_FIRMWARE_VERSION = FirmwareVersion(3, 0, 0)


class SecureState(Struct, frozen=True, gc=False):
    """What the secure element holds besides the collar's key and highest version. It survives all faults."""

    public_key: bytes | None
    epoch: int = -1  # The first boot raises it to 0.
    command_counter: int = 0
    escape_count: int = 0
    stimuli: Stimuli = Stimuli()


class Protocol3Collar(Collar):
    report_port = REPORT_PORT

    def __init__(
        self,
        dev_eui: str,
        key: bytes,
        public_key: bytes | None = None,
        capabilities: Capabilities = PROTOCOL_3_CAPABILITIES,
        firmware_version: FirmwareVersion = REFERENCE_FIRMWARE_VERSION,
    ) -> None:
        self.secure_state = SecureState(public_key)
        self.firmware_version = firmware_version
        super().__init__(dev_eui, key, structs.replace(capabilities, is_protocol_3=True))

    def reboot(self) -> None:
        super().reboot()
        self._start_epoch(self.secure_state.epoch + 1)
        self._group_receiver = GroupReceiver()
        self._pulse_period_ends_at: float | None = None  # The timer's first reading restarts the period.
        self.motionless_since: float | None = None  # The motion sensor sets this reading of the timer.

    def erase_storage(self) -> None:
        self.membership: Membership | None = None
        self._period_pulse_count = 0
        super().erase_storage()

    def advance_time(self, now: float) -> None:
        super().advance_time(now)
        self._group_receiver.advance_time(now)
        if self._pulse_period_ends_at is None:
            self._pulse_period_ends_at = now + PULSE_PERIOD_S
        elif now >= self._pulse_period_ends_at:
            self._period_pulse_count = 0

    @property
    def is_pulse_limit_reached(self) -> bool:
        return self._period_pulse_count >= PULSE_LIMIT

    def give_stimulus(self, is_pulse: bool) -> bool:
        """Count a pulse or a cue. Return False, and give none, if the pulse limit is reached."""
        if self.is_pulse_limit_reached:
            return False
        if is_pulse and not self._period_pulse_count:
            self._pulse_period_ends_at = self._now + PULSE_PERIOD_S
        self._period_pulse_count += is_pulse
        counts = self.secure_state.stimuli
        cue_count, pulse_count = counts.cue_count + (not is_pulse), counts.pulse_count + is_pulse
        stimuli = Stimuli(cue_count % CUE_COUNT_MODULUS, pulse_count % PULSE_COUNT_MODULUS)
        self._update_secure_state(stimuli=stimuli)
        return True

    def observe_position(self, position: Point | None) -> Containment:
        containment = super().observe_position(position)
        escape_count = self.secure_state.escape_count
        if escape_count % 2:
            is_released = containment is Containment.NO_FENCE and self.flash.active.version > 0
            has_changed = is_released or containment is Containment.CONTAINED
        else:
            has_changed = containment is Containment.ESCAPED
        if has_changed:
            self._update_secure_state(escape_count=(escape_count + 1) % ESCAPE_COUNT_MODULUS)
        return containment

    def receive_group_frame(self, payload: bytes, now: float) -> bool:
        """Process a frame of the group's session. Return whether the collar took it, and stops listening."""
        self.advance_time(now)
        membership, receiver = self.membership, self._group_receiver
        if membership is None:
            return False
        receiver.has_heard_group = True
        try:
            frame = decode_group_frame(payload)
        except DecodeError:
            return False
        is_for_others = frame.addressed_bitmap and not frame.addressed_bitmap >> membership.member_index & 1
        if is_for_others or not receiver.take_frame(frame, now):
            return False
        if (message := receiver.pop_complete_message()) is not None:
            try:
                self._process_message(decode_message(message), membership)
            except DecodeError:
                receiver.fail()
        return True

    def plan_burst(self, earliest_ms: int) -> Burst | None:
        """Return the burst of the next report, at or after Unix time `earliest_ms` on the collar's clock.

        None means that `get_report_interval` applies. Call after the receive windows close.
        """
        if self.membership is None or self.clock_offset_s is None:
            return None
        idle_interval_s, round_s = CYCLE_MS / 1000, ROUND_MS / 1000
        interval_s = self._get_untimed_interval(idle_interval_s, round_s)
        if interval_s == idle_interval_s and self._group_receiver.is_hurrying:
            interval_s = self._group_receiver.hint.interval_s or round_s
        is_dispersed = interval_s == idle_interval_s and self._group_receiver.is_dispersed
        first_round = self.membership.member_index if is_dispersed else 0
        burst = self.membership.plan_burst(earliest_ms, round(interval_s / round_s), first_round)
        if self._has_low_priority:
            return structs.replace(burst, uplink_at_ms=burst.uplink_at_ms + LOW_PRIORITY_DELAY_MS)
        return burst

    @property
    def _is_compact(self) -> bool:
        membership = self.membership
        return bool(membership and membership.group.schedule.is_compact and self.clock_offset_s is not None)

    @property
    def _is_acknowledging(self) -> bool:
        return self._remaining_acknowledgements > 0 or self._group_receiver.is_repeating_receipt

    @property
    def _has_low_priority(self) -> bool:
        """Return whether the next report only continues a group transfer, which needs no report to arrive."""
        receiver = self._group_receiver
        is_receiving = self._is_compact and receiver.has_partial_transfer and receiver.is_hurrying
        return is_receiving and not (self._parts or self._is_acknowledging)

    def get_status(self) -> Status:
        flash, motionless_since = self.flash, self.motionless_since
        condition = Condition(
            has_valid_time=self.clock_offset_s is not None,
            handover=self._handover_state,
            group_label=self.membership.group.label if self.membership else 0,
            has_heard_group=self._group_receiver.has_heard_group,
            is_pulse_limit_reached=self.is_pulse_limit_reached,
            is_motionless=motionless_since is not None and self._now - motionless_since >= MOTIONLESS_LIMIT_S,
        )
        stored_version = self._stored_receipts[-1].version
        return Status(self.secure_state.escape_count, flash.active.version, condition, stored_version)

    def _build_payload(self, position: Point | None, battery_percent: int, max_payload_bytes: int) -> bytes:
        secure_state, receiver, status = self.secure_state, self._group_receiver, self.get_status()
        containment = self.enforcer.containment
        state = Protocol3Report(
            format=Format.WHOLE,
            counter=secure_state.epoch * SEQUENCE_COUNT + self._sequence,
            status_digest=status.digest,
            containment=containment,
            escape_count=status.escape_count,
            active_version=status.active_version,
            condition=status.condition,
            stored_version=status.stored_version,
            active_receipt=self._active_receipt if status.active_version else None,
            stored_receipt=self._stored_receipts[-1] if status.stored_version else None,
            earlier_receipts=self._stored_receipts[:-1],
            progress=self._progress,
            group_progress=receiver.progress,
            position=position,
            offset=find_offset(position, containment, self.flash.active.fence),
            battery_percent=battery_percent,
            capabilities=self.capabilities,
            firmware_version=self.firmware_version,
            stimuli=secure_state.stimuli,
            command_counter=secure_state.command_counter,
            public_key_id=get_public_key_id(secure_state.public_key),
        )
        if self._is_compact and containment is not Containment.ESCAPED:
            max_payload_bytes = min(max_payload_bytes, WIDE_BRIEF_BYTES)
            self.is_low_power |= self.capabilities.timed_hints and self._has_low_priority
        payload = self._protocol_3_reporter.build_payload(
            state,
            self._now,
            max_payload_bytes,
            self._is_acknowledging,
            receiver.is_hurrying,
            receiver.is_repeating_receipt,
        )
        receiver.count_report()
        self._sequence += 1
        if self._sequence == SEQUENCE_COUNT:
            self._start_epoch(secure_state.epoch + 1)
        return payload

    def _reset_reporter(self) -> None:
        self._protocol_3_reporter = Protocol3Reporter(self._seal_report)
        if self.capabilities.groups and self.membership is None:
            self._protocol_3_reporter.announce_groups()

    def _seal_report(self, report: Protocol3Report) -> bytes:
        return seal_report(report, self._key, self.dev_eui)

    def _repeat_receipts(self) -> None:
        self._protocol_3_reporter.repeat_receipts()

    def _update_secure_state(self, **values: object) -> None:
        self.secure_state = structs.replace(self.secure_state, **values)

    def _start_epoch(self, epoch: int) -> None:
        self._update_secure_state(epoch=min(epoch, MAX_EPOCH))
        self._sequence = 0

    def _receive_command(self, data: bytes) -> bool:
        if data == CAPABILITIES_REQUEST_DATA:
            self._protocol_3_reporter.repeat_capabilities()
            return False
        with suppress(DecodeError):
            if self._apply_command(*open_command(self._key, self.dev_eui, data)):
                return True
        # The backend asks for the whole state, or has a wrong idea of it.
        self._protocol_3_reporter.repeat_all_fields()
        return is_command(data)

    def _apply_command(self, counter: int, command: Command) -> bool:
        """Return whether `command` was applied."""
        if counter <= self.secure_state.command_counter and not isinstance(command, SetCollarKey):
            return False
        match command:
            case SetMembership(membership):
                if not self.capabilities.groups:
                    return False
                if membership != self.membership:
                    self._group_receiver.forget_group()
                self.membership = membership
                self._protocol_3_reporter.record_membership_command()
            case SetPublicKey(public_key):
                self._update_secure_state(public_key=public_key)
            case SetCollarKey(key):
                self._key = key
                self._start_epoch(0)
                self._write_flash(self.flash)
        self._update_secure_state(command_counter=counter)
        return True

    def _accept_body(self, transfer: Transfer, body: bytes) -> None:
        if body[:-TAG_BYTES] == COMPLETION_PREFIX:
            message = self._group_receiver.decode_held_message()
            if message and (message.version, message.is_raw) == (transfer.version, transfer.is_raw):
                body = message.body + body[-TAG_BYTES:]
        super()._accept_body(transfer, body)
        self._group_receiver.abandon_transfer(self._now)

    def _accept_content(self, content: BodyContent) -> None:
        super()._accept_content(content)
        self._group_receiver.end_dispersal()

    def _process_message(self, message: GroupMessage, membership: Membership) -> None:
        """Raise `DecodeError`, and change nothing, if `message` fails."""
        if len(message.authenticator) < message.authenticator_bytes:
            raise DecodeError(f"group message has {len(message.authenticator)} bytes of signature or tags")
        receiver, partial = self._group_receiver, self._progress.transfer if self._parts else None
        is_named = message.member_bitmap >> membership.member_index & 1
        if is_named and message.version <= (self.flash.stored or self.flash.active).version:
            receiver.repeat_receipt()
        elif is_named and message.version >= max(
            self._highest_active_version, partial.version if partial else 0
        ):
            self._accept_group_body(message, membership)
        receiver.finish(self._now)

    def _accept_group_body(self, message: GroupMessage, membership: Membership) -> None:
        content = self._decode_body(message.version, message.is_raw, message.body)
        if message.has_tags:
            start = TAG_BYTES * count_members_below(message.member_bitmap, membership.member_index)
            tag = message.authenticator[start : start + TAG_BYTES]
            is_authentic = tag == content.compute_checksum(self._key, self.dev_eui)
        else:
            public_key = self.secure_state.public_key
            is_authentic = message.has_valid_signature(public_key, membership.group, content.to_bytes())
        if not is_authentic:
            raise DecodeError(f"group message of version {message.version} is not authentic")
        self._accept_content(content)
        self._set_progress(NO_TRANSFER)
        self._take_hint(self._group_receiver.hint)
        self._start_acknowledging()
