"""Grants node processes their shares of the reserve, which they may spend without the database.

A share's *scope* is a gateway id, or None for all gateways. Grants for single gateways hold the lock of the
reserve in shared mode, so only those of the same gateway wait for each other. A grant for all gateways holds
it exclusively, and reads one row for each process (journal/airtime-reserve-at-scale.md).
"""

from collections import defaultdict
from collections.abc import Sequence
from uuid import UUID

from asyncpg import Record

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.gateways.airtime import SELECT_LOSS_AGE, lock_gateways

Scope = str | None

_LOCK_CLASS = int.from_bytes(b"res")
# A share is charged for this much longer than required, so that few renewals have to rewrite it.
_CHARGE_MARGIN_S = 300
_MAX_DELETED_COUNT = 5000

_COLUMNS = "gateway_id, process_id, fraction, date_part('epoch', charged_until - now())"
# Unlike one scan with OR, both of these use the index.
_SELECT_OVERLAPPING = f"""
    SELECT {_COLUMNS} FROM airtime_reserves WHERE gateway_id = ANY ($1)
    UNION ALL SELECT {_COLUMNS} FROM airtime_reserves WHERE gateway_id IS NULL
"""
# Each step finds the next process in the index.
_SELECT_LARGEST = f"""
    WITH RECURSIVE largest AS (
        (SELECT process_id, fraction FROM airtime_reserves ORDER BY 1 DESC, 2 DESC LIMIT 1)
        UNION ALL SELECT next.* FROM largest, LATERAL (
            SELECT process_id, fraction FROM airtime_reserves WHERE process_id < largest.process_id
            ORDER BY 1 DESC, 2 DESC LIMIT 1
        ) AS next
    )
    SELECT NULL, process_id, fraction, 0 FROM largest WHERE process_id <> $1
    UNION ALL SELECT {_COLUMNS} FROM airtime_reserves WHERE gateway_id IS NULL AND process_id = $1
"""
_WRITE_SHARES = f"""
    INSERT INTO airtime_reserves (process_id, gateway_id, fraction, charged_until)
    SELECT $1, scope, fraction, now() + make_interval(secs => $4::float8 + {_CHARGE_MARGIN_S})
    FROM unnest($2::text[], $3::float8[]) AS granted (scope, fraction)
    ON CONFLICT (gateway_id, process_id) DO UPDATE
    SET fraction = excluded.fraction, charged_until = excluded.charged_until
"""
_DELETE_EXPIRED = f"""
    DELETE FROM airtime_reserves WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM airtime_reserves WHERE charged_until < now()
        LIMIT {_MAX_DELETED_COUNT} FOR UPDATE SKIP LOCKED
    ))
"""


async def renew_shares(
    database: Database,
    process_id: UUID,
    scopes: Sequence[Scope],
    max_fraction: float,
    total_fraction: float,
    charge_duration_s: float,
) -> dict[Scope, float]:
    """Return the process's fraction of the allowance for each of `scopes`: some gateway ids, or only None.

    A share is at most half of what the other processes leave. Only a restore lowers it.
    """
    async with database.write(reuses_plans=True) as connection:
        rows = await _lock_shares(connection, process_id, scopes)
        if await connection.fetchval(SELECT_LOSS_AGE) < charge_duration_s:
            return dict.fromkeys(scopes, 0.0)
        own: dict[Scope, tuple[float, float]] = {}
        others: defaultdict[Scope, dict[UUID, float]] = defaultdict(dict)
        for scope, holder_id, fraction, remaining_s in rows:
            if holder_id == process_id:
                own[scope] = fraction, remaining_s
            else:
                others[scope][holder_id] = fraction
        granted, changed = {}, {}
        for scope in scopes:
            stored_fraction, remaining_s = own.get(scope, (0.0, 0.0))
            free_fraction = total_fraction - _sum_shares(others[scope], others[None])
            granted[scope] = max(stored_fraction, min(max_fraction, free_fraction / 2))
            if granted[scope] > stored_fraction or remaining_s < charge_duration_s:
                changed[scope] = granted[scope]
        if changed:
            await connection.execute(
                _WRITE_SHARES, process_id, list(changed), list(changed.values()), charge_duration_s
            )
    return granted


async def _lock_shares(connection: Connection, process_id: UUID, scopes: Sequence[Scope]) -> list[Record]:
    """Return the scope, process id, fraction and remaining seconds of the shares that overlap `scopes`."""
    if None in scopes:
        await connection.execute("SELECT pg_advisory_xact_lock($1)", _LOCK_CLASS)
        return await connection.fetch(_SELECT_LARGEST, process_id)
    await connection.execute("SELECT pg_advisory_xact_lock_shared($1)", _LOCK_CLASS)
    await lock_gateways(connection, _LOCK_CLASS, scopes)
    return await connection.fetch(_SELECT_OVERLAPPING, scopes)


def _sum_shares(of_gateway: dict[UUID, float], of_all: dict[UUID, float]) -> float:
    """A process that has both kinds of share spends only the larger one."""
    return sum(max(of_gateway.get(key, 0.0), of_all.get(key, 0.0)) for key in of_gateway | of_all)


async def list_linked_gateways(database: Database, ranch_ids: Sequence[str]) -> list[str]:
    query = "SELECT DISTINCT gateway_id FROM gateway_links WHERE ranch_id = ANY ($1)"
    return [row[0] for row in await database.poll(query, ranch_ids)]


async def delete_expired_shares(database: Database) -> None:
    """An expired share counts as taken until this deletes it. The statement waits for no lock."""
    await database.commit(_DELETE_EXPIRED, reuses_plans=False)


async def release_shares(database: Database, process_id: UUID) -> None:
    """Call only if the process has spent none of them in the last hour."""
    async with database.write() as connection:
        await connection.execute("DELETE FROM airtime_reserves WHERE process_id = $1", process_id)
