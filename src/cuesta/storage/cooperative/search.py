"""Finds collars in all ranches, and the animals that no longer wear one."""

import re
from typing import Any

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.transactions import RanchSnapshot

_NORMALIZED_EAR_TAG = r"lower(regexp_replace(animal_id, '\s', '', 'g'))"


async def search_collars(database: Database, text: str, limit: int) -> list[dict[str, Any]]:
    """Return the collars whose ear tag or DevEUI contains `text`. Whole ear tags come first, retired last.

    Case and white space are ignored, and so are the separators with which a label prints a DevEUI.
    """
    pattern = build_ear_tag_pattern(text)
    rows = await database.fetch(
        """
        SELECT dev_eui, animal_id, herd_id, ranch_id, name AS ranch_name, retired_at IS NOT NULL AS is_retired
        FROM collars JOIN ranches USING (ranch_id) WHERE animal_id ~ $1 OR strpos(dev_eui, $2) > 0
        ORDER BY animal_id ~ $3 IS NOT TRUE, is_retired, dev_eui LIMIT $4
        """,
        pattern,
        extract_dev_eui_part(text),
        rf"^\s*{pattern}\s*$",
        limit,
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
    """The pattern has both cases, because the database's locale may fold only ASCII."""
    return r"\s*".join(f"(?:{re.escape(each)}|{re.escape(each.upper())})" for each in normalize_ear_tag(text))


def extract_dev_eui_part(text: str) -> str | None:
    return re.sub(r"[-:\s]", "", text).upper() or None
