"""The API's operations on networks."""

from collections.abc import AsyncIterator

from cuesta.client.resource import Resource
from cuesta.schema.base import Page
from cuesta.schema.networks import Network, NetworkHealth, NetworkRequest, SavedNetwork


class NetworkClient:
    def __init__(self, root: Resource) -> None:
        self._root = root

    def list_networks(self) -> AsyncIterator[Network]:
        return self._root.iterate(Page[Network])

    async def get_network(self, network_id: str) -> Network:
        return await (self._root / network_id).get(Network)

    async def get_health(self, network_id: str) -> NetworkHealth:
        return await (self._root / network_id / "health").get(NetworkHealth)

    async def put_network(
        self, network_id: str, request: NetworkRequest, *, verify: bool = True
    ) -> SavedNetwork:
        return await (self._root / network_id).write("PUT", request, SavedNetwork, verify=verify)

    async def delete_network(self, network_id: str) -> None:
        await (self._root / network_id).delete()

    async def create_webhook_token(self, network_id: str) -> SavedNetwork:
        return await (self._root / network_id / "webhook-tokens").write("POST", None, SavedNetwork)

    async def revoke_previous_webhook_token(self, network_id: str) -> None:
        await (self._root / network_id / "webhook-tokens" / "previous").delete()
