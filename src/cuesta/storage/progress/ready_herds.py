"""Detects the herds that have become ready.

A herd is read only once all of its collars have confirmed their due versions. If a report contradicts that,
or is missing after a restore, the herd remembers one such collar, and is read again when that has changed.
"""

from cuesta.storage.collars.collar_states import JOIN_CONTACTS, select_collars
from cuesta.storage.plans.edit_records import fetch_edits
from cuesta.storage.progress.herd_states import fetch_herds
from cuesta.storage.ranches.event_log import NewEvent
from cuesta.storage.ranches.transactions import RanchSnapshot

# `find_ready_herds` must read a row `h` of `herds` if both of these are true.
IS_CONFIRMED = """awaits_ready AND NOT EXISTS (
    SELECT FROM cohorts o WHERE (o.ranch_id, o.herd_key) = (h.ranch_id, h.herd_key) AND EXISTS (
        SELECT FROM collars WHERE (ranch_id, herd_id) = (h.ranch_id, h.herd_id)
            AND cohort_id = o.cohort_id AND confirmed_version <> o.versions[1] OFFSET 0
    ) OFFSET 0
)"""
HAS_AWAITED_CHANGE = f"""(
    SELECT h.awaited_state = concat_ws(' ', revision, confirmed_version, seen_at)
    FROM collars c {JOIN_CONTACTS} WHERE dev_eui = h.awaited_dev_eui
) IS NOT TRUE"""

# The ranch's lock protects the revision, but a receipt or a contact can be written after the collar was read.
_AWAIT_COLLAR = """
    UPDATE herds h SET awaited_dev_eui = $1, awaited_state = concat_ws(' ', revision, $2::integer, $3::float8)
    FROM collars c WHERE dev_eui = $1 AND (h.ranch_id, h.herd_id) = (c.ranch_id, c.herd_id)
"""


async def find_ready_herds(ranch: RanchSnapshot) -> list[NewEvent]:
    """Return an event for each herd that has become ready. Call this with the ranch's lock."""
    query = f"SELECT herd_id FROM herds h WHERE ranch_id = $1 AND {IS_CONFIRMED} AND {HAS_AWAITED_CHANGE}"
    if not (herd_ids := [herd_id for [herd_id] in await ranch.connection.fetch(query, ranch.ranch_id)]):
        return []
    statuses = await fetch_herds(ranch, herd_ids)
    settled_keys = []
    for status in statuses:
        if status.readiness in ("ready", "no_fence"):
            settled_keys.append(status.herd.key)
        else:
            await _await_collar(ranch, status.herd.herd_id)
    await ranch.connection.execute(
        "UPDATE herds SET awaits_ready = false, awaited_dev_eui = NULL WHERE herd_key = ANY ($1)",
        settled_keys,
    )
    herd_ids_by_edit = {
        status.due_move.edit_id: status.herd.herd_id for status in statuses if status.readiness == "ready"
    }
    return [
        NewEvent(ranch.ranch_id, "herd_ready", ranch.now, None, edit_id, details)
        for edit_id, edit in (await fetch_edits(ranch, list(herd_ids_by_edit))).items()
        for details in [{"herd_id": herd_ids_by_edit[edit_id], "paddock_name": edit.paddock_name}]
    ]


async def _await_collar(ranch: RanchSnapshot, herd_id: str) -> None:
    """Remember a collar of the herd that lacks its due fence."""
    collars = await select_collars(ranch, "herd_id = $3 AND retired_at IS NULL", herd_id)
    waiting = [collar for collar in collars if not collar.has_due_fence]
    if waiting:
        collar = max(waiting, key=lambda each: each.facts.is_unreachable)
        await ranch.connection.execute(
            _AWAIT_COLLAR, collar.dev_eui, collar.facts.confirmed_version, collar.seen_at
        )
