"""Offline verification of a proof.

The signature is checked on the document as parsed, before any model can drop or normalize a field, and
counts only if the caller trusts its key.
"""

import json
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pydantic import ValidationError

from cuesta.proof.signing import encode_canonical
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from cuesta.schema.proof import Proof, ProofAssignment, ProofReceipt, Statement


class InvalidProofError(Exception):
    """The document cannot be accepted. Unless a subclass applies, it is malformed or was altered."""


class UnverifiableProofError(InvalidProofError):
    """The document may be genuine, but the verifier lacks what would show that."""


class UntrustedKeyError(UnverifiableProofError):
    """The signature matches the document's own `public_key`, which anyone can have generated."""

    def __init__(self, public_key: str) -> None:
        super().__init__(f"it is signed by the key {public_key}, which is not a trusted key")
        self.public_key = public_key


def verify_signature(content: bytes, *trusted_public_keys: bytes) -> Proof:
    """Return the proof in ``content``, or raise InvalidProofError."""
    document = _parse_document(content)
    try:
        public_key = bytes.fromhex(document["public_key"])
        signature = bytes.fromhex(document["signature"])
        message = encode_canonical(document["statement"])
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, TypeError, ValueError):
        raise InvalidProofError("the signature does not match: the proof was altered") from None
    if document["public_key"] not in [key.hex() for key in trusted_public_keys]:
        raise UntrustedKeyError(public_key.hex())
    try:
        return Proof.model_validate(document)
    except ValidationError:
        raise UnverifiableProofError("this version of cuesta does not support its format") from None


def verify_receipts(statement: Statement, collar_keys: Mapping[str, Sequence[bytes]]) -> int:
    """Check every receipt's tag with the keys that its collar has had, and return the number of receipts."""
    receipt_count = 0
    for edit in statement.edits:
        fence = Fence(tuple(tuple(ring) for ring in edit.rings))
        fingerprints = defaultdict(list)
        for handover in edit.handovers:
            fingerprints[handover.version].append(Fence(tuple(map(tuple, handover.rings))).fingerprint)
        for assignment in edit.assignments:
            keys = collar_keys.get(assignment.dev_eui, ())
            _verify_assignment(assignment, fence, fingerprints[assignment.version], keys)
            receipt_count += len(assignment.receipts)
    return receipt_count


def _verify_assignment(
    entry: ProofAssignment, fence: Fence, stated_fingerprints: Sequence[int], keys: Sequence[bytes]
) -> None:
    activate_at = None if entry.activate_at is None else int(entry.activate_at.timestamp())
    move = Assignment(entry.version, fence, activate_at)
    for receipt in entry.receipts:
        assignment = _add_handover(move, receipt, stated_fingerprints)
        if not keys:
            raise UnverifiableProofError(f"no key was given for collar {entry.dev_eui}")
        kind = ReceiptKind(receipt.kind)
        tag = bytes.fromhex(receipt.tag)
        if not any(verify_receipt_tag(kind, key, entry.dev_eui, assignment, tag) for key in keys):
            raise InvalidProofError(
                f"the {receipt.kind} tag of collar {entry.dev_eui} for version {entry.version} "
                "does not match its key and fence"
            )


def _add_handover(move: Assignment, receipt: ProofReceipt, stated_fingerprints: Sequence[int]) -> Assignment:
    """Return `move` in the form that `receipt` covers."""
    if not receipt.has_handover:
        return move
    # A proof without `predecessors` states exactly one previous fence for a version.
    fingerprints = receipt.predecessors or stated_fingerprints
    if not fingerprints or not set(fingerprints) <= set(stated_fingerprints):
        raise InvalidProofError(
            f"a receipt of version {move.version} covers a previous fence that is not stated"
        )
    if receipt.handover_form == "single":
        return move.name_predecessor(fingerprints[0])
    return replace(
        move, predecessor_set=tuple(fingerprints), is_correction=receipt.handover_form == "correction"
    )


def _parse_document(content: bytes) -> dict[str, Any]:
    try:
        document = json.loads(content, object_pairs_hook=_build_unique_object)
    except (ValueError, RecursionError) as error:
        raise InvalidProofError(f"not a JSON document: {error}") from None
    if not isinstance(document, dict) or document.keys() != Proof.model_fields.keys():
        raise InvalidProofError(f"expected exactly the members {', '.join(Proof.model_fields)}")
    return document


def _build_unique_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    """Refuse repeated names: a reader could otherwise see a value that the signature does not cover."""
    result = dict(members)
    if len(result) != len(members):
        raise InvalidProofError("an object repeats a member name")
    return result
