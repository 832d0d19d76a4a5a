"""Tells each reconciler of the escapes that other nodes have committed, so that it commits their returns."""

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.escapes.escapes import poll_escaped_collars

ESCAPE_POLL_INTERVAL_S = 1.0  # A collar's reports are at least 10 s apart.


async def poll_escapes(database: Database, ranches: Ranches, clock: Clock) -> None:
    reads = {
        ranch.ranch_id: (ranch.reconciler, clock.get_time(ranch.ranch_id))
        for ranch in ranches.list_all()
        if ranch.can_deliver
    }
    if not reads:
        return
    dev_euis = await poll_escaped_collars(database, list(reads))
    for ranch_id, (reconciler, read_at) in reads.items():
        reconciler.record_stored_escapes(dev_euis.get(ranch_id, []), read_at)
