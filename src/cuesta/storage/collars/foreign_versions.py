"""Continues a ranch's versions above those that its collars received from another database.

A collar ignores any version at or below its own. Its report of a foreign version cannot be verified, so it
counts only if the collar has no receipt here, and if some installation can have issued the version. A fence
is reissued only after a later uplink has repeated the report (journal/versions-after-restore.md).
"""

from collections.abc import Sequence
from dataclasses import replace

from cuesta.domain.schedules import VERSION_BURST, invalidate_versions
from cuesta.protocol.records import ReceiptClaim
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.plans.loading import load_collar_plans
from cuesta.storage.plans.saving import save_reissue
from cuesta.storage.plans.versions import VERSION_CEILING
from cuesta.storage.ranches.transactions import write_ranch

_LIST_OVERTAKEN_COLLARS = f"""
    SELECT c.ranch_id, c.dev_eui, version
    FROM refused_receipts r, LATERAL (SELECT * FROM collars WHERE dev_eui = r.dev_eui OFFSET 0) c
    JOIN contacts USING (dev_eui)
    JOIN ranches USING (ranch_id) JOIN cohorts USING (cohort_id),
        greatest(reported_version, reported_stored_version) AS version,
        (SELECT version_floor, {VERSION_CEILING} AS version_ceiling FROM installation) AS bounds
    WHERE c.ranch_id = ANY ($1) AND greatest(confirmed_version, stored_version) = 0
        AND version <= version_ceiling
        -- A version that a restore has lost is newer than the plan, so only a farmer may replace it.
        AND (version_floor = 0 OR version > version_floor + {VERSION_BURST})
        AND CASE
            WHEN desired_version = 0 THEN version > last_version
            ELSE version >= (array_remove(versions, 0))[1] AND seen_at > received_at
        END
"""


async def record_refused_receipts(database: Database, claims: Sequence[ReceiptClaim]) -> None:
    """Keep track of the collars that have sent only refused receipts."""
    async with database.write() as connection:
        await connection.execute(
            """
            INSERT INTO refused_receipts SELECT claims.*
            FROM unnest($1::text[], $2::float8[]) AS claims (dev_eui) JOIN collars USING (dev_eui)
            WHERE greatest(confirmed_version, stored_version) = 0 ORDER BY 1 ON CONFLICT DO NOTHING
            """,
            [claim.dev_eui for claim in claims],
            [claim.received_at for claim in claims],
        )


async def list_overtaken_ranches(database: Database, ranch_ids: Sequence[str]) -> list[str]:
    """Select the ranches for which `skip_foreign_versions` has work, and forget collars with a receipt."""
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""
            WITH verified AS (
                DELETE FROM refused_receipts r WHERE (
                    SELECT ranch_id = ANY ($1) AND greatest(confirmed_version, stored_version) > 0
                    FROM collars WHERE dev_eui = r.dev_eui
                )
            )
            SELECT DISTINCT ranch_id FROM ({_LIST_OVERTAKEN_COLLARS}) AS overtaken
            """,
            ranch_ids,
        )
    return [row["ranch_id"] for row in rows]


async def skip_foreign_versions(database: Database, ranch_id: str, now: float) -> None:
    async with write_ranch(database, ranch_id, now, BULK_TIMEOUT_S) as ranch:
        rows = await ranch.connection.fetch(_LIST_OVERTAKEN_COLLARS, [ranch_id])
        if versions := {row["dev_eui"]: row["version"] for row in rows}:
            await ranch.connection.execute(
                "UPDATE ranches SET last_version = greatest(last_version, $2) WHERE ranch_id = $1",
                *(ranch_id, max(versions.values())),
            )
            before = await load_collar_plans(ranch, list(versions))
            selected, cohorts = before.partition_cohorts(set(versions))
            cohorts += (replace(each, schedule=invalidate_versions(each.schedule)) for each in selected)
            await save_reissue(ranch, before, replace(before, cohorts=cohorts))
            await ranch.connection.execute(
                """DELETE FROM refused_receipts r USING collars c
                WHERE r.dev_eui = ANY ($1) AND c.dev_eui = r.dev_eui AND desired_version > 0""",
                list(versions),
            )
