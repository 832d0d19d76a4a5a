"""Keeps a row for each mailbox, topic or phone number of a destination's URL.

Only a sending node parses URLs. Whatever sets a URL therefore adds a placeholder row, whose key is empty, and
the node that leases it replaces it by the URL's recipients. A recipient that the URL had before keeps its
cursor. A new one starts at the placeholder's, so a corrected address gets what the wrong one missed.
"""

from collections.abc import Mapping

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.notifications.outbox import JOIN_LAST_SEQUENCE, Lease


async def add_placeholders(
    connection: Connection, ranch_id: str | None = None, destination_id: str | None = None
) -> None:
    """Add the placeholder of one destination, or by default of all."""
    await connection.execute(
        f"""
        INSERT INTO recipients (ranch_id, destination_id, delivered_sequence, is_test_pending)
        SELECT ranch_id, destination_id, coalesce(min(delivered_sequence), min(last_sequence), 0),
            bool_or(is_test_pending) IS TRUE
        FROM destinations d LEFT JOIN recipients USING (ranch_id, destination_id) {JOIN_LAST_SEQUENCE}
        WHERE url IS NOT NULL AND ((ranch_id, destination_id) = ($1, $2) OR $1 IS NULL)
        GROUP BY ranch_id, destination_id
        ON CONFLICT (ranch_id, destination_id, recipient_key) DO UPDATE SET next_attempt_at = now()
        """,
        ranch_id,
        destination_id,
    )


async def delete_unused_recipients(connection: Connection) -> None:
    """Delete the recipients of removed destinations, which would keep events from being pruned."""
    await connection.execute(
        """DELETE FROM recipients WHERE (ranch_id, destination_id) IN (
            SELECT ranch_id, destination_id FROM destinations WHERE url IS NULL
        )"""
    )


async def replace_recipients(database: Database, lease: Lease, labels_by_key: Mapping[str, str]) -> None:
    """Give the destination of `lease` exactly these recipients, unless its URL has changed again."""
    async with database.write() as connection:
        query = "SELECT url FROM destinations WHERE ranch_id = $1 AND destination_id = $2 FOR NO KEY UPDATE"
        if await connection.fetchval(query, lease.ranch_id, lease.destination_id) != lease.url:
            return
        await connection.execute(
            """
            WITH replaced AS (
                DELETE FROM recipients
                WHERE ranch_id = $1 AND destination_id = $2 AND recipient_key <> ALL ($3) RETURNING *
            )
            INSERT INTO recipients (
                ranch_id, destination_id, recipient_key, label, delivered_sequence, is_test_pending,
                last_delivered_at
            )
            SELECT $1, $2, new.key, new.label, delivered_sequence, is_test_pending, last_delivered_at
            FROM unnest($3::text[], $4::text[]) AS new (key, label),
                (SELECT * FROM replaced ORDER BY recipient_key <> '', delivered_sequence LIMIT 1) AS origin
            ON CONFLICT (ranch_id, destination_id, recipient_key) DO UPDATE SET next_attempt_at = now()
            WHERE recipients.failure_count > 0
            """,
            lease.ranch_id,
            lease.destination_id,
            list(labels_by_key),
            list(labels_by_key.values()),
        )
