"""Which collar keys are acceptable, and who may change one."""

from typing import NamedTuple


class KeyConsent(NamedTuple):
    """A wrong key cuts a collar off from fences, so changing one needs both of these."""

    is_owner: bool = False
    is_confirmed: bool = False


NO_CONSENT = KeyConsent()


def is_placeholder_key(key: bytes) -> bool:
    """Return whether `key` is a value of a template or of erased flash memory, which anyone can guess."""
    return set(key) in ({0x00}, {0xFF})
