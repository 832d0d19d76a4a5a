"""The positions that have yet to be written to their ranches' tracks."""

from collections import defaultdict
from collections.abc import Iterator

from cuesta.storage.tracks.blocks import ENTRY_BYTES

MAX_BYTE_COUNT = 2**27  # In a database outage, this lasts 100,000 collars for over four hours.
_MAX_BATCH_BYTES = 20_000 * ENTRY_BYTES


class PositionBuffer:
    def __init__(self) -> None:
        self._entries: defaultdict[str, bytearray] = defaultdict(bytearray)  # The key is the ranch id.
        self._byte_count = 0

    def add_entries(self, ranch_id: str, entries: bytes) -> None:
        if entries and self._byte_count < MAX_BYTE_COUNT:
            self._entries[ranch_id] += entries
            self._byte_count += len(entries)

    def take_batches(self) -> Iterator[dict[str, bytes]]:
        """Remove and yield the entries by ranch id. Those that arrive meanwhile can remain."""
        batch: dict[str, bytes] = {}
        free_bytes = _MAX_BATCH_BYTES
        for ranch_id in list(self._entries):
            while entries := self._entries.get(ranch_id):
                batch[ranch_id] = taken = bytes(entries[:free_bytes])
                del entries[:free_bytes]
                if not entries:
                    del self._entries[ranch_id]
                self._byte_count -= len(taken)
                if not (free_bytes := free_bytes - len(taken)):
                    yield batch
                    batch, free_bytes = {}, _MAX_BATCH_BYTES
        if batch:
            yield batch
