"""Finds collars in all ranches."""

import re
from typing import Any

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.storage.connection.database import Database


async def search_collars(database: Database, text: str, limit: int) -> list[dict[str, Any]]:
    """Return the collars whose ear tag or DevEUI contains `text`. Whole ear tags come first, retired last.

    Case and white space are ignored, and so are the separators with which a label prints a DevEUI.
    """
    text = normalize_ear_tag(text)
    # The pattern has both cases, because the database's locale may fold only ASCII.
    pattern = r"\s*".join(f"(?:{re.escape(each)}|{re.escape(each.upper())})" for each in text)
    rows = await database.fetch(
        """
        SELECT dev_eui, animal_id, herd_id, ranch_id, name AS ranch_name, retired_at IS NOT NULL AS is_retired
        FROM collars JOIN ranches USING (ranch_id) WHERE animal_id ~ $1 OR strpos(dev_eui, $2) > 0
        ORDER BY animal_id ~ $3 IS NOT TRUE, is_retired, dev_eui LIMIT $4
        """,
        pattern,
        re.sub("[-:]", "", text).upper() or None,
        rf"^\s*{pattern}\s*$",
        limit,
    )
    return [dict(row) for row in rows]
