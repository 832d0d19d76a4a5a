"""Encrypts a network's credentials with a key that is derived from the fleet key.

Every node has the fleet key, a backup restores only under it, and no rotation of a token changes it.
"""

import hmac
import os

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_NONCE_BYTES = 12


class NetworkSecrets(msgspec.Struct, frozen=True):
    key: str
    gateway_broker_url: str | None = None  # The URL can contain a password.

    def __repr__(self) -> str:
        return "NetworkSecrets()"


def encrypt_secrets(fleet_key: bytes, network_id: str, secrets: NetworkSecrets) -> bytes:
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + _create_cipher(fleet_key).encrypt(nonce, msgspec.json.encode(secrets), network_id.encode())


def decrypt_secrets(fleet_key: bytes, network_id: str, data: bytes) -> NetworkSecrets:
    text = _create_cipher(fleet_key).decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], network_id.encode())
    return msgspec.json.decode(text, type=NetworkSecrets)


def _create_cipher(fleet_key: bytes) -> AESGCM:
    return AESGCM(hmac.digest(fleet_key, b"cuesta network secrets", "sha256"))
