"""Keeps the networks of a replaced database, because their servers and collars are not restored with it."""

from cuesta.storage.connection.database import Connection


async def keep_replaced_networks(connection: Connection, networks: str, ranches: str) -> None:
    """Both arguments are the replaced rows as JSON. A network that was deleted loses its tokens."""
    await connection.execute(
        """WITH replaced AS (SELECT * FROM json_populate_recordset(NULL::networks, $1::text::json)),
        revoked AS (
            UPDATE networks SET token_digests = '{}'
            WHERE network_id NOT IN (SELECT network_id FROM replaced) AND EXISTS (SELECT FROM replaced)
        )
        INSERT INTO networks SELECT * FROM replaced ON CONFLICT (network_id) DO UPDATE
        SET settings = excluded.settings, secrets = excluded.secrets, token_digests = excluded.token_digests
        """,
        networks,
    )
    await connection.execute(
        """UPDATE ranches r
        SET network_id = replaced.network_id, previous_network_id = replaced.previous_network_id
        FROM json_to_recordset($1::text::json)
            AS replaced (ranch_id text, network_id text, previous_network_id text)
        WHERE r.ranch_id = replaced.ranch_id AND replaced.network_id IS NOT NULL""",
        ranches,
    )
