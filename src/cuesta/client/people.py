"""The API's operations on the people of one ranch, or on the cooperative's staff."""

from collections.abc import AsyncIterator

from cuesta.client.resource import Resource
from cuesta.client.transport import Request
from cuesta.schema.base import Page, RequestModel
from cuesta.schema.people import (
    AccessChange,
    AccessLogEntry,
    CreatedToken,
    Invitation,
    Person,
    RoleRequest,
    StaffRoleRequest,
    StaffTokenRequest,
    TokenRequest,
)


async def change_access(
    resource: Resource, method: str, body: RequestModel | None = None, **flags: bool
) -> AccessChange:
    """The result is empty, unless it is that of a dry run or has a danger."""
    query = {name: "true" for name, is_set in flags.items() if is_set}
    content = body.model_dump_json().encode() if body else None
    response = await resource.transport.send_request(Request(method, resource.path, query, content))
    return AccessChange.model_validate_json(response) if response else AccessChange()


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

    async def set_role(
        self, person_id: str, request: RoleRequest | StaffRoleRequest, *, dry_run: bool = False
    ) -> AccessChange:
        return await change_access(self._root / "people" / person_id, "PATCH", request, dry_run=dry_run)

    async def remove_person(
        self, person_id: str, *, dry_run: bool = False, all_ranches: bool = False
    ) -> AccessChange:
        person = self._root / "people" / person_id
        return await change_access(person, "DELETE", dry_run=dry_run, all_ranches=all_ranches)

    async def revoke_token(
        self, token_id: str, *, dry_run: bool = False, all_ranches: bool = False
    ) -> AccessChange:
        token = self._root / "tokens" / token_id
        return await change_access(token, "DELETE", dry_run=dry_run, all_ranches=all_ranches)

    def list_access_log(self) -> AsyncIterator[AccessLogEntry]:
        """Iterate from the newest entry. The staff's log includes those of all ranches."""
        return self._access_log.iterate(Page[AccessLogEntry])
