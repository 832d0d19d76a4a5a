"""Reads what edits assign. Edits never change, and each read of a herd needs those of its whole plan."""

from collections.abc import Collection, Iterable

from cachetools import FIFOCache

from cuesta.domain.holdings import is_handover_requested
from cuesta.risk.inputs import MoveContent
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.edit_records import Edit, decode_fence

_contents: FIFOCache[str, MoveContent] = FIFOCache(16_384)


async def fetch_contents(connection: Connection, edit_ids: Collection[str]) -> dict[str, MoveContent]:
    """An id without an edit, such as the empty one of a herd that never had a fence, gets no fence."""
    contents = {edit_id: _contents.get(edit_id) for edit_id in edit_ids}
    missing_ids = [edit_id for edit_id, content in contents.items() if content is None and edit_id]
    query = """
        SELECT edit_id, fence, handover, urgent, kind, paddock_name, paddock_id
        FROM edits WHERE edit_id = ANY ($1)
    """
    rows = await connection.fetch(query, missing_ids) if missing_ids else []
    for edit_id, fence, handover, urgent, kind, paddock_name, paddock_id in rows:
        content = MoveContent(
            decode_fence(fence), is_handover_requested(handover, urgent, kind), paddock_name, paddock_id
        )
        contents[edit_id] = _contents[edit_id] = content
    return {edit_id: content or MoveContent() for edit_id, content in contents.items()}


def cache_contents(edits: Iterable[Edit]) -> None:
    _contents.update((edit.edit_id, convert_edit(edit)) for edit in edits)


def convert_edit(edit: Edit) -> MoveContent:
    requests_handover = is_handover_requested(edit.handover, edit.urgent, edit.kind)
    return MoveContent(edit.fence, requests_handover, edit.paddock_name, edit.paddock_id)
