"""Encodes a scrape between webhooks. In one step, it would block the event loop for tens of milliseconds."""

from dataclasses import dataclass

from prometheus_client import CollectorRegistry, Metric, generate_latest
from prometheus_client.registry import Collector

from cuesta.storage.connection.batches import iterate_with_pauses


@dataclass
class _FamilyCollector(Collector):
    family: Metric

    def collect(self) -> list[Metric]:
        return [self.family]


async def encode_metrics(registry: CollectorRegistry) -> bytes:
    """Return the text format. A collector may yield a large gauge family in several parts."""
    parts_by_name: dict[str, list[bytes]] = {}
    async for family in iterate_with_pauses(registry.collect()):
        help_line, type_line, samples = generate_latest(_FamilyCollector(family)).split(b"\n", 2)
        parts_by_name.setdefault(family.name, [b"%s\n%s\n" % (help_line, type_line)]).append(samples)
    return b"".join(part for parts in parts_by_name.values() for part in parts)
