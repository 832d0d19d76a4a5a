"""Collars."""

from datetime import datetime
from typing import Literal

from pydantic import Field, StrictBool

from cuesta.schema.base import (
    MAX_COLLARS_PER_REQUEST,
    DevEui,
    HexKey,
    Name,
    RanchId,
    RequestModel,
    ResourceId,
    ResponseModel,
)
from cuesta.schema.changes import ChangeResult, ChangeSet

CollarStatus = Literal["unassigned", "pending", "stored", "unreachable", "synced"]
ProbableCause = Literal[
    "never_heard",
    "silent",
    "low_battery",
    "key_mismatch",
    "unknown_version",
    "not_receiving",
    "malformed_report",
    "implausible_position",
    "storage_lost",
    "wrong_clock",
    "no_valid_time",
    "awaiting_report",
    "awaiting_downlink",
    "awaiting_activation",
]


class RemovalConsent(RequestModel):
    confirm_fence_removal: StrictBool = Field(
        default=False, description="Accept that a collar loses its fence by joining a herd that has none."
    )


class HerdChoice(RemovalConsent):
    copy_plan_from: ResourceId | None = Field(
        default=None, description="The herd whose timeline a new herd copies; by default, its collars' own."
    )


class KeyChangeConsent(RequestModel):
    confirm_key_change: StrictBool = Field(
        default=False, description="Permits an owner to change the key of a registered collar."
    )


class CollarRegistration(RequestModel):
    dev_eui: DevEui
    herd_id: ResourceId
    key: HexKey | None = Field(default=None, description="Derived from the fleet key if omitted.", repr=False)
    animal_id: Name | None = Field(default=None, description="The animal's ear tag.")


class RegistrationRequest(HerdChoice, KeyChangeConsent):
    collars: list[CollarRegistration] = Field(
        min_length=1, max_length=MAX_COLLARS_PER_REQUEST, fail_fast=True
    )


class RegistrationResult(ChangeResult):
    collar_count: int
    created_count: int


class CollarUpdate(HerdChoice, KeyChangeConsent):
    """An omitted field keeps its value."""

    herd_id: ResourceId | None = None
    key: HexKey | None = Field(default=None, repr=False)
    animal_id: Name | None = None
    is_same_animal: StrictBool | None = Field(
        default=None,
        description="Whether the collar stays on its animal if `animal_id` changes. By default, it does "
        "only for a first ear tag.",
    )
    wrong_clock: StrictBool | None = Field(default=None, description="False clears that flag.")


class CollarReplacement(KeyChangeConsent):
    dev_eui: DevEui
    key: HexKey | None = Field(default=None, repr=False)


class CollarTransfer(RemovalConsent):
    ranch_id: RanchId
    herd_id: ResourceId


class FormerAnimal(ResponseModel):
    """An ear tag that no active collar has, with its last collar and herd."""

    animal_id: str
    dev_eui: str
    herd_id: str
    ended_at: datetime


class FormerAnimals(ResponseModel):
    items: list[FormerAnimal]
    has_more: bool


class Position(ResponseModel):
    longitude: float
    latitude: float

    def __str__(self) -> str:
        latitude = f"{abs(self.latitude):.5f}{'S' if self.latitude < 0 else 'N'}"
        return f"{latitude} {abs(self.longitude):.5f}{'W' if self.longitude < 0 else 'E'}"


class CollarContact(ResponseModel):
    """What a farmer needs in order to find an animal."""

    dev_eui: str
    animal_id: str | None = None
    last_contact_at: datetime | None = None
    position: Position | None = None
    position_at: datetime | None = None
    probable_cause: ProbableCause | None = Field(default=None, description="Why it has not confirmed.")


class Collar(CollarContact):
    herd_id: str
    animal_key: str = Field(description="Identifies the animal in its ranch, and never changes.")
    status: CollarStatus
    animal_state: Literal["inside", "previous", "unfenced", "escaped"] | None = Field(
        default=None, description="The count of its herd that includes the animal; null if there is none."
    )
    has_due_fence: bool = Field(description="Whether it has confirmed the fence that is due.")
    needs_attention: bool = Field(
        description="Whether the animal has escaped, is motionless or is at its pulse limit, or the collar "
        "has a fault."
    )
    is_unfenced: bool = Field(description="Whether a fence is due, and no fence holds the animal.")
    is_penned: bool = Field(description="Whether an individual fence is due, instead of its herd's.")
    desired_version: int = Field(description="The version of the last move of its plan.")
    due_version: int
    confirmed_version: int = Field(description="The highest version acknowledged as enforced; 0 for none.")
    stored_version: int = Field(description="The highest scheduled version acknowledged as stored.")
    contained: bool | None = Field(description="Whether the animal is inside the fence that it enforces.")
    containment: Literal["no_fence", "not_entered", "contained", "escaped"] | None
    gateway_id: str | None = Field(description="The gateway with the strongest signal in the last uplink.")
    battery_percent: int | None
    protocol: Literal[1, 2, 3] | None = Field(default=None, description="Null until the collar is heard.")
    firmware_version: str | None = Field(
        default=None, description="MAJOR.MINOR.PATCH. Only protocol 3 reports it.", examples=["3.0.0"]
    )
    handover: Literal["none", "open", "straggling"] = Field(
        default="none", description="Whether one earlier fence is still open for the animal, or several are."
    )
    is_key_rotation_pending: bool = Field(default=False, description="Whether it has yet to use its new key.")
    is_pulse_limit_reached: bool | None = Field(
        default=None, description="Null unless the collar reports it."
    )
    is_motionless: bool | None = Field(default=None, description="Null unless the collar reports it.")
    flags: list[str]
    retired_at: datetime | None
    stolen_at: datetime | None = Field(default=None, description="When the collar was marked as stolen.")


class ChangedCollar(Collar, ChangeResult):
    pass


class TransferredCollar(ChangedCollar):
    former_changes: ChangeSet = Field(description="What changes in the former ranch.")


class GroupSigningKey(ResponseModel):
    generation: int = Field(description="It rises with each rotation.")
    public_key: str = Field(
        description="The Ed25519 key, as 64 hexadecimal digits. Provision new collars with it."
    )
    collar_count: int = Field(description="The active collars of protocol 3.")
    updated_collar_count: int = Field(description="Those of them that have reported this key.")


class CollarKey(ResponseModel):
    dev_eui: str
    key: str = Field(repr=False)
    former_keys: list[str] = Field(default=[], repr=False, description="They verify earlier receipts.")
