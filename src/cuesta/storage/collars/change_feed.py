"""Finds the collars whose status may have changed since an earlier read (journal/change-feed.md).

PostgreSQL stamps each row with the transaction that wrote it. A snapshot sees every transaction below its
horizon, so a row with a lower stamp is as that snapshot saw it. No writer has to maintain anything.
"""

from collections.abc import Collection
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from cuesta.domain.status import SILENCE_S
from cuesta.storage.collars.collar_states import Collar, select_collars
from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.transactions import RanchSnapshot

MAX_CURSOR_AGE_S = 3600  # By then nearly every collar has reported again.
_MAX_TRANSACTION_AGE = 2**30  # A row's stamp has 32 bits, and wraps around.

# The stamp of a row from before a wraparound can have a negative age.
_IS_NEW = "age({table}.xmin) BETWEEN 0 AND age({horizon}::text::xid8::xid)".format
_CHANGED_COLLARS = f"""
    dev_eui > $4 AND (
        {_IS_NEW(table="c", horizon="$3")} OR {_IS_NEW(table="contacts", horizon="$3")}
        OR coalesce(seen_at, registered_at) + {SILENCE_S} BETWEEN SYMMETRIC $6 AND $2
    ) ORDER BY dev_eui LIMIT $5
"""
_SELECT_DEPARTURES = """
    SELECT dev_eui FROM departures d WHERE ranch_id = $1 AND {}
        AND NOT EXISTS (SELECT FROM collars WHERE dev_eui = d.dev_eui AND ranch_id = $1)
""".format
_NEW_DEPARTURES = _SELECT_DEPARTURES(f"dev_eui > $2 AND {_IS_NEW(table='d', horizon='$3')}")
# The subquery is hashed. A reused plan would search an array linearly for each collar.
_REVISED_COLLARS = "(c.revision > $3 OR c.dev_eui IN (SELECT unnest($4::text[])))"


class Checkpoint(Struct, frozen=True, array_like=True):
    ranch_id: str
    counter_floor: int  # This value changes with each restore.
    horizon: Annotated[int, Meta(ge=0)]
    time: float


class Position(Struct, frozen=True, array_like=True):
    """A pass reads, page by page, what has changed after `since`: everything if that is None."""

    since: Checkpoint | None = None
    pass_start: Checkpoint | None = None  # None before the first page.
    after: Annotated[str, Meta(pattern=r"\A[0-9A-F]{0,16}\Z")] = ""


class Changes(NamedTuple):
    collars: list[Collar]
    removed_dev_euis: list[str]
    is_reset: bool
    position: Position


class Snapshot(NamedTuple):
    """Identifies the transactions that a read sees."""

    counter_floor: int
    time: float  # A time of the database's clock.
    horizon: int  # All transactions below this id are visible, and none from `next_id` on.
    next_id: int
    running_ids: tuple[int, ...]

    def build_checkpoint(self, ranch_id: str, now: float) -> Checkpoint:
        return Checkpoint(ranch_id, self.counter_floor, self.horizon, now)


async def fetch_snapshot(connection: Connection) -> Snapshot:
    query = "SELECT counter_floor, date_part('epoch', now()), pg_current_snapshot() FROM installation"
    [(counter_floor, time, transaction_ids)] = await connection.fetch(query)
    return Snapshot(counter_floor, time, *transaction_ids)


async def read_changes(ranch: RanchSnapshot, position: Position, limit: int) -> Changes:
    """Return the changes after `position`.

    A collar that changes during a pass is repeated by the next pass.
    """
    present = (await fetch_snapshot(ranch.connection)).build_checkpoint(ranch.ranch_id, ranch.now)
    is_reset = not _is_continuable(position.since or position.pass_start, present)
    if is_reset:
        position = Position()
    since = position.since
    after = position.after
    removed = []
    if since is None:
        condition = "dev_eui > $3 AND retired_at IS NULL ORDER BY dev_eui LIMIT $4"
        collars = await select_collars(ranch, condition, after, limit)
    else:
        collars = await select_collars(ranch, _CHANGED_COLLARS, str(since.horizon), after, limit, since.time)
        rows = await ranch.connection.fetch(_NEW_DEPARTURES, ranch.ranch_id, after, str(since.horizon))
        removed = [row["dev_eui"] for row in rows]
    start = position.pass_start or present
    position = Position(since, start, collars[-1].dev_eui) if len(collars) == limit else Position(start)
    return _build_changes(collars, removed, is_reset, position)


async def read_revised_collars(ranch: RanchSnapshot, revision: int, dev_euis: Collection[str]) -> Changes:
    """Return what operations have changed after the ranch's `revision`, and the collars of `dev_euis`.

    This reads no other collar's contact, so the result has no checkpoint.
    """
    collars = await select_collars(ranch, _REVISED_COLLARS, revision, list(dev_euis))
    rows = await ranch.connection.fetch(_SELECT_DEPARTURES("revision > $2"), ranch.ranch_id, revision)
    return _build_changes(collars, [row["dev_eui"] for row in rows], False, Position())


def _build_changes(collars: list[Collar], departed: list[str], is_reset: bool, position: Position) -> Changes:
    return Changes(
        [collar for collar in collars if collar.retired_at is None],
        departed + [collar.dev_eui for collar in collars if collar.retired_at is not None],
        is_reset,
        position,
    )


def _is_continuable(earlier: Checkpoint | None, present: Checkpoint) -> bool:
    return (
        earlier is not None
        and (earlier.ranch_id, earlier.counter_floor) == (present.ranch_id, present.counter_floor)
        and 0 <= present.horizon - earlier.horizon < _MAX_TRANSACTION_AGE
        and abs(present.time - earlier.time) < MAX_CURSOR_AGE_S
    )
