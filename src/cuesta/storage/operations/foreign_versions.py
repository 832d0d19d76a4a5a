"""Continues a ranch's versions above those that its collars received from another database or a thief.

A collar ignores any version at or below its own. Its report of a foreign version cannot be verified, so it
counts only if the collar has no receipt here since the latest restore, or if a stolen group key can have
authorized the version. Some installation must also be able to have issued it.

A fence is reissued only if a farmer has chosen it since that restore, and if the collar keeps reporting the
version. The owner lists those collars as `overtaken_dev_euis` (journal/versions-after-restore.md).
"""

from collections.abc import Sequence
from dataclasses import replace

from cuesta.domain.schedules import MAX_VERSION_LEAD, invalidate_versions
from cuesta.protocol.capabilities import GROUPS_BIT
from cuesta.protocol.group_records import GROUP_VERSION_HEADROOM
from cuesta.protocol.records import ReceiptClaim
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.operations.saving import save_reissue
from cuesta.storage.plans.loading import load_collar_plans
from cuesta.storage.plans.versions import VERSION_CEILING, skip_versions
from cuesta.storage.ranches.transactions import write_ranch

_HAS_OWN_RECEIPT = "greatest(confirmed_version, stored_version) > (SELECT version_floor FROM installation)"
# This needs a collar `c` and its `refused_version`.
_MAY_BE_FOREIGN = f"""(
    NOT {_HAS_OWN_RECEIPT} OR refused_version > greatest(confirmed_version, stored_version) AND EXISTS (
        SELECT FROM contacts, ranches WHERE dev_eui = c.dev_eui AND ranches.ranch_id = c.ranch_id
            AND capabilities & {GROUPS_BIT} > 0 AND refused_version <= last_version + {GROUP_VERSION_HEADROOM}
    )
)"""

_LIST_OVERTAKEN_COLLARS = f"""
    SELECT c.ranch_id, c.dev_eui, version, version_floor
    FROM refused_receipts r, LATERAL (SELECT * FROM collars WHERE dev_eui = r.dev_eui OFFSET 0) c
    JOIN contacts USING (dev_eui)
    JOIN ranches USING (ranch_id) JOIN cohorts USING (cohort_id),
        least(greatest(reported_version, reported_stored_version, 0), refused_version) AS version,
        (SELECT version_floor, {VERSION_CEILING} AS version_ceiling FROM installation) AS bounds
    WHERE c.ranch_id = ANY ($1) AND {_MAY_BE_FOREIGN} AND version > version_floor
        AND version <= greatest(version_ceiling, version_floor + {MAX_VERSION_LEAD})
        AND CASE
            WHEN desired_version <= version_floor THEN version > last_version
            ELSE seen_at > received_at AND c.dev_eui = ANY ($2)
                AND version >= (SELECT min(own) FROM unnest(versions) AS own WHERE own > version_floor)
        END
"""


async def record_refused_receipts(
    database: Database, claims: Sequence[ReceiptClaim], lock_timeout_s: float | None = None
) -> None:
    """Keep track of the collars that have sent only refused receipts."""
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        await connection.execute(
            f"""
            INSERT INTO refused_receipts AS r SELECT DISTINCT ON (dev_eui) claims.*
            FROM unnest($1::text[], $2::integer[], $3::float8[]) AS claims (dev_eui, refused_version)
            JOIN collars c USING (dev_eui) WHERE {_MAY_BE_FOREIGN} ORDER BY 1, 2 DESC
            ON CONFLICT (dev_eui) DO UPDATE
            SET refused_version = excluded.refused_version, received_at = excluded.received_at
            WHERE excluded.refused_version > r.refused_version
            """,
            *zip(*((claim.dev_eui, claim.version, claim.received_at) for claim in claims), strict=True),
        )


async def list_overtaken_ranches(
    database: Database, ranch_ids: Sequence[str], overtaken_dev_euis: Sequence[str] = ()
) -> list[str]:
    """Select the ranches for which `skip_foreign_versions` has work, and forget collars with a receipt."""
    async with database.write(is_poll=True) as connection:
        rows = await connection.fetch(
            f"""
            WITH verified AS (
                DELETE FROM refused_receipts r WHERE (
                    SELECT ranch_id = ANY ($1) AND NOT {_MAY_BE_FOREIGN}
                    FROM collars c WHERE dev_eui = r.dev_eui
                )
            )
            SELECT DISTINCT ranch_id FROM ({_LIST_OVERTAKEN_COLLARS}) AS overtaken
            """,
            ranch_ids,
            overtaken_dev_euis,
        )
    return [row["ranch_id"] for row in rows]


async def skip_foreign_versions(
    database: Database, ranch_id: str, now: float, overtaken_dev_euis: Sequence[str] = ()
) -> None:
    async with write_ranch(database, ranch_id, now, BULK_TIMEOUT_S) as ranch:
        rows = await ranch.connection.fetch(_LIST_OVERTAKEN_COLLARS, [ranch_id], overtaken_dev_euis)
        if versions := {row["dev_eui"]: row["version"] for row in rows}:
            # Replacing a foreign stored move can need a free version.
            await skip_versions(ranch, max(versions.values()) + 1)
            floor = rows[0]["version_floor"]
            before = await load_collar_plans(ranch, list(versions))
            selected, cohorts = before.partition_cohorts(set(versions))
            cohorts += (
                replace(cohort, schedule=invalidate_versions(cohort.schedule, floor)) for cohort in selected
            )
            await save_reissue(ranch, before, replace(before, cohorts=cohorts))
            await ranch.connection.execute(
                """DELETE FROM refused_receipts r USING collars c
                WHERE r.dev_eui = ANY ($1) AND c.dev_eui = r.dev_eui AND desired_version > $2""",
                list(versions),
                floor,
            )
