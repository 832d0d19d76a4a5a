"""The devices and gateways that one cell registers on a real server.

Names, keys and gateway EUIs are random, so they never collide with the user's own or with an earlier run's.
"""

import math
import secrets
from typing import NamedTuple

from cuesta.simulator.udp.frames import Identity
from cuesta.simulator.world.layout import CellLayout

_COLLARS_PER_ACTIVATION_GATEWAY = 25


class Inventory(NamedTuple):
    name: str
    identities: list[Identity]
    gateway_euis: dict[str, str]  # The key is the layout's gateway id.
    activation_gateway_euis: list[str]

    def list_gateway_euis(self) -> list[str]:
        return [*self.gateway_euis.values(), *self.activation_gateway_euis]


def generate_inventory(layout: CellLayout) -> Inventory:
    join_eui = _generate_eui()
    identities = [
        Identity(device.dev_eui, join_eui, secrets.token_bytes(16))
        for ranch in layout.ranches
        for device in ranch.list_devices()
    ]
    return Inventory(
        f"cuesta-sim-{secrets.token_hex(4)}",
        identities,
        {gateway.gateway_id: _generate_eui() for ranch in layout.ranches for gateway in ranch.gateways},
        [_generate_eui() for _ in range(math.ceil(len(identities) / _COLLARS_PER_ACTIVATION_GATEWAY))],
    )


def _generate_eui() -> str:
    """Return a locally administered EUI, which no manufactured device has."""
    return "02" + secrets.token_hex(7).upper()
