"""People, their roles, devices and invitations, and the access log."""

from datetime import datetime
from typing import Annotated, Any, Literal

from pydantic import AwareDatetime, Field

from cuesta.schema.base import (
    REQUIRE_DATE_TIME_TEXT,
    REQUIRE_SUPPORTED_YEAR,
    Name,
    RequestModel,
    ResponseModel,
)

# Each role has the rights of the roles before it. A staff role includes the ranch role of the same index.
RanchRole = Literal["viewer", "farmer", "owner"]
StaffRole = Literal["observer", "operator", "manager"]
PersonRole = Literal[RanchRole, StaffRole]
Role = Literal[PersonRole, "administrator"]


class _AccessRequest(RequestModel):
    name: Name = Field(description="Recorded as the author of every edit saved with the token.")
    device_name: Name | None = Field(default=None, description="Distinguishes the tokens of one person.")
    expires_at: Annotated[AwareDatetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR] | None = Field(
        default=None, description="A token also expires when the token that created it does."
    )


class TokenRequest(_AccessRequest):
    """If a person has access with this `name` and `role`, the token is a further device of theirs."""

    role: RanchRole = "farmer"


class StaffTokenRequest(_AccessRequest):
    role: StaffRole = "operator"


class RoleRequest(RequestModel):
    role: RanchRole


class StaffRoleRequest(RequestModel):
    role: StaffRole


class Token(ResponseModel):
    """The access of one device to one ranch."""

    id: str
    ranch_id: str | None = Field(description="Null for the cooperative's staff.")
    person_id: str
    name: str
    role: PersonRole
    device_name: str | None
    last_used_at: datetime | None = Field(description="Can lag by 5 minutes.")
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


class Person(ResponseModel):
    id: str
    name: str
    role: PersonRole
    devices: list[Token] = Field(description="Their active tokens and open invitations, oldest first.")


class Access(ResponseModel):
    """What a token may do in one ranch, or in the cooperative."""

    name: str
    role: Role
    ranch_id: str | None = Field(
        description="Null for the staff and the administrator, who have every ranch."
    )
    ranch_name: str | None
    person_id: str | None
    token_id: str | None
    expires_at: datetime | None


class Identity(Access):
    """The holder of a token. The other fields are those of their staff role, or else of their first ranch."""

    ranches: list[Access] = Field(description="The ranches that they belong to.")


class Device(ResponseModel):
    """One of the caller's own devices, or an open invitation for one."""

    id: str
    device_name: str | None
    status: Literal["active", "invited"]
    is_current: bool = Field(description="Whether it made this request.")
    created_at: datetime
    last_used_at: datetime | None


class AccessLogEntry(ResponseModel):
    id: str
    ranch_id: str | None = Field(description="Null for the cooperative's staff.")
    occurred_at: datetime
    author: str
    action: str
    subject: str = Field(description="A person's name, a DevEUI, or the id of a destination or of a ranch.")
    details: dict[str, Any]
