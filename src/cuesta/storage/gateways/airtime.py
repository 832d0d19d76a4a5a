"""Records the airtime that node processes spend, and grants their leases and their shares of the reserve."""

from collections import defaultdict
from collections.abc import Sequence
from uuid import UUID

from cuesta.domain.airtime import AirtimeGrant, AirtimeReport, ProcessAirtime, grant_lease
from cuesta.protocol.capabilities import MIN_DOWNLINK_BYTES, Capabilities
from cuesta.storage.connection.database import Database

_LOCK_CLASS = int.from_bytes(b"air")

_LOCK_GATEWAYS = f"""
    SELECT pg_advisory_xact_lock({_LOCK_CLASS}, key)
    FROM (SELECT DISTINCT hashtext(unnest($1::text[])) AS key ORDER BY 1) AS keys
"""
# A restore has lost the records of any lease that is older than this.
_SELECT_LOSS_AGE = (
    "SELECT coalesce(date_part('epoch', now() - airtime_lost_at), 'infinity') FROM installation"
)
_SELECT_OTHER_CHARGES = """
    WITH batch AS (
        SELECT * FROM unnest($1::text[], $2::int4[], $3::float8[]) AS batch (gateway_id, sub_band_hz, now)
    ), deleted AS (
        DELETE FROM airtime_charges c USING batch b
        WHERE (c.gateway_id, c.sub_band_hz) = (b.gateway_id, b.sub_band_hz) AND now >= ALL (expiry_times)
    )
    SELECT gateway_id, sub_band_hz, expiry_times, airtimes_s, assumed_expiry_times, assumed_airtimes_s
    FROM batch JOIN airtime_charges USING (gateway_id, sub_band_hz) WHERE process_id <> $4
"""
_REPLACE_CHARGES = """
    INSERT INTO airtime_charges VALUES ($1, $2, $3, $4, $5, $6, $7)
    ON CONFLICT (gateway_id, sub_band_hz, process_id) DO UPDATE SET
        expiry_times = excluded.expiry_times, airtimes_s = excluded.airtimes_s,
        assumed_expiry_times = excluded.assumed_expiry_times, assumed_airtimes_s = excluded.assumed_airtimes_s
"""
# A share is charged for this much longer than required, so that few renewals have to rewrite it.
_RESERVE_MARGIN_S = 300
_GRANT_SHARES = f"""
    WITH granted AS (
        SELECT scope, greatest(own.fraction, least($3, greatest(0, $4 - taken) / 2)) AS fraction,
            own.fraction AS stored_fraction, own.charged_until
        FROM ({{scopes}}) AS scopes (scope)
        LEFT JOIN airtime_reserves own ON process_id = $1 AND {{is_own}}, LATERAL (
            SELECT coalesce(sum(fraction), 0) AS taken FROM (
                SELECT max(fraction) AS fraction FROM airtime_reserves
                WHERE process_id <> $1 AND {{overlaps}} GROUP BY process_id
            ) AS shares
        ) AS others
    ), written AS (
        INSERT INTO airtime_reserves (process_id, gateway_id, fraction, charged_until)
        SELECT $1, scope, fraction, now() + make_interval(secs => $5::float8 + {_RESERVE_MARGIN_S})
        FROM granted
        WHERE fraction IS DISTINCT FROM stored_fraction OR charged_until < now() + make_interval(secs => $5)
        ON CONFLICT (gateway_id, process_id) DO UPDATE
        SET fraction = excluded.fraction, charged_until = excluded.charged_until
    )
    SELECT scope, fraction FROM granted
"""
_ALL_GATEWAYS = {
    "scopes": "SELECT NULL::text WHERE $2::text[] IS NULL",
    "is_own": "gateway_id IS NULL",
    "overlaps": "true",
}
_LINKED_GATEWAYS = {
    "scopes": "SELECT DISTINCT gateway_id FROM gateway_links WHERE ranch_id = ANY ($2)",
    "is_own": "gateway_id = scope",
    "overlaps": "(gateway_id = scope OR gateway_id IS NULL)",
}
# Each step finds the next value in the index.
_SELECT_CAPABILITIES = """
    WITH RECURSIVE found (value) AS (
        SELECT min(capabilities) FROM contacts
        UNION ALL
        SELECT (SELECT min(capabilities) FROM contacts WHERE capabilities > value) FROM found
        WHERE value NOTNULL
    )
    SELECT value FROM found WHERE value NOTNULL
"""

ReserveShares = dict[str | None, float]  # Fractions of the allowance, by gateway id. None is every gateway.


async def exchange_airtime(
    database: Database, process_id: UUID, reports: Sequence[AirtimeReport]
) -> list[AirtimeGrant]:
    """Replace the process's charges with those of `reports` and its new leases."""
    keys = [(report.gateway_id, report.sub_band_hz) for report in reports]
    gateway_ids, sub_bands_hz = zip(*keys, strict=True)
    others: defaultdict[tuple[str, int], list[ProcessAirtime]] = defaultdict(list)
    async with database.write(reuses_plans=True) as connection:
        await connection.execute(_LOCK_GATEWAYS, gateway_ids)
        for row in await connection.fetch(
            _SELECT_OTHER_CHARGES, gateway_ids, sub_bands_hz, [report.now for report in reports], process_id
        ):
            *charges, lease = zip(row["expiry_times"], row["airtimes_s"], strict=True)
            assumed = zip(row["assumed_expiry_times"] or (), row["assumed_airtimes_s"] or (), strict=True)
            others[row["gateway_id"], row["sub_band_hz"]].append(
                ProcessAirtime(charges, list(assumed), lease)
            )
        loss_age_s = await connection.fetchval(_SELECT_LOSS_AGE)
        grants, rows = [], []
        for key, report in zip(keys, reports, strict=True):
            grant, stored = grant_lease(report, others[key], loss_age_s)
            grants.append(grant)
            spent_columns = zip(*stored.charges, stored.lease, strict=True)
            assumed_columns = list(zip(*stored.assumed_charges, strict=True)) or [(), ()]
            rows.append((*key, process_id, *spent_columns, *assumed_columns))
        await connection.executemany(_REPLACE_CHARGES, rows)
    return grants


async def renew_reserve(
    database: Database,
    process_id: UUID,
    ranch_ids: Sequence[str] | None,
    max_fraction: float,
    total_fraction: float,
    charge_duration_s: float,
) -> ReserveShares:
    """Return the process's shares of the gateways of `ranch_ids`, or of all gateways if that is None.

    A share is at most half of what the other processes leave. Only a restore lowers it.
    """
    async with database.write() as connection:
        await connection.execute("SELECT pg_advisory_xact_lock($1)", _LOCK_CLASS)
        await connection.execute("DELETE FROM airtime_reserves WHERE charged_until < now()")
        if await connection.fetchval(_SELECT_LOSS_AGE) < charge_duration_s:
            return {}
        rows = await connection.fetch(
            _GRANT_SHARES.format(**_ALL_GATEWAYS if ranch_ids is None else _LINKED_GATEWAYS),
            process_id,
            ranch_ids,
            max_fraction,
            total_fraction,
            charge_duration_s,
        )
    return {row[0]: row[1] for row in rows}


async def fetch_max_downlink_bytes(database: Database) -> int:
    """Return the longest downlink that any collar has announced that it accepts."""
    rows = await database.fetch(_SELECT_CAPABILITIES)
    return max((Capabilities.from_int(row[0]).max_downlink_bytes for row in rows), default=MIN_DOWNLINK_BYTES)


async def release_reserve(database: Database, process_id: UUID) -> None:
    """Call only if the process has spent none of it in the last hour."""
    async with database.write() as connection:
        await connection.execute("DELETE FROM airtime_reserves WHERE process_id = $1", process_id)
