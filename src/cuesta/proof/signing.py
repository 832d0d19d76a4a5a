"""Ed25519 signatures over the canonical form of a statement."""

import json

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cuesta.schema.proof import Proof, Statement


def encode_canonical(statement: object) -> bytes:
    """Encode parsed JSON. For ASCII member names and no floats, the result is that of RFC 8785."""
    return json.dumps(statement, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def derive_public_key(signing_key: bytes) -> str:
    return Ed25519PrivateKey.from_private_bytes(signing_key).public_key().public_bytes_raw().hex()


def sign_statement(statement: Statement, signing_key: bytes) -> Proof:
    message = encode_canonical(statement.model_dump(mode="json"))
    signature = Ed25519PrivateKey.from_private_bytes(signing_key).sign(message)
    return Proof(public_key=derive_public_key(signing_key), signature=signature.hex(), statement=statement)
