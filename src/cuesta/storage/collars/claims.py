"""Records what collars acknowledge. A replayed or reordered acknowledgement never lowers a version."""

from collections.abc import Sequence

from cuesta.protocol.collar import HELD_FENCE_COUNT
from cuesta.protocol.records import ClaimResult, ReceiptClaim, StorageLoss
from cuesta.protocol.tags import verify_receipt_tag
from cuesta.storage.collars.collar_states import resolve_key
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.edits.assignments import PlanWriter, fetch_assignments, lock_collars
from cuesta.storage.edits.plans import PlanChange, drop_expired_steps
from cuesta.storage.edits.versions import write_ranch

_INSERT_RECEIPTS = f"""
    WITH inserted AS (
        INSERT INTO receipts
        SELECT dev_eui, version, kind, ranch_id, decode(tag, 'base64'), received_at, gateway_ids
        FROM json_to_recordset($1) AS claims (
            dev_eui text, version integer, kind text, tag text, received_at float8, gateway_ids text[]
        ) JOIN assignments USING (dev_eui, version)
        ORDER BY received_at
        ON CONFLICT DO NOTHING RETURNING *
    ), latest AS (
        SELECT dev_eui, max(received_at) AS received_at,
            array_agg(version) FILTER (WHERE i.ranch_id = c.ranch_id) AS versions,
            max(version) FILTER (WHERE kind = 'stored') AS stored,
            max(version) FILTER (WHERE kind = 'confirmed') AS confirmed,
            (array_agg(received_at ORDER BY version DESC) FILTER (WHERE kind = 'confirmed'))[1] AS latest_at
        FROM inserted i JOIN collars c USING (dev_eui) GROUP BY dev_eui
    )
    UPDATE collars c SET
        stored_version = greatest(stored_version, stored),
        confirmed_version = greatest(confirmed_version, confirmed),
        confirmed_at = CASE WHEN confirmed > confirmed_version THEN latest_at ELSE confirmed_at END,
        held_versions = ARRAY(
            SELECT DISTINCT unnest(held_versions || versions) ORDER BY 1 DESC LIMIT {HELD_FENCE_COUNT}
        ),
        queued_at = CASE
            WHEN greatest(stored, confirmed) = desired_version OR queued_at IS NULL THEN NULL
            ELSE greatest(queued_at, received_at)
        END
    FROM latest WHERE c.dev_eui = latest.dev_eui
"""


async def record_claims(
    database: Database, claims: Sequence[ReceiptClaim], fleet_key: bytes
) -> list[ClaimResult]:
    """Verify the claims of any number of ranches, and store the valid ones in one transaction."""
    async with database.write() as connection:
        results = await _verify_claims(connection, claims, fleet_key)
        valid = [
            claim for claim, result in zip(claims, results, strict=True) if result is ClaimResult.RECORDED
        ]
        await connection.execute(
            "SELECT FROM collars WHERE dev_eui = ANY ($1) ORDER BY dev_eui FOR NO KEY UPDATE",
            [claim.dev_eui for claim in valid],
        )
        await connection.execute(_INSERT_RECEIPTS, valid)
    return results


async def _verify_claims(
    connection: Connection, claims: Sequence[ReceiptClaim], fleet_key: bytes
) -> list[ClaimResult]:
    rows = await connection.fetch(
        """
        SELECT dev_eui, version, a.ranch_id, key
        FROM unnest($1::text[], $2::integer[]) AS claims (dev_eui, version)
        JOIN assignments a USING (dev_eui, version) JOIN collars USING (dev_eui)
        """,
        [claim.dev_eui for claim in claims],
        [claim.version for claim in claims],
    )
    assigned = {(row["dev_eui"], row["version"]): row for row in rows}
    assignments = await fetch_assignments(connection, {(row["ranch_id"], row["version"]) for row in rows})

    def verify_claim(claim: ReceiptClaim) -> ClaimResult:
        if (row := assigned.get((claim.dev_eui, claim.version))) is None:
            return ClaimResult.UNKNOWN_VERSION
        key = resolve_key(row["key"], fleet_key, claim.dev_eui)
        assignment = assignments[row["ranch_id"], claim.version]
        is_valid = verify_receipt_tag(claim.kind, key, claim.dev_eui, assignment, claim.tag)
        return ClaimResult.RECORDED if is_valid else ClaimResult.INVALID_TAG

    return [verify_claim(claim) for claim in claims]


async def record_storage_loss(database: Database, ranch_id: str, loss: StorageLoss) -> None:
    """Flag a collar that has lost its fences, and reissue its plan unless all of it is still to be delivered.

    This is a compare-and-set: it acts once per confirmed version, on an uplink newer than that receipt.
    """
    async with write_ranch(database, ranch_id) as ranch:
        stored_version = await ranch.connection.fetchval(
            """
            UPDATE collars SET lost_version = $3, held_versions = '{}', revision = $5
            WHERE ranch_id = $1 AND dev_eui = $2 AND retired_at IS NULL AND confirmed_version = $3
                AND confirmed_at < $4 AND lost_version IS DISTINCT FROM $3
            RETURNING stored_version
            """,
            *(ranch_id, loss.dev_eui, loss.confirmed_version, loss.received_at, ranch.revision),
        )
        if stored_version is None:
            return
        [collar] = await lock_collars(ranch, dev_euis=[loss.dev_eui])
        plan = tuple(step for step in collar.plan if step.version >= collar.confirmed_version)
        plan = drop_expired_steps(plan, ranch.plan_time)
        if plan[0].version <= max(collar.confirmed_version, stored_version):
            change = PlanChange(reissued=plan)
            writer = await PlanWriter.create(ranch, [change])
            await writer.update_collars([([loss.dev_eui], change)], collar.edit_version)
