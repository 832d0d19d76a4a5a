"""The API's operations on the people of one ranch, or on the cooperative's staff."""

from collections.abc import AsyncIterator

from cuesta.client.resource import Resource
from cuesta.client.transport import Request
from cuesta.schema.base import Page
from cuesta.schema.people import (
    AccessLogEntry,
    CreatedToken,
    Invitation,
    Person,
    RoleRequest,
    StaffRoleRequest,
    StaffTokenRequest,
    TokenRequest,
)


class PeopleClient:
    def __init__(self, root: Resource, access_log: Resource) -> None:
        self._root = root
        self._access_log = access_log

    def list_people(self) -> AsyncIterator[Person]:
        return (self._root / "people").iterate(Page[Person])

    async def create_token(self, request: TokenRequest | StaffTokenRequest) -> CreatedToken:
        return await (self._root / "tokens").write("POST", request, CreatedToken)

    async def create_invitation(self, request: TokenRequest | StaffTokenRequest) -> Invitation:
        return await (self._root / "invitations").write("POST", request, Invitation)

    async def set_role(self, person_id: str, request: RoleRequest | StaffRoleRequest) -> None:
        person = self._root / "people" / person_id
        await person.transport.send_request(
            Request("PATCH", person.path, {}, request.model_dump_json().encode())
        )

    async def remove_person(self, person_id: str) -> None:
        await (self._root / "people" / person_id).delete()

    async def revoke_token(self, token_id: str) -> None:
        await (self._root / "tokens" / token_id).delete()

    def list_access_log(self) -> AsyncIterator[AccessLogEntry]:
        """Iterate from the newest entry. The staff's log includes those of all ranches."""
        return self._access_log.iterate(Page[AccessLogEntry])
