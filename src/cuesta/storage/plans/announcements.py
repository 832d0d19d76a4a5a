"""Records of which unfenced animals each change has warned."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from cuesta.risk.warnings import UNFENCED_CODES, Finding
from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.write_batches import WriteBatch

_INSERT_ANNOUNCEMENTS = """
    inserted_announcements AS (
        INSERT INTO announced_risks SELECT $1, $2, move_keys, string_to_array(dev_euis, ',')
        FROM json_to_recordset($3) AS new (move_keys integer[], dev_euis text)
    )
"""

# The fences that the collar has confirmed since the warning `a`, before its reported version.
_CONFIRMED_FENCES = """
    FROM contacts c, find_receipts(a.dev_eui, 0, reported_version - 1) r,
        find_assignment(a.dev_eui, reported_version) AS active JOIN edits reported USING (edit_id),
        find_assignment(a.dev_eui, r.version) AS earlier JOIN edits confirmed USING (edit_id)
    WHERE c.dev_eui = a.dev_eui AND r.kind = 'confirmed'
        AND greatest(received_at, earlier.assigned_at) >= a.saved_at
"""

# A warning expires once the collar has confirmed the move's fence and then another one. An undo or the end of
# a pen can make the same move due again, but that is another walk. If the collar missed the move, it expires
# if the walk starts from a fence that was saved after the warning and has displaced the move.
_SELECT_ANNOUNCED_COLLARS = f"""
    WITH announced AS (
        SELECT dev_eui COLLATE "C", max(saved_at) AS saved_at
        FROM announced_risks a JOIN changes USING (change_id), unnest(dev_euis) AS dev_eui
        WHERE a.ranch_id = $1 AND $2 = ANY (move_keys) AND dev_eui IN (SELECT unnest($3::text[])) GROUP BY 1
    )
    SELECT dev_eui FROM announced a WHERE (
        SELECT min(r.version) FILTER (WHERE confirmed.fence = reported.fence)
            < max(r.version) FILTER (WHERE confirmed.fence <> reported.fence)
        {_CONFIRMED_FENCES}
    ) IS NOT TRUE AND (
        SELECT bool_and(
            confirmed.kind = 'fence' AND confirmed.saved_at > a.saved_at AND (
                reported.activate_at IS NULL OR reported.activate_at < confirmed.saved_at
                    OR reported.activate_at < active.activate_at
            ) IS TRUE
        )
        {_CONFIRMED_FENCES} AND confirmed.fence <> reported.fence
        GROUP BY confirmed.fence ORDER BY max(r.version) DESC LIMIT 1
    ) IS NOT TRUE
"""


def record_announcements(
    writes: WriteBatch, ranch_id: str, change_id: str, findings: Iterable[Finding]
) -> None:
    move_keys: defaultdict[frozenset[str], set[int]] = defaultdict(set)
    for each in findings:
        if each.risk.code in UNFENCED_CODES and each.move and each.dev_euis:
            move_keys[each.dev_euis].add(each.move.key)
    if move_keys:
        rows = [{"move_keys": keys, "dev_euis": ",".join(dev_euis)} for dev_euis, keys in move_keys.items()]
        writes.add(_INSERT_ANNOUNCEMENTS, change_id, ranch_id, rows)


async def list_announced_collars(
    connection: Connection, ranch_id: str, move_key: int, dev_euis: Collection[str]
) -> set[str]:
    """Return those of `dev_euis` for which a change warned that the move `move_key` leaves them unfenced."""
    rows = await connection.fetch(_SELECT_ANNOUNCED_COLLARS, ranch_id, move_key, dev_euis)
    return {row["dev_eui"] for row in rows}
