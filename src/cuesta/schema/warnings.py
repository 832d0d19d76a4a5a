"""Warnings: the risks that an operation brings, or that a herd has."""

from typing import Any, Literal, get_args

from pydantic import AwareDatetime, Field

from cuesta.schema.base import ResponseModel

Severity = Literal["danger", "caution", "note"]
SEVERITIES = get_args(Severity)  # The worst severity is first.


class MoveReference(ResponseModel):
    activate_at: AwareDatetime | None = Field(description="Null for the fence that is due.")
    paddock_name: str | None


class RiskWarning(ResponseModel):
    code: str
    severity: Severity = Field(
        default="caution", description="A person should confirm anything but a `note`."
    )
    message: str
    herd_id: str | None = None
    moves: list[MoveReference] = Field(default=[], description="The moves that the warning is about.")
    parameters: dict[str, Any] = Field(default={}, description="Values for a client's own text for `code`.")
    dev_euis: list[str] = Field(
        default=[], description="The collars that it is about. Empty for all that make those moves."
    )
    locations: list[tuple[float, float]] = Field(default=[], description="(longitude, latitude) to mark.")


class AssessedResult(ResponseModel):
    warnings: list[RiskWarning] = Field(default=[], description="The new risks, the worst first.")
