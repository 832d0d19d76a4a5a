"""The signed proof of arrival. A statement contains no floats, which keeps its canonical form portable."""

import datetime as dt
from typing import Literal

from pydantic import Field

from cuesta.schema.base import ResponseModel
from cuesta.schema.edits import EditKind


class ProofReceipt(ResponseModel):
    kind: Literal["stored", "confirmed"]
    tag: str = Field(description="The collar's AES-CMAC tag, in hexadecimal.")
    received_at: dt.datetime
    gateway_ids: list[str]


class ProofAssignment(ResponseModel):
    """An edit's fence as assigned to one collar. A collar that joined the herd later has a higher version."""

    dev_eui: str
    animal_id: str | None
    version: int
    activate_at: dt.datetime | None
    receipts: list[ProofReceipt]

    @property
    def is_confirmed(self) -> bool:
        return any(receipt.kind == "confirmed" for receipt in self.receipts)


class ProofEdit(ResponseModel):
    id: str
    version: int
    kind: EditKind
    herd_id: str | None
    paddock_name: str | None
    author: str
    created_at: dt.datetime
    activate_at: dt.datetime | None
    rings: list[list[tuple[int, int]]] = Field(description="(longitude, latitude) in units of 1e-5 degrees.")
    assignments: list[ProofAssignment]

    @property
    def collar_count(self) -> int:
        return len({assignment.dev_eui for assignment in self.assignments})

    @property
    def confirmed_count(self) -> int:
        return len({assignment.dev_eui for assignment in self.assignments if assignment.is_confirmed})


class ProofSubject(ResponseModel):
    """An edit, or a collar and a date in the ranch's time zone."""

    edit_id: str | None = None
    dev_eui: str | None = None
    date: dt.date | None = None


class Statement(ResponseModel):
    format: Literal["cuesta-proof-1"] = "cuesta-proof-1"
    ranch_id: str
    ranch_name: str
    time_zone: str
    issued_at: dt.datetime
    subject: ProofSubject
    edits: list[ProofEdit]


class PublicKey(ResponseModel):
    public_key: str = Field(description="The deployment's Ed25519 public key, in hexadecimal.")


class PublicKeys(PublicKey):
    previous_keys: list[str] = Field([], description="The keys of its earlier proofs, latest first.")


class Proof(PublicKey):
    signature: str = Field(description="Ed25519, over the RFC 8785 form of `statement`, in hexadecimal.")
    statement: Statement
