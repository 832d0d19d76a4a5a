"""Keeps a ranch from having two herds that people would take for one."""

from cuesta.domain.names import fold_name
from cuesta.domain.state import PlanState
from cuesta.storage.errors import ConflictError
from cuesta.storage.ranches.transactions import LockedRanch


async def check_new_herd_ids(ranch: LockedRanch, before: PlanState, after: PlanState) -> None:
    """Refuse a new id that differs from another herd's only in case, accents or white space."""
    new_ids = after.herds_by_id.keys() - before.herds_by_id.keys()
    if not new_ids:
        return
    removed_ids = before.herds_by_id.keys() - after.herds_by_id.keys()
    rows = await ranch.connection.fetch("SELECT herd_id FROM herds WHERE ranch_id = $1", ranch.ranch_id)
    ids_by_key = {fold_name(herd_id): herd_id for (herd_id,) in rows if herd_id not in removed_ids}
    for herd_id in sorted(new_ids):
        if (other_id := ids_by_key.setdefault(fold_name(herd_id), herd_id)) != herd_id:
            message = f"herd {other_id!r} already exists; {herd_id!r} differs only in case, accents or spaces"
            raise ConflictError(message, "herd_exists", herd_id=other_id)
