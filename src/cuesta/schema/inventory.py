"""The firmware, protocol and battery of the collars in service."""

from datetime import datetime
from typing import Annotated, Literal

from pydantic import AfterValidator, Field

from cuesta.schema.base import RequestModel, ResponseModel


def parse_firmware_version(text: str) -> int:
    """Return the stored form of MAJOR.MINOR.PATCH, which has 8 bits for each part."""
    parts = text.split(".")
    if len(parts) != 3 or not all(
        part.isascii() and part.isdigit() and int(part[:4]) < 256 for part in parts
    ):
        raise ValueError("expected three numbers from 0 to 255, such as 3.0.1")
    return int.from_bytes(bytes(map(int, parts)))


def format_firmware_version(value: int | None) -> str | None:
    return None if value is None else ".".join(map(str, value.to_bytes(3)))


_FirmwareVersion = Annotated[
    str, AfterValidator(lambda text: format_firmware_version(parse_firmware_version(text)))
]


class InventorySelection(RequestModel):
    """A filter selects no collar that has not reported its value."""

    firmware_version: _FirmwareVersion | None = Field(default=None, examples=["3.0.0"])
    max_battery_percent: int | None = Field(default=None, ge=0, le=100)
    protocol: int | None = Field(default=None, ge=1, le=3)
    needs_replacement: bool | None = Field(default=None, description="Whether it has a `replacement_reason`.")


class CollarEquipment(ResponseModel):
    protocol: Literal[1, 2, 3] | None = Field(default=None, description="Null until the collar is heard.")
    firmware_version: str | None = Field(default=None, description="Only protocol 3 reports it.")
    battery_percent: int | None = None
    last_contact_at: datetime | None = None
    replacement_reason: Literal["low_battery", "silent", "not_receiving", "implausible_position"] | None = (
        None
    )


class InventoryCollar(CollarEquipment):
    dev_eui: str
    animal_id: str | None
    herd_id: str
    ranch_id: str
    ranch_name: str


class ProtocolCount(ResponseModel):
    protocol: Literal[1, 2, 3] | None = Field(description="Null for the collars that have not been heard.")
    collar_count: int


class FirmwareCount(ResponseModel):
    firmware_version: str | None = Field(description="Null for the collars that have not reported it.")
    collar_count: int


class InventorySummary(ResponseModel):
    collar_count: int
    replacement_count: int = Field(description="The collars to replace soon.")
    protocols: list[ProtocolCount] = Field(description="The newest is first.")
    firmware_versions: list[FirmwareCount] = Field(description="The newest is first.")
