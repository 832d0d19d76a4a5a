"""The API's operations on the destinations of one ranch, or of the cooperative."""

from collections.abc import AsyncIterator

from cuesta.client.resource import Resource
from cuesta.schema.base import Page
from cuesta.schema.notifications import Destination, DestinationRequest, SavedDestination, Subscription


class DestinationClient:
    def __init__(self, root: Resource) -> None:
        self._root = root

    def list_destinations(self) -> AsyncIterator[Destination]:
        return self._root.iterate(Page[Destination])

    async def put_destination(self, destination_id: str, request: DestinationRequest) -> SavedDestination:
        return await (self._root / destination_id).write("PUT", request, SavedDestination)

    async def update_subscription(self, destination_id: str, request: Subscription) -> Destination:
        return await (self._root / destination_id).write("PATCH", request, Destination)

    async def request_test_message(self, destination_id: str) -> Destination:
        return await (self._root / destination_id / "test").write("POST", None, Destination)

    async def delete_destination(self, destination_id: str, *, confirm_discard: bool = False) -> None:
        await (self._root / destination_id).delete(confirm_discard=confirm_discard or None)
