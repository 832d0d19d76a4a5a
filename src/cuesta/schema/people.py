"""Roles, tokens and invitations."""

from datetime import datetime
from typing import Annotated, Literal

from pydantic import AwareDatetime, Field

from cuesta.schema.base import (
    REQUIRE_DATE_TIME_TEXT,
    REQUIRE_SUPPORTED_YEAR,
    Name,
    RequestModel,
    ResponseModel,
)

RanchRole = Literal["viewer", "farmer", "owner"]
Role = Literal[RanchRole, "administrator"]  # Each has the rights of those before it.


class TokenRequest(RequestModel):
    name: Name = Field(description="Recorded as the author of every edit saved with the token.")
    role: RanchRole = "farmer"
    expires_at: Annotated[AwareDatetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR] | None = Field(
        default=None, description="A token also expires when the token that created it does."
    )


class Token(ResponseModel):
    id: str
    ranch_id: str
    name: str
    role: RanchRole
    status: Literal["active", "invited", "expired", "revoked"]
    created_at: datetime
    created_by: str | None = Field(description="The id of the creating token; null for the administrator.")
    expires_at: datetime | None
    invitation_expires_at: datetime | None
    revoked_at: datetime | None


class CreatedToken(Token):
    token: str = Field(description="The secret. The server stores only its hash.")


class Invitation(Token):
    code: str = Field(description="A secret that works once. The link is `/console/#invitation=CODE`.")


class Identity(ResponseModel):
    """The holder of a token."""

    name: str
    role: Role
    ranch_id: str | None = Field(description="Null for the administrator, who may access every ranch.")
    token_id: str | None
    expires_at: datetime | None
