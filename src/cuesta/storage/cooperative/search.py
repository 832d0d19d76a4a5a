"""Finds collars in all ranches, and the animals that no longer wear one."""

import re
from typing import Any

from cuesta.domain.ear_tags import SEPARATORS_PATTERN, remove_separators
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.transactions import RanchSnapshot

_NORMALIZED_EAR_TAG = r"lower(regexp_replace(animal_id, '\s', '', 'g'))"


# An entry is "deveui:eartag ", in the form of `build_ear_tag_key`.
_PART = "$2::text || build_ear_tag_key($1) || $3::text"
_SELECT_CANDIDATES = f"""
    SELECT upper(left(entry, 16))
    FROM name_blocks, unnest(string_to_array(rtrim(names), ' ')) AS entry
    WHERE strpos(names, {_PART}) > 0 AND strpos(entry || ' ', {_PART}) > 0 LIMIT $4
"""
_CANDIDATE_FACTOR = 8


async def find_candidates(connection: Connection, text: str, limit: int | None = None) -> list[str]:
    """Return the DevEUIs that contain `text`, or have had an ear tag that can. Some may not match."""
    return [row[0] for row in await connection.fetch(_SELECT_CANDIDATES, text, "", "", limit)]


async def search_collars(database: Database, text: str, limit: int) -> list[dict[str, Any]]:
    """Return the collars whose DevEUI, or present or former ear tag, contains `text`.

    Whole ear tags come first, and retired collars and former ear tags last. Case and separators are ignored.
    If far more than `limit` match, the others are chosen from the earliest registered ones.
    """
    candidate_limit = max(limit * _CANDIDATE_FACTOR, 1000)
    async with database.read() as connection:
        while True:
            candidates = await find_candidates(connection, text, candidate_limit)
            if len(candidates) < candidate_limit:
                return await _select_matches(connection, text, candidates, limit)
            whole = await connection.fetch(_SELECT_CANDIDATES, text, ":", " ", candidate_limit)
            matches = await _select_matches(
                connection, text, [*candidates, *(row[0] for row in whole)], limit
            )
            if len(matches) == limit:
                return matches
            candidate_limit *= _CANDIDATE_FACTOR


async def _select_matches(
    connection: Connection, text: str, dev_euis: list[str], limit: int
) -> list[dict[str, Any]]:
    pattern = build_ear_tag_pattern(text)
    rows = await connection.fetch(
        f"""
        WITH present AS (
            SELECT dev_eui, animal_id, herd_id, ranch_id, retired_at NOTNULL AS is_retired, false AS is_former
            FROM collars WHERE dev_eui = ANY ($5) AND (animal_id ~ $1 OR strpos(dev_eui, $2) > 0)
        ), former AS (
            SELECT DISTINCT ON (ranch_id, {_NORMALIZED_EAR_TAG})
                dev_eui, animal_id, herd_id, ranch_id, false, true
            FROM periods WHERE dev_eui = ANY ($5) AND ended_at < 'Infinity' AND animal_id ~ $1
                AND (ranch_id, {_NORMALIZED_EAR_TAG}) NOT IN (
                    SELECT ranch_id, {_NORMALIZED_EAR_TAG} FROM present WHERE animal_id NOTNULL
                )
            ORDER BY ranch_id, {_NORMALIZED_EAR_TAG}, ended_at DESC
        )
        SELECT matches.*, name AS ranch_name
        FROM (TABLE present UNION ALL TABLE former) AS matches JOIN ranches USING (ranch_id)
        ORDER BY animal_id ~ $3 IS NOT TRUE, is_retired OR is_former, dev_eui, animal_id LIMIT $4
        """,
        pattern,
        extract_dev_eui_part(text),
        f"^{SEPARATORS_PATTERN}{pattern}{SEPARATORS_PATTERN}$",
        limit,
        dev_euis,
    )
    return [dict(row) for row in rows]


async def search_former_animals(ranch: RanchSnapshot, text: str, limit: int) -> list[dict[str, Any]]:
    """Return the last period of each matching ear tag whose collar is retired or on another animal."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT animal_id, dev_eui, herd_id, ended_at FROM (
            SELECT DISTINCT ON (ear_tag) {_NORMALIZED_EAR_TAG} AS ear_tag, *
            FROM periods WHERE ranch_id = $1 AND animal_id NOTNULL AND ended_at < 'Infinity'
                AND (animal_id ~ $2 OR strpos(dev_eui, $3) > 0)
            ORDER BY ear_tag, ended_at DESC
        ) AS former
        WHERE NOT EXISTS (
            SELECT FROM periods WHERE ranch_id = $1 AND ended_at = 'Infinity'
                AND build_ear_tag_key(animal_id) = build_ear_tag_key(former.animal_id)
                AND {_NORMALIZED_EAR_TAG} = former.ear_tag
        )
        ORDER BY length(animal_id), animal_id LIMIT $4
        """,
        ranch.ranch_id,
        build_ear_tag_pattern(text),
        extract_dev_eui_part(text),
        limit,
    )
    return [dict(row) for row in rows]


def build_ear_tag_pattern(text: str) -> str:
    """Return the regular expression for ear tags that contain `text`, in any case and with any separators.

    It has both cases, because the database's locale may fold only ASCII.
    """
    characters = remove_separators(text)
    return SEPARATORS_PATTERN.join(
        f"(?:{re.escape(character)}|{re.escape(character.upper())})" for character in characters
    )


def extract_dev_eui_part(text: str) -> str | None:
    return re.sub(r"[-:\s]", "", text).upper() or None
