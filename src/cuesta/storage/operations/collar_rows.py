"""Writes the rows of collars. Saving the plans then puts each active collar into its herd and cohort."""

from collections.abc import Mapping, Sequence
from operator import attrgetter

from asyncpg import Record
from msgspec import Struct

from cuesta.storage.connection.batches import BATCH_SIZE
from cuesta.storage.connection.database import Connection
from cuesta.storage.errors import ConflictError
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.ranches.transactions import LockedRanch


class Registration(Struct, frozen=True, gc=False):
    """A `key` or `animal_id` of None keeps a registered collar's value. An empty `animal_id` clears it."""

    dev_eui: str
    herd_id: str
    key: bytes | None = None
    animal_id: str | None = None


async def lock_collars(connection: Connection, dev_euis: Sequence[str]) -> None:
    """All transactions lock collars in this order, so they cannot deadlock."""
    # asyncpg takes over 1 ms to encode an array of 1,000 strings.
    await connection.execute(
        """
        SELECT FROM collars WHERE dev_eui = ANY (string_to_array($1, ','))
        ORDER BY dev_eui FOR NO KEY UPDATE
        """,
        ",".join(dev_euis),
    )


async def lock_rows(ranch: LockedRanch, dev_euis: Sequence[str]) -> dict[str, Record]:
    # The lookup is not batched: without statistics on a new ranch, each batch would scan all of its collars.
    rows = await ranch.connection.fetch(
        """
        SELECT dev_eui, herd_id, animal_key, animal_id, cohort_id, desired_version, replaced_by FROM collars
        WHERE ranch_id = $1 AND dev_eui = ANY (string_to_array($2, ',')) ORDER BY dev_eui FOR NO KEY UPDATE
        """,
        ranch.ranch_id,
        ",".join(dev_euis),
    )
    return {row["dev_eui"]: row for row in rows}


async def upsert_rows(
    ranch: LockedRanch, registrations: Sequence[Registration], animal_keys: Mapping[str, str]
) -> None:
    """A collar whose DevEUI is not in `animal_keys` is on a new animal."""
    ordered = sorted(registrations, key=attrgetter("dev_eui"))
    for start in range(0, len(ordered), BATCH_SIZE):
        batch = ordered[start : start + BATCH_SIZE]
        rows = await ranch.connection.fetch(
            """
            INSERT INTO collars AS c (
                ranch_id, registered_at, revision, dev_eui, herd_id, key, animal_id, animal_key
            )
            SELECT $1, $2, $3, dev_eui, herd_id, decode(key, 'base64'), nullif(animal_id, ''),
                coalesce($6::jsonb ->> dev_eui, gen_random_uuid()::text)
            FROM json_to_recordset($5) AS new (dev_eui text, herd_id text, key text, animal_id text)
            ON CONFLICT (dev_eui) DO UPDATE SET revision = $3, retired_at = NULL, replaced_by = NULL,
                stolen_at = NULL,
                key = coalesce(excluded.key, c.key), animal_key = excluded.animal_key,
                former_keys = CASE
                    WHEN excluded.key <> coalesce(c.key, '')
                        AND greatest(c.confirmed_version, c.stored_version) > 0
                    THEN c.former_keys || coalesce(c.key, '') ELSE c.former_keys
                END,
                animal_id = CASE WHEN c.dev_eui <> ALL ($4) THEN coalesce(excluded.animal_id, c.animal_id) END
            WHERE c.ranch_id = $1
            RETURNING dev_eui
            """,
            ranch.ranch_id,
            ranch.now,
            ranch.revision,
            [collar.dev_eui for collar in batch if collar.animal_id == ""],
            batch,
            {
                collar.dev_eui: animal_keys[collar.dev_eui]
                for collar in batch
                if collar.dev_eui in animal_keys
            },
        )
        if len(rows) < len(batch):
            dev_eui = min({collar.dev_eui for collar in batch} - {row["dev_eui"] for row in rows})
            departures = await ranch.connection.fetch(
                """SELECT dev_eui FROM departures d JOIN collars c USING (dev_eui)
                WHERE d.ranch_id = $1 AND c.ranch_id <> $1 AND dev_eui = ANY ($2)""",
                ranch.ranch_id,
                [collar.dev_eui for collar in ordered],
            )
            raise ConflictError(
                f"collar {dev_eui} belongs to another ranch; an administrator can transfer it",
                "other_ranch",
                dev_eui=dev_eui,
                transferred_dev_euis=[row["dev_eui"] for row in departures],
            )


async def retire_row(ranch: LockedRanch, dev_eui: str, replaced_by: str | None = None) -> None:
    await ranch.connection.execute(
        """
        UPDATE collars SET retired_at = $2, revision = $3, replaced_by = $4,
            cohort_id = NULL, queued_at = NULL
        WHERE dev_eui = $1 AND retired_at IS NULL
        """,
        dev_eui,
        ranch.plan_time,
        ranch.revision,
        replaced_by,
    )
    await update_periods(ranch, [dev_eui])
