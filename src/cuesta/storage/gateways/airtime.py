"""Records the airtime that node processes spend, and grants their leases."""

from collections import defaultdict
from collections.abc import Sequence
from uuid import UUID

from cuesta.domain.airtime import AirtimeGrant, AirtimeReport, ProcessAirtime, grant_lease
from cuesta.protocol.capabilities import MIN_DOWNLINK_BYTES, Capabilities
from cuesta.storage.connection.database import Connection, Database

_LOCK_CLASS = int.from_bytes(b"air")

_LOCK_GATEWAYS = """
    SELECT pg_advisory_xact_lock($1, key)
    FROM (SELECT DISTINCT hashtext(unnest($2::text[])) AS key ORDER BY 1) AS keys
"""
# A restore has lost the records of any lease that is older than this.
SELECT_LOSS_AGE = "SELECT coalesce(date_part('epoch', now() - airtime_lost_at), 'infinity') FROM installation"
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


async def lock_gateways(connection: Connection, lock_class: int, gateway_ids: Sequence[str | None]) -> None:
    await connection.execute(_LOCK_GATEWAYS, lock_class, gateway_ids)


async def exchange_airtime(
    database: Database, process_id: UUID, reports: Sequence[AirtimeReport]
) -> list[AirtimeGrant]:
    """Replace the process's charges with those of `reports` and its new leases."""
    keys = [(report.gateway_id, report.sub_band_hz) for report in reports]
    gateway_ids, sub_bands_hz = zip(*keys, strict=True)
    others: defaultdict[tuple[str, int], list[ProcessAirtime]] = defaultdict(list)
    async with database.write(reuses_plans=True) as connection:
        await lock_gateways(connection, _LOCK_CLASS, gateway_ids)
        for row in await connection.fetch(
            _SELECT_OTHER_CHARGES, gateway_ids, sub_bands_hz, [report.now for report in reports], process_id
        ):
            *charges, lease = zip(row["expiry_times"], row["airtimes_s"], strict=True)
            assumed = zip(row["assumed_expiry_times"] or (), row["assumed_airtimes_s"] or (), strict=True)
            others[row["gateway_id"], row["sub_band_hz"]].append(
                ProcessAirtime(charges, list(assumed), lease)
            )
        loss_age_s = await connection.fetchval(SELECT_LOSS_AGE)
        grants, rows = [], []
        for key, report in zip(keys, reports, strict=True):
            grant, stored = grant_lease(report, others[key], loss_age_s)
            grants.append(grant)
            spent_columns = zip(*stored.charges, stored.lease, strict=True)
            assumed_columns = list(zip(*stored.assumed_charges, strict=True)) or [(), ()]
            rows.append((*key, process_id, *spent_columns, *assumed_columns))
        await connection.executemany(_REPLACE_CHARGES, rows)
    return grants


async def fetch_max_downlink_bytes(database: Database) -> int:
    """Return the longest downlink that any collar has announced that it accepts."""
    rows = await database.fetch(_SELECT_CAPABILITIES)
    return max((Capabilities.from_int(row[0]).max_downlink_bytes for row in rows), default=MIN_DOWNLINK_BYTES)
