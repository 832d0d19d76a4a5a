"""Unencrypted stand-ins for LoRaWAN frames, with their true sizes, and the device MAC that exchanges them."""

from msgspec import Struct

from cuesta.lorawan.airtime import MAC_OVERHEAD_BYTES
from cuesta.lorawan.regions import JOIN_ACCEPT_DELAY_S
from cuesta.simulator.world.mac import ApplicationPayload, MacUplink, PayloadBuilder

JOIN_REQUEST_BYTES = 23
JOIN_ACCEPT_BYTES = 33  # The size includes a channel list.
DEFAULT_RX2_SPREADING_FACTOR = 12  # This applies until a join accept sets another spreading factor.
MAC_ANSWER_BYTES = 2  # The size of LinkADRAns.


class JoinRequest(Struct, frozen=True, gc=False):
    pass


class JoinAccept(Struct, frozen=True, gc=False):
    session_number: int

    @property
    def phy_payload_bytes(self) -> int:
        return JOIN_ACCEPT_BYTES


class DataFrame(Struct, frozen=True, gc=False):
    session_number: int
    frame_counter: int
    payload: ApplicationPayload | None
    mac_command_bytes: int = 0
    is_frame_pending: bool = False
    has_adr_bit: bool = False
    # The NbTrans that a downlink's LinkADRReq sets, or an uplink's own NbTrans.
    transmission_count: int = 1

    @property
    def phy_payload_bytes(self) -> int:
        # A frame without a payload omits FPort.
        return MAC_OVERHEAD_BYTES + self.mac_command_bytes + (len(self.payload.data) if self.payload else -1)


class SimulatedMac:
    """A DeviceMac that starts in session 0, as a collar that joined before the run."""

    def __init__(
        self,
        rx1_delay_s: float,
        rx2_spreading_factor: int,
        has_adr_bit: bool = False,
        uplink_counter: int = 0,
    ) -> None:
        self._has_adr_bit = has_adr_bit
        self._rx1_delay_s = rx1_delay_s
        self._rx2_spreading_factor = rx2_spreading_factor
        self._start_session(0)
        self._uplink_counter = uplink_counter

    def _start_session(self, session_number: int | None) -> None:
        self.needs_uplink = False
        self._session_number = session_number
        self._uplink_counter = 0
        self._transmission_count = 1
        self._min_downlink_counter = 0
        self._answer_bytes = 0
        self._is_frame_pending = False

    def reset_session(self) -> None:
        self._start_session(None)

    def build_uplink(self, max_payload_bytes: int, build_payload: PayloadBuilder) -> MacUplink:
        if self._session_number is None:
            return MacUplink(
                JoinRequest(), JOIN_REQUEST_BYTES, JOIN_ACCEPT_DELAY_S, DEFAULT_RX2_SPREADING_FACTOR
            )
        # The reference device stack answers FPending with an empty uplink.
        payload = None if self._is_frame_pending else build_payload(max_payload_bytes - self._answer_bytes)
        frame = DataFrame(
            self._session_number,
            self._uplink_counter,
            payload,
            self._answer_bytes,
            has_adr_bit=self._has_adr_bit,
            transmission_count=self._transmission_count,
        )
        self._uplink_counter += 1
        self._answer_bytes = 0
        self.needs_uplink = self._is_frame_pending = False
        return MacUplink(
            frame,
            frame.phy_payload_bytes,
            self._rx1_delay_s,
            self._rx2_spreading_factor,
            self._transmission_count - 1,
        )

    def receive_downlink(self, frame: JoinAccept | DataFrame) -> ApplicationPayload | None:
        if isinstance(frame, JoinAccept):
            self._start_session(frame.session_number)
            self.needs_uplink = True
            return None
        if frame.session_number != self._session_number or frame.frame_counter < self._min_downlink_counter:
            return None
        self._min_downlink_counter = frame.frame_counter + 1
        self._answer_bytes = MAC_ANSWER_BYTES if frame.mac_command_bytes else 0
        if frame.mac_command_bytes:
            self._transmission_count = frame.transmission_count
        self.needs_uplink = self._is_frame_pending = frame.is_frame_pending
        return frame.payload
