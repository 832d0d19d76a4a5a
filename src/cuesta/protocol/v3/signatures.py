"""The Ed25519 keys and signatures of group messages. Signing is deterministic, so all nodes agree."""

import hmac
from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64


class SigningKey:
    def __init__(self, seed: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def sign(self, data: bytes) -> bytes:
        return self._private_key.sign(data)


@lru_cache(16)
def derive_signing_key(fleet_key: bytes, generation: int = 0) -> SigningKey:
    """Each replacement of the fleet's signing key raises `generation`."""
    return SigningKey(hmac.digest(fleet_key, b"cuesta group signing key" + generation.to_bytes(4), "sha256"))


def get_public_key_id(public_key: bytes | None) -> int:
    """Return the value by which a collar reports that it holds `public_key`."""
    return int.from_bytes(public_key[:2]) if public_key else 0


@lru_cache(1024)  # The simulated members of a group verify the same bytes.
def verify_signature(public_key: bytes, data: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
