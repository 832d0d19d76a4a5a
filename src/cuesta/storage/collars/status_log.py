"""Reads and prunes the two logs of changed collars (journal/pushed-views.md).

`contact_log` lists the routine contacts, with one row for each batch. Triggers write every other change to
`status_log`, so no writer has a duty or takes a lock. An entry has its transaction's id, and a reader takes
exactly the entries that its previous snapshot did not see, in whatever order they were committed.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec

from cuesta.protocol.records import Contact
from cuesta.storage.collars.change_feed import Snapshot
from cuesta.storage.connection.database import Connection, Database

RETENTION_S = 90.0  # An entry is kept for at least this long after its commit, which outlasts a failover.
# For a transaction that writes `contact_log` itself, and for a restore, which resets every view.
SUSPEND_STATUS_LOG = "SELECT set_config('cuesta.suspends_status_log', 'on', true)"

_IS_NEW = "(transaction_id >= $1 OR transaction_id = ANY ($2))"
_SELECT_ENTRIES = f"""
    SELECT ARRAY(
        SELECT (ranch_id, dev_eui) FROM status_log WHERE {_IS_NEW} AND ranch_id IN (SELECT unnest($3::text[]))
    ), ARRAY(SELECT dev_euis FROM contact_log WHERE {_IS_NEW})
"""
_IS_EXPIRED = "transaction_id < $1 AND (SELECT pg_try_advisory_xact_lock(hashtext('status log')))"
_DELETE_ENTRIES = f"""
    WITH batches AS (DELETE FROM contact_log WHERE {_IS_EXPIRED}) DELETE FROM status_log WHERE {_IS_EXPIRED}
"""

_decode_batch = msgspec.msgpack.Decoder(dict[str, str]).decode


class Entries(NamedTuple):
    statuses: list[tuple[str, str]]  # Each has a ranch id and a DevEUI.
    routine_contacts: list[tuple[str, list[str]]]  # Each has a ranch id and DevEUIs.


def encode_batch(contacts: Iterable[Contact]) -> bytes:
    """Return the value of `contact_log.dev_euis`. It may list contacts that are not written."""
    dev_euis = defaultdict(list)
    for contact in contacts:
        dev_euis[contact.ranch_id].append(contact.dev_eui)
    return msgspec.msgpack.encode(
        {ranch_id: ",".join(ranch_dev_euis) for ranch_id, ranch_dev_euis in dev_euis.items()}
    )


async def read_entries(
    connection: Connection, earlier: Snapshot | None, present: Snapshot, ranch_ids: Collection[str]
) -> Entries | None:
    """Return the entries of `ranch_ids` after `earlier`, or None after a restore or a possible pruning."""
    if earlier is None or earlier.counter_floor != present.counter_floor:
        return None
    if not 0 <= present.time - earlier.time < RETENTION_S:
        return None
    selected_ids = set(ranch_ids)
    [(statuses, batches)] = await connection.fetch(
        _SELECT_ENTRIES, earlier.next_id, earlier.running_ids, list(selected_ids)
    )
    routine_contacts = [
        (ranch_id, dev_euis.split(","))
        for batch in batches
        for ranch_id, dev_euis in _decode_batch(batch).items()
        if ranch_id in selected_ids
    ]
    return Entries(statuses, routine_contacts)


class StatusLogPruner:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._horizon = 0

    async def prune_status_log(self) -> None:
        """Delete the entries that were visible at the previous call. Wait `RETENTION_S` between calls."""
        async with self._database.write(is_poll=True) as connection:
            await connection.execute(_DELETE_ENTRIES, self._horizon)
            self._horizon = await connection.fetchval("SELECT pg_snapshot_xmin(pg_current_snapshot())")
