"""People, their roles, devices and invitations, and the access log."""

from datetime import datetime
from typing import Annotated, Any, Literal, Self

from pydantic import AwareDatetime, Field, model_validator

from cuesta.schema.base import (
    REQUIRE_DATE_TIME_TEXT,
    REQUIRE_SUPPORTED_YEAR,
    Name,
    RequestModel,
    ResourceId,
    ResponseModel,
)
from cuesta.schema.warnings import AssessedResult

# Each role has the rights of the roles before it. A staff role includes the ranch role of the same index.
RanchRole = Literal["viewer", "farmer", "owner"]
StaffRole = Literal["observer", "operator", "manager"]
PersonRole = Literal[RanchRole, StaffRole]
Role = Literal[PersonRole, "administrator"]


class _AccessRequest(RequestModel):
    name: Name | None = Field(
        default=None, description="Of a new person. Recorded as the author of their edits."
    )
    device_name: Name | None = Field(default=None, description="Distinguishes the tokens of one person.")
    expires_at: Annotated[AwareDatetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR] | None = Field(
        default=None, description="A token also expires when the token that created it does."
    )
    person_id: ResourceId | None = Field(
        default=None,
        description="Instead of `name` and `role`, for a further device of a member. "
        "`expires_at` then defaults to the end of their access.",
    )

    @model_validator(mode="after")
    def _check_person(self) -> Self:
        if (self.name is None) == (self.person_id is None):
            raise ValueError("exactly one of name and person_id is required")
        if self.person_id and "role" in self.model_fields_set:
            raise ValueError("role cannot be set with person_id, because a device has its person's role")
        return self


class TokenRequest(_AccessRequest):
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
    person_id: str = Field(
        description="A new person's invitation takes the id of a signed-in person who accepts it."
    )
    name: str
    role: PersonRole
    device_name: str | None
    last_used_at: datetime | None = Field(description="Can lag by 5 minutes.")
    status: Literal["active", "invited", "signed_out", "expired", "revoked"] = Field(
        description="A `signed_out` token has no secret. It stands for a member without a device."
    )
    created_at: datetime
    created_by: str | None = Field(description="The id of the creating token; null for the administrator.")
    expires_at: datetime | None
    invitation_expires_at: datetime | None
    revoked_at: datetime | None
    revoked_elsewhere_at: datetime | None = Field(
        default=None, description="When this device was revoked in another ranch, so it may be lost."
    )


class CreatedToken(Token):
    token: str = Field(description="The secret. The server stores only its hash.")


class Invitation(Token):
    code: str = Field(description="A secret that works once. The link is `/console/#invitation=CODE`.")


class InvitedRole(ResponseModel):
    ranch_id: str | None = Field(description="Null for the cooperative's staff.")
    ranch_name: str | None
    role: PersonRole
    expires_at: datetime | None


class InvitationDetails(ResponseModel):
    """What accepting an invitation would give."""

    name: str
    roles: list[InvitedRole]
    current_name: str | None = Field(description="The person of a valid `Current-Token`.")
    is_same_person: bool = Field(description="Whether the invitation has that person's id.")


class AccessChange(AssessedResult):
    """What a revocation, a sign-out or a change of role ends."""

    ended_tokens: list[Token] = Field(default=[], description="As they were, in the caller's ranches.")


class Person(ResponseModel):
    id: str = Field(description="The same in each ranch that they have joined from a signed-in device.")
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
    status: Literal["active", "invited", "revoked"] = Field(
        description="In the ranches of `ranch_names`. A `revoked` device can still have others."
    )
    is_current: bool = Field(description="Whether it made this request.")
    created_at: datetime
    last_used_at: datetime | None
    ranch_names: list[str] = Field(description="Its ranches among the caller's.")
    revoked_elsewhere_at: datetime | None = Field(description="When it was revoked in another ranch.")


class AccessLogEntry(ResponseModel):
    id: str
    ranch_id: str | None = Field(description="Null for the cooperative's staff.")
    occurred_at: datetime
    author: str
    action: str
    subject: str = Field(description="A person's name, a DevEUI, or the id of a destination or of a ranch.")
    details: dict[str, Any]
