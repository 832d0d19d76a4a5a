"""Multicast sessions and frames, independent of the network server.

The application owns the keys and the frame counter, and encrypts each payload itself.
"""

import hmac

from msgspec import Struct

from cuesta.lorawan.frame_security import (
    COUNTER_MODULUS,
    DATA_HEADER,
    MIC_BYTES,
    FrameNonce,
    FrameType,
    apply_keystream,
    compute_data_mic,
)
from cuesta.lorawan.regions import Channel

# The Things Stack refuses a frame that is due within 2.5 s. The rest is for the request.
MIN_LEAD_TIME_S = 3.0


class MulticastSession(Struct, frozen=True):
    """Sessions may share an address and keys, and differ in `channel`."""

    queue_address: str  # The queue address of any member's uplinks. It identifies the application.
    address: int
    network_key: bytes
    application_key: bytes
    channel: Channel

    def __repr__(self) -> str:
        """Omit the keys, so that no log contains them."""
        return f"MulticastSession(address={self.address:08X}, channel={self.channel})"


class GatewayTiming(Struct, frozen=True):
    """How a gateway is told a frame's time."""

    offset_s: float = 0.0  # The absolute time that is requested exceeds the true time by this much.
    context: bytes = b""  # If set, the frame starts CONTEXT_DELAY_S after it, and no time is requested.


class MulticastFrame(Struct, frozen=True):
    """Each of `gateway_ids` transmits it. `frame_counter` must exceed that of the session's last frame."""

    session: MulticastSession
    frame_counter: int
    port: int
    payload: bytes
    transmit_at: float  # The Unix time of the start of the preamble. Gateways resolve milliseconds.
    gateway_ids: tuple[str, ...]
    # A failure event returns these two. The DevEUI is a member's, and routes the event to the ranch's owner.
    downlink_id: int = 0
    dev_eui: str = ""
    timing: GatewayTiming = GatewayTiming()

    @property
    def requested_time(self) -> float:
        return round(self.transmit_at + self.timing.offset_s, 3)

    @property
    def nonce(self) -> FrameNonce:
        return FrameNonce(self.session.address, self.frame_counter, is_downlink=True)

    def encrypt_payload(self) -> bytes:
        return apply_keystream(self.session.application_key, self.nonce, self.payload)

    def encode_phy_payload(self) -> bytes:
        return build_phy_payload(self.session.network_key, self.nonce, self.port, self.encrypt_payload())


def build_phy_payload(network_key: bytes, nonce: FrameNonce, port: int, encrypted_payload: bytes) -> bytes:
    """A multicast frame is an unconfirmed downlink without flags or MAC commands."""
    header = DATA_HEADER.pack(
        FrameType.UNCONFIRMED_DOWN, nonce.address, 0, nonce.frame_counter % COUNTER_MODULUS
    )
    message = header + bytes([port]) + encrypted_payload
    return message + compute_data_mic(network_key, nonce, message)


def decode_phy_payload(
    network_key: bytes, application_key: bytes, nonce: FrameNonce, phy_payload: bytes
) -> tuple[int, bytes] | None:
    """Return the port and the plaintext; None unless this is an authentic multicast frame with `nonce`."""
    body = phy_payload[DATA_HEADER.size : -MIC_BYTES]
    if not body:
        return None
    port, encrypted_payload = body[0], body[1:]
    if not hmac.compare_digest(phy_payload, build_phy_payload(network_key, nonce, port, encrypted_payload)):
        return None
    return port, apply_keystream(application_key, nonce, encrypted_payload)
