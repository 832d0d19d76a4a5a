"""The one statement with which a node learns, each second, of work that other processes have left for it.

Its cost depends on the new events and on the escapes in the ranches of that node.
"""

from collections.abc import Collection
from typing import NamedTuple

from cuesta.storage.connection.database import Database
from cuesta.storage.networks.records import SELECT_NETWORKS_REVISION
from cuesta.storage.notifications.outbox import HAS_WORK, IS_DUE, RECIPIENTS

# Ranch ids are joined with commas, because encoding an array takes ten times as long.
# OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
_SELECT_SIGNALS = f"""
    WITH held AS MATERIALIZED (SELECT unnest(string_to_array($1, ',')) COLLATE "C" AS ranch_id), recent AS (
        SELECT ranch_id, stream_sequence FROM events WHERE stream_sequence IS NULL
        UNION ALL SELECT ranch_id, stream_sequence FROM events WHERE stream_sequence > $3
    )
    SELECT
        ARRAY(
            SELECT (escape_ranch_id, array_agg(dev_eui)) FROM incidents
            WHERE ended_at = 'Infinity' AND kind = 'escaped' AND escape_ranch_id = ANY (ARRAY(TABLE held))
            GROUP BY escape_ranch_id
        ),
        ARRAY(
            SELECT (ranch_id, is_due) FROM (
                SELECT unnest(string_to_array($2, ',')) COLLATE "C" AS ranch_id
                UNION SELECT ranch_id FROM recent WHERE (ranch_id IN (TABLE held)) IS TRUE
            ) AS examined, LATERAL (
                SELECT bool_or({IS_DUE}) AS is_due FROM {RECIPIENTS}
                WHERE ranch_id = examined.ranch_id AND {HAS_WORK}
            ) AS outbox WHERE is_due IS NOT NULL
        ),
        (SELECT coalesce(max(stream_sequence), 0) FROM events),
        EXISTS (SELECT FROM recent WHERE stream_sequence IS NULL),
        EXISTS (
            SELECT FROM refused_receipts r
            WHERE ((SELECT ranch_id FROM collars WHERE dev_eui = r.dev_eui) IN (TABLE held)) IS TRUE
        ),
        ({SELECT_NETWORKS_REVISION}),
        EXISTS (SELECT FROM release_tasks WHERE is_pending)
"""


class Signals(NamedTuple):
    escaped_dev_euis: dict[str, list[str]]  # The escapes in progress, by ranch id
    # The ranches with a recipient that awaits a message, and whether one of those may be leased now
    outboxes: dict[str, bool]
    stream_cursor: int
    has_unnumbered_events: bool
    has_refused_receipts: bool
    networks_revision: int
    has_release_tasks: bool


async def poll_signals(
    database: Database,
    ranch_ids: Collection[str],
    outbox_ranch_ids: Collection[str] = (),
    stream_cursor: int | None = None,
) -> Signals:
    """`outboxes` covers `outbox_ranch_ids`, and those of `ranch_ids` with an event after `stream_cursor`."""
    [(escapes, outboxes, *values)] = await database.poll(
        _SELECT_SIGNALS, ",".join(ranch_ids), ",".join(outbox_ranch_ids), stream_cursor, reuses_plans=True
    )
    return Signals(dict(escapes), dict(outboxes), *values)
