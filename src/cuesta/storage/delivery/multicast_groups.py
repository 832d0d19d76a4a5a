"""The groups of a ranch's collars. A group is durable before any collar learns its key.

A restore retires every group, because a member can have left the ranch since the backup.
"""

from asyncpg import Record

from cuesta.protocol.group import Membership, decode_parameters, encode_parameters
from cuesta.protocol.group_records import GroupRecord, RanchGroups, Regrouping
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.transactions import write_ranch

_IS_RETIRED = "(is_retired OR revision <= (SELECT counter_floor FROM installation))"


async def fetch_groups(connection: Connection, ranch_id: str, last_version: int) -> RanchGroups:
    rows = await connection.fetch(
        f"""
        SELECT parameters, key, dev_euis, member_key_digest, queue_address, created_at,
            {_IS_RETIRED} AS is_retired
        FROM collar_groups WHERE ranch_id = $1 ORDER BY revision, address
        """,
        ranch_id,
    )
    return RanchGroups(tuple(map(_build_record, rows)), last_version)


async def save_regrouping(database: Database, ranch_id: str, regrouping: Regrouping, now: float) -> None:
    """Save nothing if another owner has changed the groups. The next load shows the result in either case."""
    async with write_ranch(database, ranch_id, now) as ranch:
        rows = await ranch.connection.fetch(
            f"SELECT address FROM collar_groups WHERE ranch_id = $1 AND NOT {_IS_RETIRED}", ranch_id
        )
        if {row["address"] for row in rows} != regrouping.expected_addresses:
            return
        await ranch.connection.execute(
            "UPDATE collar_groups SET is_retired = true WHERE address = ANY ($1)",
            regrouping.retired_addresses,
        )
        await ranch.connection.executemany(
            """
            INSERT INTO collar_groups (
                address, ranch_id, revision, parameters, key,
                dev_euis, member_key_digest, queue_address, created_at
            )
            VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9) ON CONFLICT DO NOTHING
            """,
            [
                (
                    record.group.address,
                    ranch_id,
                    ranch.revision,
                    encode_parameters(Membership(record.group, 0)),
                    record.group.key,
                    record.dev_euis,
                    record.member_key_digest,
                    record.queue_address,
                    record.created_at,
                )
                for record in regrouping.new_records
            ],
        )


async def delete_retired_group(database: Database, address: int) -> None:
    """Call once the network server has deleted the group's session."""
    async with database.write() as connection:
        await connection.execute(f"DELETE FROM collar_groups WHERE address = $1 AND {_IS_RETIRED}", address)


def _build_record(row: Record) -> GroupRecord:
    return GroupRecord(
        group=decode_parameters(row["parameters"], row["key"]).group,
        dev_euis=tuple(row["dev_euis"]),
        member_key_digest=row["member_key_digest"],
        queue_address=row["queue_address"],
        created_at=row["created_at"],
        is_retired=row["is_retired"],
    )
