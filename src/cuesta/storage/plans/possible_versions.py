"""Reads the versions that collars can hold or still activate, whether or not their plans have them."""

from collections import defaultdict
from collections.abc import Mapping
from functools import cache
from typing import NamedTuple

from cuesta.storage.connection.database import Connection

# This limits both the past versions and the future times of each cohort. A collar stores at most 31 moves.
_VERSION_LIMIT = 32

# A collar that has acknowledged a stored version stores nothing that had been withdrawn when that version was
# assigned, and nothing of a cohort that it had left. Until its receipt, it can have activated such a version,
# whose fence can still be open. A collar that has been silent for many moves enforces the last one that it
# stored. Collars with equal bounds share one lookup of their versions.
_SELECT_POSSIBLE_VERSIONS = f"""
    WITH ranges AS (
        SELECT cohort_id, greatest(first_version, since_version) AS first_version, last_version,
            stored_version, confirmed_version, is_foreign, array_agg(dev_eui) AS dev_euis, max((
                SELECT received_at FROM receipts r
                WHERE ($5 OR since_version < confirmed_version)
                    AND (r.dev_eui, version, kind) = (bounds.dev_eui, stored_version, 'stored')
            )) AS received_at
        FROM unnest($2::text[], $3::integer[]) AS bounds (dev_eui, since_version)
        CROSS JOIN LATERAL (
            SELECT confirmed_version, stored_version FROM collars WHERE dev_eui = bounds.dev_eui OFFSET 0
        ) AS c
        CROSS JOIN LATERAL (
            SELECT cohort_id, first_version, last_version, ranch_id <> $1 AS is_foreign FROM periods
            WHERE dev_eui = bounds.dev_eui AND last_version >= since_version OFFSET 0
        ) AS p WHERE $5 OR NOT is_foreign GROUP BY 1, 2, 3, 4, 5, 6
    )
    SELECT dev_euis, ARRAY(
        WITH possible AS NOT MATERIALIZED (
            SELECT version, coalesce(activate_at, 0) AS activate_at, edit_id,
                greatest(activate_at, assigned_at) AS starts_at
            FROM versions
            WHERE cohort_id = ranges.cohort_id AND version BETWEEN first_version AND last_version
                AND (version >= stored_version OR withdrawn_at > coalesce(stored_at, 0)
                    OR ($5 OR version < confirmed_version)
                        AND coalesce(activate_at, 0) <= greatest(stored_at, received_at))
        )
        (SELECT (version, 0::bigint, edit_id, is_foreign, starts_at) FROM possible
            WHERE activate_at <= plan_time ORDER BY version DESC LIMIT {_VERSION_LIMIT})
        UNION ALL
        SELECT (version, 0::bigint, edit_id, is_foreign, starts_at) FROM possible
        WHERE version = stored_version AND activate_at <= plan_time
        UNION ALL
        (SELECT (version, activate_at, edit_id, is_foreign, starts_at) FROM (
            SELECT *, dense_rank() OVER (ORDER BY activate_at) AS time_rank FROM possible
            WHERE activate_at > plan_time AND last_version >= stored_version
        ) AS future WHERE time_rank <= {_VERSION_LIMIT}
        ORDER BY activate_at, version LIMIT CASE WHEN NOT $5 THEN {_VERSION_LIMIT} END)
    ) FROM ranges LEFT JOIN LATERAL (
        SELECT assigned_at AS stored_at FROM find_assignment(dev_euis[1], stored_version)
    ) AS stored ON true,
    (SELECT greatest(plan_time, $4) AS plan_time FROM ranches WHERE ranch_id = $1) AS ranch
"""


class PossibleVersion(NamedTuple):
    version: int
    activate_at: int  # 0 unless the time is in the future.
    edit_id: str
    is_foreign: bool  # The version is one of a ranch from which the collar was transferred.
    starts_at: float  # The later of its activation time and its assignment.


async def fetch_possible_versions(
    connection: Connection,
    ranch_id: str,
    since_versions: Mapping[str, int],
    now: float = 0,
    *,
    is_exhaustive: bool = False,
) -> dict[str, frozenset[PossibleVersion]]:
    """Return the versions that each collar can hold or still activate, from its `since_versions` on.

    `is_exhaustive` adds the versions of former ranches, every reissue of each move that can be stored, and
    the withdrawn versions that a collar can have activated since its last confirmed one.
    """
    if not since_versions:
        return {}
    rows = await connection.fetch(
        _SELECT_POSSIBLE_VERSIONS,
        ranch_id,
        list(since_versions),
        list(since_versions.values()),
        now,
        is_exhaustive,
    )
    row_indexes: defaultdict[str, tuple[int, ...]] = defaultdict(tuple)
    for index, (dev_euis, _) in enumerate(rows):
        for dev_eui in dev_euis:
            row_indexes[dev_eui] += (index,)
    merge_rows = cache(
        lambda indexes: frozenset(
            PossibleVersion._make(fields) for index in indexes for fields in rows[index][1]
        )
    )
    return {dev_eui: merge_rows(indexes) for dev_eui, indexes in row_indexes.items()}
