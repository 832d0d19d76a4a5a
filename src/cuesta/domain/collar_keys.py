"""Which collar keys are acceptable, who may change one, and the keys that replace others over the air."""

import hmac
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import count
from typing import NamedTuple

from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.signatures import SigningKey, derive_signing_key, get_public_key_id

# A restore can have lost this many rotations of a key without cutting a collar off.
MAX_LOST_ROTATION_COUNT = 3


@lru_cache(maxsize=256)  # Every report of protocol 3 needs it.
def _derive_public_key_id(fleet_key: bytes, generation: int) -> int:
    return get_public_key_id(derive_signing_key(fleet_key, generation).public_key)


@dataclass(slots=True)
class Keyring:
    """Derives each new key from the fleet key, so that no restore can lose one."""

    fleet_key: bytes = field(repr=False)
    signing_generation: int = 0

    @property
    def signing_key(self) -> SigningKey:
        return derive_signing_key(self.fleet_key, self.signing_generation)

    def get_public_key_id(self, generation_offset: int = 0) -> int:
        return _derive_public_key_id(self.fleet_key, self.signing_generation + generation_offset)

    def choose_next_generation(self) -> int:
        """A collar reports only 16 bits of its public key, which must not be 0 or an earlier key's."""
        used_ids = {0, *map(self.get_public_key_id, range(-self.signing_generation, 1))}
        offsets = (offset for offset in count(1) if self.get_public_key_id(offset) not in used_ids)
        return self.signing_generation + next(offsets)

    def list_next_keys(self, dev_eui: str, key: bytes) -> list[bytes]:
        """Return the keys that successive rotations give to the collar that has `key`."""
        keys = [key]
        for _ in range(MAX_LOST_ROTATION_COUNT):
            message = b"cuesta next collar key" + bytes.fromhex(dev_eui) + keys[-1]
            keys.append(hmac.digest(self.fleet_key, message, "sha256")[:KEY_BYTES])
        return keys[1:]


class KeyConsent(NamedTuple):
    """A wrong key cuts a collar off from fences, so changing one needs both of these."""

    is_owner: bool = False
    is_confirmed: bool = False


NO_CONSENT = KeyConsent()


def is_placeholder_key(key: bytes) -> bool:
    """Return whether `key` is a value of a template or of erased flash memory, which anyone can guess."""
    return set(key) in ({0x00}, {0xFF})
