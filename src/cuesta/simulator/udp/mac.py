"""A LoRaWAN 1.0.4 Class A MAC layer: over-the-air activation, frame counters and answers to MAC commands.

A collar moves, so it clears the ADR bit and selects its own data rate. It acknowledges channel commands but
keeps the scenario's channels, which are those of the usual 8-channel plans. Receive window settings apply.
"""

from enum import IntEnum

from cuesta.lorawan.data_rate_index import get_downlink_spreading_factor
from cuesta.lorawan.regions import JOIN_ACCEPT_DELAY_S
from cuesta.simulator.udp import frames
from cuesta.simulator.world.mac import ApplicationPayload, MacUplink, PayloadBuilder

_DEFAULT_RX2_SPREADING_FACTOR = 12
_FREQUENCY_STEP_HZ = 100
_LOW_NIBBLE = 0x0F


class _Command(IntEnum):
    LINK_ADR = 0x03
    DUTY_CYCLE = 0x04
    RX_PARAM_SETUP = 0x05
    DEV_STATUS = 0x06
    NEW_CHANNEL = 0x07
    RX_TIMING_SETUP = 0x08
    TX_PARAM_SETUP = 0x09
    DL_CHANNEL = 0x0A


# This gives the size of each request's arguments, and the arguments of its positive answer.
_COMMAND_FORMATS: dict[int, tuple[int, bytes]] = {
    _Command.LINK_ADR: (4, b"\x07"),
    _Command.DUTY_CYCLE: (1, b""),
    _Command.RX_PARAM_SETUP: (4, b"\x07"),
    # The answer means that the battery level is unavailable and the margin is 0 dB.
    _Command.DEV_STATUS: (0, b"\xff\x00"),
    _Command.NEW_CHANNEL: (5, b"\x03"),
    _Command.RX_TIMING_SETUP: (1, b""),
    _Command.TX_PARAM_SETUP: (1, b""),
    _Command.DL_CHANNEL: (4, b"\x03"),
}
# Every uplink repeats these answers until the device receives a downlink.
_REPEATED_ANSWERS = frozenset(
    {_Command.RX_PARAM_SETUP, _Command.RX_TIMING_SETUP, _Command.TX_PARAM_SETUP, _Command.DL_CHANNEL}
)


class LoRaWanMac:
    """Implements `world.mac.DeviceMac` with PHYPayload bytes as frames."""

    def __init__(self, identity: frames.Identity, rx2_frequency_hz: int) -> None:
        self.identity = identity
        self._rx2_frequency_hz = rx2_frequency_hz
        self._dev_nonce = 0
        self.reset_session()

    @property
    def is_joined(self) -> bool:
        return self._keys is not None

    def reset_session(self) -> None:
        self.needs_uplink = False
        self.rx1_delay_s = JOIN_ACCEPT_DELAY_S
        self.rx2_spreading_factor = _DEFAULT_RX2_SPREADING_FACTOR
        self._keys: frames.SessionKeys | None = None
        self.next_uplink_counter = self._next_downlink_counter = 0
        self._answers: list[bytes] = []
        self._must_acknowledge = False

    def build_uplink(self, max_payload_bytes: int, build_payload: PayloadBuilder) -> MacUplink:
        self.needs_uplink = False
        if self._keys is None:
            self._dev_nonce += 1
            data = frames.encode_join_request(self.identity, self._dev_nonce)
        else:
            frame = self._build_data_frame(max_payload_bytes, build_payload)
            data = frames.encode_uplink(self._keys, frame, acknowledges=self._must_acknowledge)
            self.next_uplink_counter += 1
            self._must_acknowledge = False
            self._answers = [answer for answer in self._answers if answer[0] in _REPEATED_ANSWERS]
        return MacUplink(data, len(data), self.rx1_delay_s, self.rx2_spreading_factor)

    def receive_downlink(self, frame: bytes) -> ApplicationPayload | None:
        if self._keys is None:
            self._accept_join(frame)
            return None
        downlink = frames.decode_downlink(self._keys, self._next_downlink_counter, frame)
        if downlink is None:
            return None
        frame_counter, options, port, payload = downlink.frame
        self._next_downlink_counter = frame_counter + 1
        self._must_acknowledge = downlink.is_confirmed
        self.needs_uplink = downlink.is_more_pending
        self._answers = self._execute_commands(payload if port == 0 else options)
        return ApplicationPayload(port, payload) if port else None

    def _build_data_frame(self, max_payload_bytes: int, build_payload: PayloadBuilder) -> frames.DataFrame:
        answers = b"".join(self._answers)
        if len(answers) > min(frames.MAX_OPTIONS_BYTES, max_payload_bytes):
            return frames.DataFrame(self.next_uplink_counter, port=0, payload=answers[:max_payload_bytes])
        if payload := build_payload(max_payload_bytes - len(answers)):
            return frames.DataFrame(self.next_uplink_counter, answers, payload.port, payload.data)
        return frames.DataFrame(self.next_uplink_counter, answers)

    def _accept_join(self, frame: bytes) -> None:
        if accept := frames.decode_join_accept(self.identity.app_key, self._dev_nonce, frame):
            self._keys = accept.keys
            self._set_rx1_delay(accept.rx_delay)
            self._set_rx2_data_rate(accept.downlink_settings)
            self.needs_uplink = True

    def _execute_commands(self, commands: bytes) -> list[bytes]:
        """Return the answers. An unknown command ends the sequence, because its size is unknown."""
        answers = []
        while commands and commands[0] in _COMMAND_FORMATS:
            command = commands[0]
            size, status = _COMMAND_FORMATS[command]
            arguments, commands = commands[1 : 1 + size], commands[1 + size :]
            if len(arguments) == size:
                is_applied = self._apply_command(command, arguments)
                answers.append(bytes([command]) + (status if is_applied else bytes(len(status))))
        return answers

    def _apply_command(self, command: int, arguments: bytes) -> bool:
        """Return False for an RX1 data rate offset or an RX2 frequency that the radio model lacks."""
        if command == _Command.RX_TIMING_SETUP:
            self._set_rx1_delay(arguments[0])
        elif command == _Command.RX_PARAM_SETUP:
            frequency_hz = _FREQUENCY_STEP_HZ * int.from_bytes(arguments[1:], "little")
            if arguments[0] > _LOW_NIBBLE or frequency_hz != self._rx2_frequency_hz:
                return False
            self._set_rx2_data_rate(arguments[0])
        return True

    def _set_rx1_delay(self, settings: int) -> None:
        self.rx1_delay_s = settings & _LOW_NIBBLE or 1

    def _set_rx2_data_rate(self, settings: int) -> None:
        self.rx2_spreading_factor = get_downlink_spreading_factor(settings & _LOW_NIBBLE)
