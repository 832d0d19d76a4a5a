"""The groups of a ranch's collars. A member index is durable before its collar learns it.

A restore retires every group, because indices and sender leases can have been given out since the backup.
"""

from collections.abc import Collection

from asyncpg import Record

from cuesta.protocol.group_records import GroupRecord, RanchGroups, Regrouping, SenderLease
from cuesta.protocol.v3.membership import Membership, decode_membership, encode_membership
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.transactions import write_ranch

IS_RETIRED = "(is_retired OR revision <= (SELECT counter_floor FROM installation))"


async def fetch_groups(connection: Connection, ranch_id: str, last_version: int) -> RanchGroups:
    rows = await connection.fetch(
        f"""
        SELECT membership, dev_euis, key_digests, queue_address, created_at, session_periods,
            {IS_RETIRED} AS is_retired
        FROM collar_groups WHERE ranch_id = $1 ORDER BY revision, address
        """,
        ranch_id,
    )
    return RanchGroups(tuple(map(_build_record, rows)), last_version)


async def save_regrouping(database: Database, ranch_id: str, regrouping: Regrouping, now: float) -> None:
    """Save nothing if another owner has changed the groups. The next load shows the result in either case."""
    async with write_ranch(database, ranch_id, now) as ranch:
        rows = await ranch.connection.fetch(
            f"""SELECT address, cardinality(dev_euis) FROM collar_groups
            WHERE ranch_id = $1 AND NOT {IS_RETIRED}""",
            ranch_id,
        )
        if {row[0]: row[1] for row in rows} != regrouping.expected_member_counts:
            return
        await ranch.connection.execute(
            "UPDATE collar_groups SET is_retired = true WHERE address = ANY ($1)",
            regrouping.retired_addresses,
        )
        await ranch.connection.executemany(
            "UPDATE collar_groups SET dev_euis = $2, key_digests = $3 WHERE address = $1",
            [
                (record.group.address, record.dev_euis, record.key_digests)
                for record in regrouping.extended_records
            ],
        )
        await ranch.connection.executemany(
            """
            INSERT INTO collar_groups (
                address, ranch_id, revision, membership, dev_euis, key_digests, queue_address, created_at
            )
            VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT DO NOTHING
            """,
            [
                (
                    record.group.address,
                    ranch_id,
                    ranch.revision,
                    encode_membership(Membership(record.group, 0)),
                    record.dev_euis,
                    record.key_digests,
                    record.queue_address,
                    record.created_at,
                )
                for record in regrouping.new_records
            ],
        )


async def lease_sender_indices(
    database: Database, addresses: Collection[int], starts_at: float, expires_at: float
) -> dict[int, SenderLease]:
    """Return a lease for each group in use that has a free sender index, by address.

    The leases of one index never overlap. Their times are those of windows, so no node's clock matters.
    """
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""
            WITH free AS (
                SELECT address, (
                    SELECT min(position) FROM unnest(lease_expiries) WITH ORDINALITY AS l (expiry, position)
                    WHERE expiry <= $2
                ) AS position
                FROM collar_groups WHERE address = ANY ($1) AND NOT {IS_RETIRED} ORDER BY address FOR UPDATE
            )
            UPDATE collar_groups g SET lease_expiries[position] = $3 FROM free
            WHERE g.address = free.address AND position IS NOT NULL RETURNING g.address, position - 1
            """,
            addresses,
            starts_at,
            expires_at,
        )
    return {address: SenderLease(sender_index, starts_at, expires_at) for address, sender_index in rows}


async def save_session_periods(database: Database, address: int, session_periods: frozenset[int]) -> None:
    async with database.write() as connection:
        await connection.execute(
            "UPDATE collar_groups SET session_periods = $2 WHERE address = $1", address, session_periods
        )


async def delete_retired_group(database: Database, address: int) -> None:
    """Call once the network server has deleted the group's sessions."""
    async with database.write() as connection:
        await connection.execute(f"DELETE FROM collar_groups WHERE address = $1 AND {IS_RETIRED}", address)


def _build_record(row: Record) -> GroupRecord:
    return GroupRecord(
        group=decode_membership(row["membership"]).group,
        dev_euis=tuple(row["dev_euis"]),
        key_digests=tuple(row["key_digests"]),
        queue_address=row["queue_address"],
        created_at=row["created_at"],
        session_periods=frozenset(row["session_periods"]),
        is_retired=row["is_retired"],
    )
