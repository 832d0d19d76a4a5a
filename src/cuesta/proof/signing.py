"""Ed25519 signatures over the canonical form of a statement."""

import json
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from pydantic import BaseModel

from cuesta.schema.proof import Proof, Statement


def encode_canonical(statement: object) -> bytes:
    """Encode parsed JSON, which may contain models. With ASCII names and no floats, this is RFC 8785."""
    dump_model = partial(BaseModel.model_dump, mode="json")
    text = json.dumps(
        statement, sort_keys=True, separators=(",", ":"), ensure_ascii=False, default=dump_model
    )
    return text.encode()


def derive_public_key(signing_key: bytes) -> str:
    return Ed25519PrivateKey.from_private_bytes(signing_key).public_key().public_bytes_raw().hex()


def sign_statement(statement: Statement, signing_key: bytes) -> Proof:
    # The edits are converted one at a time, because a copy of all of them can take hundreds of megabytes.
    members = statement.model_dump(mode="json", exclude={"edits"})
    message = encode_canonical(members | {"edits": statement.edits})
    signature = Ed25519PrivateKey.from_private_bytes(signing_key).sign(message)
    return Proof(public_key=derive_public_key(signing_key), signature=signature.hex(), statement=statement)
