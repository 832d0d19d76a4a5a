"""Records what collars acknowledge. A replayed or reordered acknowledgement never lowers a version."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from hashlib import sha256
from itertools import starmap
from typing import NamedTuple

from msgspec import Struct, structs

from cuesta.domain.collar_keys import Keyring
from cuesta.domain.status import EARLY_ACTIVATION_S
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import ClaimResult, ReceiptClaim
from cuesta.protocol.tags import ReceiptKind, verify_receipt_tag
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.connection.primary import WRITE_WAL
from cuesta.storage.escapes.escapes import build_escape_filter, filter_escaped_collars
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.operations.repairs import record_wrong_clocks
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.transactions import lock_ranch

_TRACKED_FENCE_COUNT = REFERENCE_CAPABILITIES.known_fence_count

# A row that another transaction holds is skipped, so the statement never waits for a lock. So is one that has
# changed since the statement's snapshot, whose cohort that snapshot may not show.
# OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
_INSERT_RECEIPTS = f"""
    WITH accepted AS (
        SELECT claims.*, assigned.ranch_id, locked.ranch_id AS collar_ranch_id, packed_version
        FROM json_to_recordset($1) AS claims (
            index integer, dev_eui text, version integer, kind text, tag text, received_at float8,
            gateway_ids text[], has_handover boolean, previous_fingerprint bigint, fingerprint integer,
            owner_ranch_id text, owner_revision bigint, key_digest text, is_key_derived boolean
        ), LATERAL (SELECT xmin FROM collars WHERE dev_eui = claims.dev_eui OFFSET 0) AS seen, LATERAL (
            SELECT ranch_id, key, packed_version FROM collars
            WHERE dev_eui = claims.dev_eui AND xmin = seen.xmin FOR NO KEY UPDATE SKIP LOCKED
        ) AS locked, find_assignment(claims.dev_eui, claims.version) AS assigned
        WHERE owner_ranch_id IS NULL OR (
            owner_ranch_id = locked.ranch_id AND owner_ranch_id = assigned.ranch_id
            AND coalesce(sha256(key) = decode(key_digest, 'base64'), is_key_derived)
            AND owner_revision > (SELECT counter_floor FROM installation)
            AND owner_revision <= (SELECT revision FROM ranches WHERE ranch_id = owner_ranch_id)
        )
    ), inserted AS (
        INSERT INTO receipts (
            dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids, has_handover,
            previous_fingerprint
        )
        SELECT dev_eui, version, kind, ranch_id, decode(tag, 'base64'), received_at, gateway_ids,
            has_handover, previous_fingerprint
        FROM accepted a WHERE version > packed_version OR NOT EXISTS (
            SELECT FROM receipt_blocks WHERE dev_eui = a.dev_eui AND kind = a.kind
                AND a.version = ANY (versions) OFFSET 0
        ) ORDER BY received_at
        ON CONFLICT DO NOTHING RETURNING dev_eui, version, kind
    ), latest AS (
        SELECT dev_eui, max(received_at) AS received_at,
            array_agg(version) FILTER (WHERE ranch_id = collar_ranch_id) AS versions,
            array_agg(fingerprint) FILTER (WHERE ranch_id = collar_ranch_id) AS fingerprints,
            max(version) FILTER (WHERE kind = 'stored') AS stored,
            max(version) FILTER (WHERE kind = 'confirmed') AS confirmed,
            (array_agg(received_at ORDER BY version DESC) FILTER (WHERE kind = 'confirmed'))[1] AS latest_at
        FROM (
            -- IS TRUE makes this a hash lookup. The planner expects one row, and would compare all pairs.
            SELECT DISTINCT ON (dev_eui, version, kind) * FROM accepted
            WHERE ((dev_eui, version, kind) IN (TABLE inserted)) IS TRUE
            ORDER BY dev_eui, version, kind, received_at
        ) AS new GROUP BY dev_eui
    ), updated AS (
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
    )
    SELECT ARRAY(SELECT index FROM accepted), {build_escape_filter("$2")}, ({WRITE_WAL})
"""


class LoadedAssignment(NamedTuple):
    """What an owner knows of a claim's collar and version, from its load of `revision`."""

    ranch_id: str
    revision: int
    key: bytes
    assignment: Assignment


class _Receipt(Struct, frozen=True, gc=False, omit_defaults=True):
    index: int  # The position of the claim in its batch
    dev_eui: str
    kind: ReceiptKind
    version: int
    tag: bytes
    received_at: float
    gateway_ids: tuple[str, ...]
    has_handover: bool
    # Set if the tag covers only one fingerprint of the version's set of predecessors.
    previous_fingerprint: int | None
    fingerprint: int  # The fence's fingerprint, reduced to fit an SQL integer.
    # The database compares these with its own state, unless the tag was verified in the same transaction.
    owner_ranch_id: str | None = None
    owner_revision: int | None = None
    key_digest: bytes | None = None
    is_key_derived: bool = False


class LoadedClaimsResult(NamedTuple):
    recorded_indexes: set[int]
    escaped_dev_euis: set[str]


async def record_loaded_claims(
    database: Database,
    claims: Sequence[tuple[ReceiptClaim, LoadedAssignment]],
    fleet_key: bytes,
    possibly_escaped_dev_euis: Sequence[str] = (),
) -> LoadedClaimsResult:
    """Store, in one round trip, the claims that their loaded keys and assignments verify.

    The others, including all whose collar has had a change of key, a transfer or a restore since it was
    loaded, are left to `record_claims`. The same round trip does the work of `filter_escaped_collars`.
    """
    receipts = []
    for index, (claim, loaded) in enumerate(claims):
        if _is_early(claim, loaded.assignment, claim.received_at):
            continue
        if receipt := _verify_claim(index, claim, loaded.assignment, [loaded.key]):
            receipts.append(
                structs.replace(
                    receipt,
                    owner_ranch_id=loaded.ranch_id,
                    owner_revision=loaded.revision,
                    key_digest=sha256(loaded.key).digest(),
                    is_key_derived=loaded.key == resolve_key(None, fleet_key, claim.dev_eui),
                )
            )
    dev_euis = possibly_escaped_dev_euis
    if not receipts:
        return LoadedClaimsResult(
            set(), await filter_escaped_collars(database, dev_euis) if dev_euis else set()
        )
    [(indexes, escaped_dev_euis, _)] = await database.commit(_INSERT_RECEIPTS, receipts, dev_euis)
    return LoadedClaimsResult(set(indexes), set(escaped_dev_euis))


async def record_claims(
    database: Database, claims: Sequence[ReceiptClaim], fleet_key: bytes, lock_timeout_s: float | None = None
) -> list[ClaimResult]:
    """Verify the claims of any ranches against the database, and store the valid ones in one transaction."""
    async with database.write(reuses_plans=True, lock_timeout_s=lock_timeout_s) as connection:
        results, valid, early_claims = await _verify_claims(connection, claims, fleet_key)
        ranches = [
            await lock_ranch(connection, ranch_id, max(claim.received_at for claim in ranch_claims))
            for ranch_id, ranch_claims in sorted(early_claims.items())
        ]
        await lock_collars(connection, [receipt.dev_eui for receipt in valid])
        await connection.execute(_INSERT_RECEIPTS, valid, [])
        for ranch in ranches:
            versions = {claim.dev_eui: claim.version - 1 for claim in early_claims[ranch.ranch_id]}
            await record_wrong_clocks(ranch, versions)
    return results


async def _verify_claims(
    connection: Connection, claims: Sequence[ReceiptClaim], fleet_key: bytes
) -> tuple[list[ClaimResult], list[_Receipt], dict[str, list[ReceiptClaim]]]:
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
    valid = []
    early_claims = defaultdict(list)

    def classify_claim(index: int, claim: ReceiptClaim) -> ClaimResult:
        if (row := assigned.get((claim.dev_eui, claim.version))) is None:
            return ClaimResult.UNKNOWN_VERSION
        key = resolve_key(row["key"], fleet_key, claim.dev_eui)
        assignment = assignments[row["ranch_id"], claim.version]
        keys = Keyring(fleet_key).list_next_keys(claim.dev_eui, key) if claim.has_new_key else []
        if (receipt := _verify_claim(index, claim, assignment, [key, *keys])) is None:
            return ClaimResult.INVALID_TAG
        valid.append(receipt)
        now = max(claim.received_at, row["plan_time"] or 0)
        if claim.version > row["confirmed_version"] and _is_early(claim, assignment, now):
            early_claims[row["ranch_id"]].append(claim)
        return ClaimResult.RECORDED

    return list(starmap(classify_claim, enumerate(claims))), valid, early_claims


def _is_early(claim: ReceiptClaim, assignment: Assignment, now: float) -> bool:
    return claim.kind is ReceiptKind.CONFIRMED and (assignment.activate_at or 0) > now + EARLY_ACTIVATION_S


def _verify_claim(
    index: int, claim: ReceiptClaim, assignment: Assignment, keys: Sequence[bytes]
) -> _Receipt | None:
    for form in _iterate_forms(assignment):
        if any(verify_receipt_tag(claim.kind, key, claim.dev_eui, form, claim.tag) for key in keys):
            return _Receipt(
                index=index,
                dev_eui=claim.dev_eui,
                kind=claim.kind,
                version=claim.version,
                tag=claim.tag,
                received_at=claim.received_at,
                gateway_ids=claim.gateway_ids,
                has_handover=bool(form.predecessors),
                previous_fingerprint=form.previous_fingerprint if assignment.predecessor_set else None,
                fingerprint=assignment.fence.fingerprint >> 1,
            )
    return None


def _iterate_forms(assignment: Assignment) -> Iterator[Assignment]:
    """Most tags cover the first form, and building the others takes longer than verifying a tag."""
    yield assignment
    yield from assignment.list_forms()[1:]
