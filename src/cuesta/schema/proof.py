"""The signed proof of arrival. A statement contains no floats, which keeps its canonical form portable."""

import datetime as dt
import math
from typing import Literal

from pydantic import ConfigDict, Field
from pydantic.dataclasses import dataclass

from cuesta.schema.base import ResponseModel
from cuesta.schema.edits import EditKind
from cuesta.schema.features import ProofFeatureKind
from cuesta.schema.welfare import AnimalStimulusDay

_ENTRY_CONFIG = ConfigDict(json_schema_serialization_defaults_required=True)


# A proof has up to 50,000 assignments. As models, each with its receipts would take about 4 KB.
@dataclass(frozen=True, slots=True, kw_only=True, config=_ENTRY_CONFIG)
class ProofReceipt:
    kind: Literal["stored", "confirmed"]
    tag: str = Field(description="The collar's AES-CMAC tag, in hexadecimal.")
    received_at: dt.datetime
    gateway_ids: list[str]
    has_handover: bool = Field(default=False, description="Whether the tag covers the version's handover.")
    predecessors: list[int] = Field(
        default=[], description="The fingerprints of those of the version's `handovers` that the tag covers."
    )
    handover_form: Literal["single", "set", "correction"] = Field(
        default="single", description="How the collar received `predecessors`."
    )


class ProofHandover(ResponseModel):
    """A previous fence that a version keeps open until the animal has entered the new one."""

    version: int
    rings: list[list[tuple[int, int]]]


@dataclass(frozen=True, slots=True, kw_only=True, config=_ENTRY_CONFIG)
class ProofAssignment:
    """An edit's fence as assigned to one collar under one version. Format 1 lacks the optional fields."""

    dev_eui: str
    animal_key: str | None = None
    animal_id: str | None
    herd_id: str | None = None
    version: int
    activate_at: dt.datetime | None
    due_from: dt.datetime | None = None
    due_until: dt.datetime | None = None
    withdrawn_at: dt.datetime | None = None
    replaced_at: dt.datetime | None = Field(default=None, description="When a later version was confirmed.")
    possible_from: dt.datetime | None = Field(
        default=None,
        description="From when the collar can have enforced it; null if not by the proof's `end`.",
    )
    possible_until: dt.datetime | None = Field(default=None, description="Null while it still can.")
    receipts: list[ProofReceipt]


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
    handovers: list[ProofHandover] = Field(default=[])
    assignments: list[ProofAssignment]

    @property
    def is_cancelled(self) -> bool:
        return bool(self.assignments) and all(assignment.withdrawn_at for assignment in self.assignments)

    @property
    def collar_count(self) -> int:
        return len({assignment.dev_eui for assignment in self.assignments})


class ProofPeriod(ResponseModel):
    """A collar was in service on one animal and in one herd."""

    dev_eui: str
    animal_key: str | None = None
    animal_id: str | None
    herd_key: str | None = None
    herd_id: str | None
    started_at: dt.datetime
    ended_at: dt.datetime | None
    end_reason: Literal["regrouped", "renamed", "retagged", "retired", "replaced", "transferred"] | None


class ProofSpan(ResponseModel):
    started_at: dt.datetime
    ended_at: dt.datetime


class ProofIncident(ResponseModel):
    """A period in which an animal was not known to be contained. Positions are in 1e-5 degrees."""

    dev_eui: str
    animal_key: str | None = None
    animal_id: str | None
    kind: Literal["escaped", "unfenced", "silent", "unknown", "unrecorded", "unknown_fence"]
    started_at: dt.datetime
    ended_at: dt.datetime | None
    version: int | None = Field(description="The active version at its start.")
    position: tuple[int, int] | None
    end_position: tuple[int, int] | None
    ended_as: Literal["no_fence", "contained", "escaped"] | None = Field(
        description="The containment in the report that ended an escape or an unfenced period."
    )
    is_uncertain: bool = Field(
        default=False, description="The escape can have had other times, or be a part of an adjacent one."
    )
    is_truncated: bool = Field(
        default=False,
        description="The collar left the animal at `ended_at`, and no report ended the incident.",
    )


class ProofFeature(ResponseModel):
    """A simplified part of the ranch's map near the fences, at the time of issue."""

    kind: ProofFeatureKind
    name: str
    shape: Literal["point", "line", "polygon"]
    rings: list[list[tuple[int, int]]] = Field(description="A point or a line has one.")


class ProofSubject(ResponseModel):
    """An edit; or a collar, an animal or a herd, with a time, a date or a period."""

    edit_id: str | None = None
    dev_eui: str | None = None
    animal_id: str | None = None
    animal_key: str | None = None
    herd_id: str | None = None
    herd_key: str | None = None
    date: dt.date | None = None
    at: dt.datetime | None = None
    start: dt.datetime | None = None
    end: dt.datetime | None = None


class Statement(ResponseModel):
    format: Literal["cuesta-proof-1", "cuesta-proof-2", "cuesta-proof-3", "cuesta-proof-4"] = "cuesta-proof-4"
    ranch_id: str
    ranch_name: str
    time_zone: str
    issued_at: dt.datetime
    subject: ProofSubject
    start: dt.datetime | None = Field(default=None, description="Of the time covered; null if unbounded.")
    end: dt.datetime | None = None
    recorded_since: dt.datetime | None = Field(
        default=None, description="Before this time, herds and ear tags are those of this time."
    )
    periods: list[ProofPeriod] = Field(default=[])
    periods_without_collar: list[ProofSpan] = Field(
        default=[], description="When the subject had no collar in service, so that nothing is known of it."
    )
    edits: list[ProofEdit]
    incidents: list[ProofIncident] = Field(default=[])
    incidents_since: dt.datetime | None = Field(
        default=None, description="Set if incidents that ended before this time are missing."
    )
    features: list[ProofFeature] = Field(default=[])
    stimuli: list[AnimalStimulusDay] | None = Field(
        default=None, description="If requested, the cues and pulses of each whole day that it touches."
    )

    @property
    def states_incidents(self) -> bool:
        """Return whether the format states incidents, so that an empty list means that there were none."""
        return self.format not in ("cuesta-proof-1", "cuesta-proof-2")

    def is_confirmed(self, assignment: ProofAssignment) -> bool:
        """Return whether the collar had confirmed `assignment` by the end of the time covered."""
        end = self.end if self.end and self.end < self.issued_at else None
        return any(
            receipt.kind == "confirmed" and (end is None or receipt.received_at <= end)
            for receipt in assignment.receipts
        )

    def count_confirmed_collars(self, edit: ProofEdit) -> int:
        return len({assignment.dev_eui for assignment in edit.assignments if self.is_confirmed(assignment)})

    def was_due(self, edit: ProofEdit) -> bool:
        """Return whether `edit` was due in the time covered. Format 1 has no due times."""
        return self.format == "cuesta-proof-1" or self._find_due_time(edit) < math.inf

    def list_ordered_edits(self) -> list[ProofEdit]:
        """Return confirmed edits first, and within both groups the due ones first, in order of time."""
        return sorted(
            self.edits, key=lambda edit: (not self.count_confirmed_collars(edit), self._find_due_time(edit))
        )

    def _find_due_time(self, edit: ProofEdit) -> float:
        due_times = (
            entry.due_from.timestamp()
            for entry in edit.assignments
            if entry.due_from and entry.due_from <= (self.end or self.issued_at)
            if not (self.start and entry.due_until and entry.due_until <= self.start)
        )
        return min(due_times, default=math.inf)

    def list_ended_periods(self) -> list[ProofPeriod]:
        """Return the periods that have ended, but only one for each renaming of a herd."""
        periods = {
            (period.herd_key if period.end_reason == "renamed" else index, period.ended_at): period
            for index, period in enumerate(self.periods)
            if period.ended_at and period.end_reason
        }
        return list(periods.values())

    def list_uncertain_edits(self) -> list[tuple[ProofEdit, list[ProofAssignment]]]:
        """Return what collars can have enforced although it was withdrawn, or not confirmed by `end`."""
        confirmed_versions = {
            (assignment.dev_eui, assignment.version)
            for edit in self.edits
            for assignment in edit.assignments
            if self.is_confirmed(assignment)
        }

        def is_uncertain(assignment: ProofAssignment) -> bool:
            is_confirmed = (assignment.dev_eui, assignment.version) in confirmed_versions
            return bool(assignment.possible_from and (assignment.withdrawn_at or not is_confirmed))

        pairs = ((edit, list(filter(is_uncertain, edit.assignments))) for edit in self.edits)
        return [(edit, assignments) for edit, assignments in pairs if assignments]


class PublicKey(ResponseModel):
    public_key: str = Field(description="The deployment's Ed25519 public key, in hexadecimal.")


class PublicKeys(PublicKey):
    previous_keys: list[str] = Field([], description="The keys of its earlier proofs, latest first.")


class Proof(PublicKey):
    signature: str = Field(description="Ed25519, over the RFC 8785 form of `statement`, in hexadecimal.")
    statement: Statement
