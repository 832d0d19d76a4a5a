"""Counts what is wrong on a ranch, for the metrics, and announces the moves that will be overdue."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from cuesta.domain.status import AnimalFacts, AnimalState, get_animal_state
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import IS_FENCE_DUE, IS_UNENFORCED, JOIN_CONTACTS
from cuesta.storage.collars.selections import (
    SELECTED_RANCHES,
    Selections,
    build_collar_join,
    encode_selections,
)
from cuesta.storage.connection.batches import iterate_with_pauses
from cuesta.storage.connection.database import Database
from cuesta.storage.people.entitlement import HAS_ACCESS, IS_WITHHELD
from cuesta.storage.progress.edit_progress import fetch_assignment_groups
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.transactions import RanchSnapshot, read_ranch

# The function returns the time at which the last collar will have confirmed a version, or None if that is
# unknown.
EstimateCompletion = Callable[[int], float | None]

_PAGE_SIZE = 200  # This many edits block the event loop for a few milliseconds.

_SELECT_ROLLOUTS = """
    SELECT edit_id, paddock_name, due_at, fence = '' AS is_removal,
        is_delay_announced AND herd_key IS NOT NULL AS is_fully_announced
    FROM rollouts JOIN edits USING (ranch_id, edit_id) WHERE ranch_id = $1 AND edit_id = ANY ($2)
"""

_SELECT_COHORT_HERDS = """
    SELECT cohort_id, herd_id FROM cohorts JOIN herds USING (ranch_id, herd_key) WHERE ranch_id = $1
"""

_SELECT_ANNOUNCED_HERDS = """
    SELECT details ->> 'herd_id' FROM events WHERE ranch_id = $1 AND edit_id = $2 AND type = 'move_delayed'
"""

_SELECT_BLOCKED_COLLARS = """
    SELECT dev_eui FROM gateway_links l JOIN collars USING (ranch_id) JOIN contacts c USING (dev_eui)
    WHERE l.ranch_id = $1 AND is_announced_silent AND c.gateway_id = l.gateway_id
"""

_COUNT_ANIMALS = f"""
    SELECT ranch_id, is_escaped, is_unenforced, count,
        (SELECT {IS_FENCE_DUE} FROM cohorts WHERE cohort_id = groups.cohort_id)
    FROM (
        SELECT c.ranch_id, cohort_id, (containment = {Containment.ESCAPED}) IS TRUE AS is_escaped,
            {IS_UNENFORCED} AS is_unenforced, count(*)
        FROM {build_collar_join()} {JOIN_CONTACTS} GROUP BY 1, 2, 3, 4
    ) AS groups WHERE is_escaped OR is_unenforced
"""
_SELECT_HEALTH = f"""
    SELECT ranch_id, ARRAY(
        SELECT (edit_id, coalesce(due_at, 0), ARRAY(SELECT version FROM versions WHERE edit_id = r.edit_id))
        FROM rollouts r WHERE ranch_id = ranch.ranch_id
    ), EXISTS (SELECT FROM gateway_links WHERE ranch_id = ranch.ranch_id AND is_announced_silent OFFSET 0),
        problems.*
    FROM {SELECTED_RANCHES}, LATERAL (
        SELECT count(*) FILTER (
                WHERE (failure_count > 0 OR {IS_WITHHELD}) AND NOT is_suspended AND {HAS_ACCESS}
            ),
            count(DISTINCT destination_id) FILTER (WHERE is_suspended)
        FROM destinations d LEFT JOIN recipients USING (ranch_id, destination_id)
        WHERE ranch_id = ranch.ranch_id AND url IS NOT NULL
    ) AS problems
"""


class RanchHealth(NamedTuple):
    animal_counts: Counter[AnimalState | None]  # Only the escaped and the unfenced animals are counted.
    open_rollouts: list[tuple[str, float, list[int]]]  # Each has its edit id, overdue time and versions.
    has_silent_gateway: bool
    failing_recipient_count: int
    suspended_destination_count: int

    def list_suspect_edits(self, now: float, estimate_completion: EstimateCompletion) -> list[str]:
        """List the edits that `check_delays` can find overdue or delayed."""
        return [
            edit_id
            for edit_id, overdue_at, versions in self.open_rollouts
            if self.has_silent_gateway
            or overdue_at <= now
            or any((estimate_completion(version) or 0) > overdue_at for version in versions)
        ]


class Delays(NamedTuple):
    overdue_count: int = 0
    delayed_herd_count: int = 0


class _Rollout(NamedTuple):
    """The waiting collars of one edit in one herd. A release or an individual edit can have several herds."""

    edit_id: str
    herd_id: str
    paddock_name: str | None
    is_removal: bool
    is_overdue: bool
    is_delayed: bool
    is_fully_announced: bool  # The edit has its `move_delayed`, and can have no other herd.
    waiting_count: int
    completion_time: float | None  # None behind a silent gateway.


async def poll_health(
    database: Database, times: Mapping[str, float], selections: Selections
) -> dict[str, RanchHealth]:
    """Return the health of each ranch of `selections`. Only the selected collars' animals are counted."""
    arguments = encode_selections(times, selections)
    rows = await database.poll(_SELECT_HEALTH, *arguments, reuses_plans=True)
    health = {ranch_id: RanchHealth(Counter(), *values) for ranch_id, *values in rows}
    if any(dev_euis != [] for dev_euis in selections.values()):
        for ranch_id, is_escaped, is_unenforced, count, is_fence_due in await database.poll(
            _COUNT_ANIMALS, *arguments, reuses_plans=True
        ):
            facts = AnimalFacts(None, is_escaped, False, False, is_unenforced)
            health[ranch_id].animal_counts[get_animal_state(facts, is_fence_due, False)] += count
    return health


async def check_delays(
    database: Database,
    ranch_id: str,
    edit_ids: Collection[str],
    now: float,
    estimate_completion: EstimateCompletion,
) -> Delays:
    """Count the delays of `edit_ids`, and append `move_delayed` once for each delayed edit and herd."""
    async with read_ranch(database, ranch_id, lambda: now, reuses_plans=True) as ranch:
        rollouts = await _list_rollouts(ranch, edit_ids, estimate_completion)
    delayed = [rollout for rollout in rollouts if rollout.is_delayed]
    candidates = defaultdict(list)
    for rollout in delayed:
        if not (rollout.is_fully_announced or rollout.is_overdue):
            candidates[rollout.edit_id].append(rollout)
    for edit_id, edit_rollouts in candidates.items():
        await _announce_delays(database, ranch_id, edit_id, edit_rollouts, now)
    return Delays(
        overdue_count=sum(rollout.waiting_count for rollout in rollouts if rollout.is_overdue),
        delayed_herd_count=len({rollout.herd_id for rollout in delayed}),
    )


async def _list_rollouts(
    ranch: RanchSnapshot, edit_ids: Collection[str], estimate_completion: EstimateCompletion
) -> list[_Rollout]:
    """List those of `edit_ids` whose fence is due, and that some collar has not confirmed."""
    if not (rows := await ranch.connection.fetch(_SELECT_ROLLOUTS, ranch.ranch_id, edit_ids)):
        return []
    blocked_dev_euis = {
        row[0] for row in await ranch.connection.fetch(_SELECT_BLOCKED_COLLARS, ranch.ranch_id)
    }
    herd_ids = {row[0]: row[1] for row in await ranch.connection.fetch(_SELECT_COHORT_HERDS, ranch.ranch_id)}
    rows_by_edit = {row["edit_id"]: row for row in rows}
    waiting_groups = defaultdict(list)
    for start in range(0, len(rows), _PAGE_SIZE):
        page = [row["edit_id"] for row in rows[start : start + _PAGE_SIZE]]
        for group in await fetch_assignment_groups(ranch, page, with_dev_euis=True):
            if group.is_due and group.state != "confirmed":
                waiting_groups[group.edit_id, herd_ids[group.cohort_id]].append(group)
    rollouts = []
    async for (edit_id, herd_id), groups in iterate_with_pauses(list(waiting_groups.items())):
        row = rows_by_edit[edit_id]
        overdue_at = row["due_at"] or 0  # It is NULL once the collars have been announced as overdue.
        is_blocked = any(blocked_dev_euis.intersection(group.dev_euis) for group in groups)
        completion_time = max(
            filter(None, (estimate_completion(group.version) for group in groups)), default=0
        )
        rollout = _Rollout(
            edit_id=edit_id,
            herd_id=herd_id,
            paddock_name=row["paddock_name"],
            is_removal=row["is_removal"],
            is_overdue=overdue_at <= ranch.now,
            is_delayed=is_blocked or completion_time > overdue_at,
            is_fully_announced=row["is_fully_announced"],
            waiting_count=sum(group.collar_count for group in groups),
            completion_time=None if is_blocked else completion_time,
        )
        rollouts.append(rollout)
    return rollouts


async def _announce_delays(
    database: Database, ranch_id: str, edit_id: str, rollouts: list[_Rollout], now: float
) -> None:
    """This locks only the row of `edit_id`, so it cannot deadlock with a transaction that locks several."""
    async with database.write() as connection:
        query = "SELECT is_delay_announced FROM rollouts WHERE edit_id = $1 FOR NO KEY UPDATE"
        if (is_announced := await connection.fetchval(query, edit_id)) is None:
            return
        if is_announced:
            herd_ids = {row[0] for row in await connection.fetch(_SELECT_ANNOUNCED_HERDS, ranch_id, edit_id)}
            rollouts = [rollout for rollout in rollouts if rollout.herd_id not in herd_ids]
        else:
            query = "UPDATE rollouts SET is_delay_announced = true WHERE edit_id = $1"
            await connection.execute(query, edit_id)
        await append_events(connection, [_build_delay_event(ranch_id, rollout, now) for rollout in rollouts])


def _build_delay_event(ranch_id: str, rollout: _Rollout, now: float) -> NewEvent:
    details = {
        "herd_id": rollout.herd_id,
        "paddock_name": rollout.paddock_name,
        "is_removal": rollout.is_removal,
        "estimated_completion_at": rollout.completion_time,
    }
    return NewEvent(ranch_id, "move_delayed", now, None, rollout.edit_id, details)
