"""The interface between a simulated collar and its LoRaWAN MAC layer.

The air treats frames as opaque. They are plain values for the simulated network servers, and encrypted
PHYPayload bytes for a real one.
"""

from collections.abc import Callable
from typing import Any, Protocol

from msgspec import Struct


class ApplicationPayload(Struct, frozen=True, gc=False):
    port: int
    data: bytes


class MacUplink(Struct, frozen=True, gc=False):
    """A frame, and the receive windows that the device opens after it."""

    frame: Any
    phy_payload_bytes: int
    rx1_delay_s: float
    rx2_spreading_factor: int
    repetition_count: int = 0  # The frame is sent again this often, until a downlink answers it.


# A builder takes the available size in bytes, and returns None if the application has nothing that fits.
PayloadBuilder = Callable[[int], ApplicationPayload | None]


class DeviceMac(Protocol):
    @property
    def needs_uplink(self) -> bool:
        """Return whether the MAC layer requests an immediate uplink, as after FPending or a join accept."""

    def build_uplink(self, max_payload_bytes: int, build_payload: PayloadBuilder) -> MacUplink:
        """Build the next frame. Call `build_payload` only if its result is transmitted."""

    def receive_downlink(self, frame: Any) -> ApplicationPayload | None:
        """Process a frame, and return its application payload if it is valid and has one."""

    def reset_session(self) -> None:
        """Discard the session, so that the next uplink is a join request."""
