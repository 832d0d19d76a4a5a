"""Collars and herds."""

from datetime import datetime
from typing import Literal

from pydantic import Field

from cuesta.schema.base import (
    MAX_COLLARS_PER_REQUEST,
    DevEui,
    HexKey,
    Name,
    RequestModel,
    ResourceId,
    ResponseModel,
)

CollarStatus = Literal["unassigned", "pending", "stored", "unreachable", "synced"]
ProbableCause = Literal[
    "never_heard",
    "silent",
    "low_battery",
    "key_mismatch",
    "unknown_version",
    "not_receiving",
    "awaiting_report",
    "awaiting_downlink",
    "awaiting_activation",
]


class CollarRegistration(RequestModel):
    dev_eui: DevEui
    herd_id: ResourceId
    key: HexKey | None = Field(default=None, description="Derived from the fleet key if omitted.", repr=False)
    animal_id: Name | None = Field(default=None, description="The animal's ear tag.")


class RegistrationRequest(RequestModel):
    collars: list[CollarRegistration] = Field(
        min_length=1, max_length=MAX_COLLARS_PER_REQUEST, fail_fast=True
    )


class RegistrationResult(ResponseModel):
    collar_count: int
    created_count: int


class CollarUpdate(RequestModel):
    """An omitted field keeps its value. A collar that changes herd is assigned that herd's fence."""

    herd_id: ResourceId | None = None
    key: HexKey | None = Field(default=None, repr=False)
    animal_id: Name | None = None


class Position(ResponseModel):
    longitude: float
    latitude: float


class Collar(ResponseModel):
    dev_eui: str
    herd_id: str
    animal_id: str | None
    status: CollarStatus
    desired_version: int
    confirmed_version: int = Field(description="The highest version acknowledged as enforced; 0 for none.")
    stored_version: int = Field(description="The highest scheduled version acknowledged as stored.")
    probable_cause: ProbableCause | None = Field(description="Why the collar is not synced.")
    last_contact_at: datetime | None
    position: Position | None
    contained: bool | None = Field(description="Whether the animal is inside the fence that it enforces.")
    containment: Literal["no_fence", "not_entered", "contained", "escaped"] | None
    gateway_id: str | None = Field(description="The gateway with the strongest signal in the last uplink.")
    battery_percent: int | None
    flags: list[str]


class CollarKey(ResponseModel):
    dev_eui: str
    key: str = Field(repr=False)
