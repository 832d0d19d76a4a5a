"""Records what collars acknowledge. A replayed or reordered acknowledgement never lowers a version."""

from collections import defaultdict
from collections.abc import Sequence
from functools import cache
from itertools import product

from msgspec import structs

from cuesta.domain.collar_keys import Keyring
from cuesta.domain.status import EARLY_ACTIVATION_S
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.records import ClaimResult, ReceiptClaim
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.operations.repairs import record_wrong_clocks
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.transactions import lock_ranch

_TRACKED_FENCE_COUNT = REFERENCE_CAPABILITIES.known_fence_count

_INSERT_RECEIPTS = f"""
    WITH claims AS (
        SELECT * FROM json_to_recordset($1) AS claims (
            dev_eui text, version integer, kind text, tag text, received_at float8, gateway_ids text[],
            has_handover boolean, previous_fingerprint bigint, fingerprint integer
        )
    ), inserted AS (
        INSERT INTO receipts (
            dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids, has_handover,
            previous_fingerprint
        )
        SELECT dev_eui, version, kind, ranch_id, decode(tag, 'base64'), received_at, gateway_ids,
            has_handover, previous_fingerprint
        FROM claims, LATERAL (SELECT ranch_id FROM find_assignment(dev_eui, claims.version)) AS assigned
        ORDER BY received_at
        ON CONFLICT DO NOTHING RETURNING *
    ), latest AS (
        SELECT dev_eui, max(i.received_at) AS received_at,
            array_agg(version) FILTER (WHERE i.ranch_id = c.ranch_id) AS versions,
            array_agg(fingerprint) FILTER (WHERE i.ranch_id = c.ranch_id) AS fingerprints,
            max(version) FILTER (WHERE kind = 'stored') AS stored,
            max(version) FILTER (WHERE kind = 'confirmed') AS confirmed,
            (array_agg(i.received_at ORDER BY version DESC) FILTER (WHERE kind = 'confirmed'))[1] AS latest_at
        FROM inserted i JOIN claims USING (dev_eui, version, kind) JOIN collars c USING (dev_eui)
        GROUP BY dev_eui
    )
    UPDATE collars c SET
        stored_version = greatest(stored_version, stored),
        confirmed_version = greatest(confirmed_version, confirmed),
        confirmed_at = CASE WHEN confirmed > confirmed_version THEN latest_at ELSE confirmed_at END,
        (held_versions, held_fingerprints) = (
            SELECT coalesce(array_agg(version), '{{}}'), coalesce(array_agg(key), '{{}}') FROM (
                SELECT max(version) AS version, coalesce(fingerprint, -version) AS key
                FROM unnest(versions || held_versions, fingerprints || held_fingerprints)
                    AS held (version, fingerprint)
                WHERE version IS NOT NULL GROUP BY key ORDER BY 1 DESC LIMIT {_TRACKED_FENCE_COUNT}
            ) AS library
        ),
        queued_at = CASE
            WHEN greatest(stored, confirmed) = desired_version OR queued_at IS NULL THEN NULL
            WHEN stored > 0
                AND (SELECT stored = ANY (h.versions) FROM cohorts h WHERE cohort_id = c.cohort_id)
                THEN NULL
            ELSE greatest(queued_at, received_at)
        END
    FROM latest WHERE c.dev_eui = latest.dev_eui
"""


class _ValidClaim(ReceiptClaim, frozen=True, kw_only=True):
    has_handover: bool
    # This is set if the tag covers only one fingerprint of the version's set of predecessors.
    previous_fingerprint: int | None
    fingerprint: int  # This is the fence's fingerprint, reduced to fit an SQL integer.


async def record_claims(
    database: Database, claims: Sequence[ReceiptClaim], fleet_key: bytes, lock_timeout_s: float | None = None
) -> list[ClaimResult]:
    """Verify the claims of any number of ranches, and store the valid ones in one transaction."""
    async with database.write(reuses_plans=True, lock_timeout_s=lock_timeout_s) as connection:
        results, valid, early_claims = await _verify_claims(connection, claims, fleet_key)
        ranches = [
            await lock_ranch(connection, ranch_id, max(claim.received_at for claim in ranch_claims))
            for ranch_id, ranch_claims in sorted(early_claims.items())
        ]
        await lock_collars(connection, [claim.dev_eui for claim in valid])
        await connection.execute(_INSERT_RECEIPTS, valid)
        for ranch in ranches:
            versions = {claim.dev_eui: claim.version - 1 for claim in early_claims[ranch.ranch_id]}
            await record_wrong_clocks(ranch, versions)
    return results


async def _verify_claims(
    connection: Connection, claims: Sequence[ReceiptClaim], fleet_key: bytes
) -> tuple[list[ClaimResult], list[_ValidClaim], dict[str, list[ReceiptClaim]]]:
    """Return the results, the valid claims and, by ranch id, those that confirm a move before its time."""
    rows = await connection.fetch(
        """
        SELECT dev_eui, a.version, a.ranch_id, key, confirmed_version,
            (SELECT plan_time FROM ranches WHERE ranch_id = a.ranch_id AND a.activate_at IS NOT NULL)
        FROM unnest($1::text[], $2::integer[]) AS claims (dev_eui, version)
        JOIN collars USING (dev_eui), find_assignment(dev_eui, claims.version) a
        """,
        [claim.dev_eui for claim in claims],
        [claim.version for claim in claims],
    )
    assigned = {(row["dev_eui"], row["version"]): row for row in rows}
    assignments = await fetch_assignments(connection, {(row["ranch_id"], row["version"]) for row in rows})
    list_forms = cache(lambda ranch_id, version: assignments[ranch_id, version].list_forms())
    valid = []
    early_claims = defaultdict(list)

    def verify_claim(claim: ReceiptClaim) -> ClaimResult:
        if (row := assigned.get((claim.dev_eui, claim.version))) is None:
            return ClaimResult.UNKNOWN_VERSION
        key = resolve_key(row["key"], fleet_key, claim.dev_eui)
        assignment = assignments[row["ranch_id"], claim.version]
        keys = Keyring(fleet_key).list_next_keys(claim.dev_eui, key) if claim.has_new_key else []
        for form, collar_key in product(list_forms(row["ranch_id"], claim.version), [key, *keys]):
            if verify_receipt_tag(claim.kind, collar_key, claim.dev_eui, form, claim.tag):
                break
        else:
            return ClaimResult.INVALID_TAG
        valid.append(
            _ValidClaim(
                **structs.asdict(claim),
                has_handover=bool(form.predecessors),
                previous_fingerprint=form.previous_fingerprint if assignment.predecessor_set else None,
                fingerprint=assignment.fence.fingerprint >> 1,
            )
        )
        is_new = claim.kind is ReceiptKind.CONFIRMED and claim.version > row["confirmed_version"]
        now = max(claim.received_at, row["plan_time"] or 0)
        if is_new and (assignment.activate_at or 0) > now + EARLY_ACTIVATION_S:
            early_claims[row["ranch_id"]].append(claim)
        return ClaimResult.RECORDED

    return [verify_claim(claim) for claim in claims], valid, early_claims
