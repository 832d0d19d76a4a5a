"""Herds."""

from pydantic import Field

from cuesta.schema.base import ResponseModel
from cuesta.schema.edits import Edit


class Herd(ResponseModel):
    id: str
    collar_count: int
    synced_count: int
    version: int = Field(description="Of the herd's latest edit, 0 for none: the next `expected_version`.")
    current_edit: Edit | None = Field(description="The edit whose fence the herd should enforce now.")
    scheduled_edits: list[Edit] = Field(description="Pending scheduled moves, in order of activation.")
