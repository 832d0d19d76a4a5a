"""Records when a collar changes its ranch, animal, herd or cohort."""

from collections.abc import Collection

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.storage.contacts.contacts import forget_animals, record_refitting
from cuesta.storage.escapes.wearers import IS_REUSE, MAY_BE_CORRECTION
from cuesta.storage.ranches.transactions import LockedRanch

_HAS_SAME_ANIMAL = (
    "((c.animal_key, c.animal_id) IS NOT DISTINCT FROM (periods.animal_key, periods.animal_id))"
)
# OFFSET 0 keeps each lookup an index scan: the statistics know nothing of a ranch that is being imported.
_END_PERIODS = f"""
    UPDATE periods SET ended_at = $3, last_version = (SELECT last_version FROM ranches WHERE ranch_id = $1),
        end_reason = (
            SELECT CASE
                WHEN c.ranch_id <> $1 THEN 'transferred'
                WHEN replaced_by IS NOT NULL THEN 'replaced'
                WHEN retired_at IS NOT NULL THEN 'retired'
                WHEN NOT {_HAS_SAME_ANIMAL} THEN 'retagged'
                WHEN (SELECT herd_key FROM cohorts WHERE cohort_id = c.cohort_id) <> periods.herd_key
                    THEN 'regrouped'
                WHEN c.herd_id <> periods.herd_id THEN 'renamed'
            END FROM collars c WHERE c.dev_eui = periods.dev_eui
        )
    WHERE dev_eui = ANY (string_to_array($2, ',')) AND ended_at = 'Infinity' AND NOT EXISTS (
        SELECT FROM collars c WHERE c.dev_eui = periods.dev_eui AND c.cohort_id = periods.cohort_id
            AND c.herd_id = periods.herd_id AND {_HAS_SAME_ANIMAL} OFFSET 0
    )
"""

_START_PERIODS = f"""
    INSERT INTO periods AS p (
        dev_eui, index, ranch_id, animal_key, animal_id, herd_key, herd_id, cohort_id, first_version,
        started_at
    )
    SELECT dev_eui, coalesce(latest.index, 0) + 1, $1, animal_key, animal_id, herd_key, herd_id, cohort_id,
        first_version, $3
    FROM collars c
    CROSS JOIN LATERAL (
        SELECT herd_key, versions[1] AS first_version FROM cohorts WHERE cohort_id = c.cohort_id OFFSET 0
    ) AS cohort
    LEFT JOIN LATERAL (
        SELECT index, ended_at FROM periods WHERE dev_eui = c.dev_eui ORDER BY index DESC LIMIT 1
    ) AS latest ON true
    WHERE dev_eui = ANY (string_to_array($2, ',')) AND latest.ended_at IS DISTINCT FROM 'Infinity'
    ORDER BY cohort_id, dev_eui  -- Finishes the lookups before the table grows.
    RETURNING dev_eui, CASE WHEN index > 1
        THEN (SELECT {IS_REUSE} FROM periods former WHERE dev_eui = p.dev_eui AND index = p.index - 1)
        -- A node can write a contact after a restore has lost the collar's earlier registration.
        ELSE EXISTS (SELECT FROM contacts WHERE dev_eui = p.dev_eui OFFSET 0)
    END AS is_reused
"""

_KEEP_ESCAPES = f"""
    UPDATE incidents i SET is_uncertain = true, escape = jsonb_set(escape::jsonb, '{{is_uncertain}}', 'true')
    FROM periods p JOIN periods former ON (former.dev_eui, former.index) = (p.dev_eui, p.index - 1)
    WHERE i.dev_eui = ANY ($1) AND i.ended_at = 'Infinity' AND kind = 'escaped'
        AND p.dev_eui = i.dev_eui AND p.ended_at = 'Infinity' AND {MAY_BE_CORRECTION}
    RETURNING i.dev_eui
"""


async def update_periods(ranch: LockedRanch, dev_euis: Collection[str]) -> None:
    """Make the periods of `dev_euis` agree with their rows. Call this before raising the version counter."""
    if not dev_euis:
        return
    dev_eui_list = ",".join(dev_euis)  # asyncpg encodes an array ten times as slowly.
    await _copy_respelled_ear_tags(ranch, dev_eui_list)
    await ranch.connection.execute(_END_PERIODS, ranch.ranch_id, dev_eui_list, ranch.plan_time)
    rows = await ranch.connection.fetch(_START_PERIODS, ranch.ranch_id, dev_eui_list, ranch.plan_time)
    if reused_dev_euis := [row["dev_eui"] for row in rows if row["is_reused"]]:
        await record_refitting(ranch.connection, reused_dev_euis, ranch.plan_time)
        escaped_dev_euis = {row[0] for row in await ranch.connection.fetch(_KEEP_ESCAPES, reused_dev_euis)}
        await forget_animals(ranch.connection, set(reused_dev_euis) - escaped_dev_euis, ranch.plan_time)


async def _copy_respelled_ear_tags(ranch: LockedRanch, dev_eui_list: str) -> None:
    """Another spelling of an ear tag names the same animal, so its period continues."""
    rows = await ranch.connection.fetch(
        """
        SELECT dev_eui, index, c.animal_id, p.animal_id FROM collars c, LATERAL (
            SELECT index, animal_id FROM periods WHERE dev_eui = c.dev_eui AND ended_at = 'Infinity' OFFSET 0
        ) AS p WHERE dev_eui = ANY (string_to_array($1, ',')) AND c.animal_id <> p.animal_id
        """,
        dev_eui_list,
    )
    if respelled := [row[:3] for row in rows if normalize_ear_tag(row[2]) == normalize_ear_tag(row[3])]:
        query = "UPDATE periods SET animal_id = $3 WHERE dev_eui = $1 AND index = $2"
        await ranch.connection.executemany(query, respelled)
