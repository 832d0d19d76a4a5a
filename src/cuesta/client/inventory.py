"""The firmware, protocol and battery of one ranch's collars, or of the whole fleet's."""

from collections.abc import AsyncIterator
from dataclasses import dataclass

from cuesta.client.resource import Resource
from cuesta.schema.base import MAX_PAGE_SIZE, Page
from cuesta.schema.inventory import InventoryCollar, InventorySelection, InventorySummary

_ALL_COLLARS = InventorySelection()


@dataclass(frozen=True, slots=True)
class InventoryClient:
    _root: Resource
    _collars: Resource

    async def get_summary(self) -> InventorySummary:
        return await (self._root / "inventory" / "summary").get(InventorySummary)

    def list_collars(self, selection: InventorySelection = _ALL_COLLARS) -> AsyncIterator[InventoryCollar]:
        return self._collars.iterate(Page[InventoryCollar], limit=MAX_PAGE_SIZE, **selection.model_dump())

    async def export_collars(self, selection: InventorySelection = _ALL_COLLARS) -> bytes:
        return await (self._root / "exports" / "inventory.csv").download(**selection.model_dump())
