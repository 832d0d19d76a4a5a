"""The typed asyncio client.

::

    async with CuestaClient(["https://a.example", "https://b.example"], token) as client:
        ranch = client.select_ranch("la-loma")
        edit = await ranch.save_edit(EditRequest(herd_id="heifers", paddock_id="river"))
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import replace
from typing import Self

from cuesta.client.destinations import DestinationClient
from cuesta.client.inventory import InventoryClient
from cuesta.client.networks import NetworkClient
from cuesta.client.people import PeopleClient, change_access
from cuesta.client.ranch import POLL_INTERVAL_S, RanchClient
from cuesta.client.releases import ReleaseClient
from cuesta.client.resource import Resource
from cuesta.client.transport import Attempt, Request, RetryPolicy, Transport
from cuesta.schema.base import MAX_PAGE_SIZE, Page
from cuesta.schema.collars import GroupSigningKey
from cuesta.schema.cooperative import CollarMatches, CooperativeEvent, EventSelection
from cuesta.schema.dawn import Dawn
from cuesta.schema.forecasts import Forecast, ForecastRequest
from cuesta.schema.gateways import Gateway, GatewayLoad, GatewayRequest
from cuesta.schema.imports import CollarImportResult, CooperativeImportOptions
from cuesta.schema.people import AccessChange, CreatedToken, Device, Identity, Invitation, InvitationDetails
from cuesta.schema.proof import PublicKeys
from cuesta.schema.ranches import Node, Ranch


class CuestaClient:
    """A client of one deployment. ``on_attempt`` is called after every HTTP exchange, failed or not.

    ``authority`` is the PEM certificate of a private certificate authority to trust.
    """

    def __init__(
        self,
        base_urls: str | Sequence[str],
        token: str,
        *,
        retry: RetryPolicy | None = None,
        on_attempt: Callable[[Attempt], None] | None = None,
        authority: str | None = None,
    ) -> None:
        urls = [base_urls] if isinstance(base_urls, str) else base_urls
        self._transport = Transport(urls, token, retry or RetryPolicy(), on_attempt, authority)
        self._root = Resource(self._transport, "/v1")

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    @property
    def has_cancelled_write(self) -> bool:
        """Return whether a write was cancelled before its answer, so that it may have been saved."""
        return self._transport.has_cancelled_write

    async def send_request(self, request: Request) -> bytes:
        """Send any request, with this client's retries, and return the body of its response."""
        return await self._transport.send_request(request)

    def select_ranch(self, ranch_id: str) -> RanchClient:
        """Return the operations on one ranch. This sends no request."""
        return RanchClient(self._root / "ranches" / ranch_id)

    @property
    def staff(self) -> PeopleClient:
        return PeopleClient(self._root / "staff", self._root / "access-log")

    @property
    def networks(self) -> NetworkClient:
        return NetworkClient(self._root / "networks")

    @property
    def notifications(self) -> DestinationClient:
        """Return the operations on the destinations that receive the events of all ranches."""
        return DestinationClient(self._root / "destinations")

    @property
    def releases(self) -> ReleaseClient:
        return ReleaseClient(self._root)

    async def get_identity(self) -> Identity:
        return await (self._root / "identity").get(Identity)

    def list_own_devices(self, *, include_revoked: bool = False) -> AsyncIterator[Device]:
        return (self._root / "identity" / "devices").iterate(Page[Device], include_revoked=include_revoked)

    async def invite_own_device(self) -> Invitation:
        return await (self._root / "identity" / "invitations").write("POST", None, Invitation)

    async def revoke_own_device(self, device_id: str, *, dry_run: bool = False) -> AccessChange:
        return await change_access(self._root / "identity" / "devices" / device_id, "DELETE", dry_run=dry_run)

    async def sign_out(self, *, dry_run: bool = False) -> AccessChange:
        return await change_access(self._root / "identity" / "sign-out", "POST", dry_run=dry_run)

    async def get_invitation(self, current_token: str | None = None) -> InvitationDetails:
        """Describe the invitation whose code this client has as its token."""
        return await self._select_invitation(current_token).get(InvitationDetails)

    async def accept_invitation(
        self, device_name: str | None = None, current_token: str | None = None
    ) -> CreatedToken:
        """Exchange the invitation code, which this client has as its token, for a token.

        `current_token` states that the invitation is for its person. The new token takes over its ranches.
        """
        return await (self._select_invitation(current_token) / "accept").write(
            "POST",
            None,
            CreatedToken,
            device_name=device_name,
            confirm_same_person=bool(current_token) or None,
        )

    def _select_invitation(self, current_token: str | None) -> Resource:
        headers = {"Current-Token": current_token} if current_token else {}
        return replace(self._root / "invitation", headers=headers)

    async def get_public_key(self) -> str:
        """Return the key that verifies the deployment's new proofs, in hexadecimal."""
        return (await self.get_public_keys()).public_key

    async def get_public_keys(self) -> PublicKeys:
        return await (self._root / "proof-key").get(PublicKeys)

    async def get_group_signing_key(self) -> GroupSigningKey:
        return await (self._root / "group-signing-key").get(GroupSigningKey)

    async def rotate_group_signing_key(self) -> GroupSigningKey:
        return await (self._root / "group-signing-key" / "rotate").write("POST", None, GroupSigningKey)

    async def import_collars(self, content: bytes, **options: object) -> CollarImportResult:
        """Import a list for several ranches. ``options`` are the fields of CooperativeImportOptions."""
        query = CooperativeImportOptions.model_validate(options).model_dump(exclude_defaults=True)
        return await (self._root / "imports" / "collars").upload(content, CollarImportResult, **query)

    def list_ranches(self) -> AsyncIterator[Ranch]:
        return (self._root / "ranches").iterate(Page[Ranch])

    @property
    def inventory(self) -> InventoryClient:
        return InventoryClient(self._root, self._root / "collars")

    async def search_collars(self, text: str, limit: int | None = None) -> CollarMatches:
        """Find a part of an ear tag or a DevEUI in all ranches."""
        return await (self._root / "collars").get(CollarMatches, search=text, limit=limit)

    def list_events(
        self, selection: EventSelection | None = None, after: int = 0
    ) -> AsyncIterator[CooperativeEvent]:
        """Iterate over the events of all ranches. ``after`` is a ``stream_sequence``."""
        query = selection.model_dump(mode="json") if selection else {}
        return (self._root / "events").iterate(
            Page[CooperativeEvent], after=after, limit=MAX_PAGE_SIZE, **query
        )

    async def get_dawn(self) -> Dawn:
        return await (self._root / "dawn").get(Dawn)

    def list_gateways(self) -> AsyncIterator[GatewayLoad]:
        return (self._root / "gateways").iterate(Page[GatewayLoad])

    async def put_gateway(self, gateway_id: str, request: GatewayRequest) -> Gateway:
        return await (self._root / "gateways" / gateway_id).write("PUT", request, Gateway)

    async def start_forecast(self, request: ForecastRequest) -> Forecast:
        return await (self._root / "forecasts").write("POST", request, Forecast)

    async def get_forecast(self, forecast_id: str = "latest") -> Forecast:
        return await (self._root / "forecasts" / forecast_id).get(Forecast)

    async def wait_for_forecast(self, forecast_id: str) -> Forecast:
        while (forecast := await self.get_forecast(forecast_id)).status == "running":  # noqa: ASYNC110
            await asyncio.sleep(POLL_INTERVAL_S)
        return forecast

    def list_nodes(self) -> AsyncIterator[Node]:
        return (self._root / "nodes").iterate(Page[Node])
