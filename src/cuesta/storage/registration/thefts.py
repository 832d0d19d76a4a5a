"""A stolen collar is a retired one that its ranch's owner still loads, so that its position is recorded."""

from cuesta.storage.collars.ear_tags import resolve_collar
from cuesta.storage.errors import ConflictError
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.registration.registration import retire_collar


async def record_theft(ranch: LockedRanch, submission: Submission, name: str) -> Outcome:
    """Retire the collar if it is active, and mark it as stolen. Registering it again ends both."""
    dev_eui = await resolve_collar(ranch, name, include_retired=True)
    outcome = await retire_collar(ranch, submission, dev_eui)
    query = "UPDATE collars SET stolen_at = $2, revision = $3 WHERE dev_eui = $1 AND stolen_at IS NULL"
    await ranch.connection.execute(query, dev_eui, ranch.plan_time, ranch.revision)
    return outcome


async def end_theft(ranch: LockedRanch, submission: Submission, name: str) -> Outcome:
    """Stop recording the collar's position. It stays retired."""
    dev_eui = await resolve_collar(ranch, name, include_retired=True)
    query = """
        UPDATE collars SET stolen_at = NULL, revision = $2
        WHERE dev_eui = $1 AND retired_at NOTNULL RETURNING true
    """
    if not await ranch.connection.fetchval(query, dev_eui, ranch.revision):
        raise ConflictError(f"collar {dev_eui} is in service, and is not marked as stolen", "not_stolen")
    return await retire_collar(ranch, submission, dev_eui)
