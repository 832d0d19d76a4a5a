"""The two reads that advance views: a tick of all ranches, and the reload of one.

A view advances by one snapshot at a time, and each begins after the previous one was applied. A newcomer's
first message comes from a snapshot that began after its request. So no status regresses, on any node.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from msgspec import Raw
from pydantic_core import to_json

from cuesta.api.collar_views import describe_telemetry, encode_collars
from cuesta.api.context import ApiContext
from cuesta.api.edit_views import fetch_estimates
from cuesta.api.gateways import fetch_gateway_loads
from cuesta.api.herd_views import fetch_herd_records
from cuesta.api.views.herds import HerdPlan, split_plans
from cuesta.api.views.ranch import OwnerReport, Reading, Update, WatchedRanch, collect_grants
from cuesta.api.views.subscribers import Subscriber
from cuesta.schema.gateways import GatewayLoad
from cuesta.storage.collars import change_feed, status_log
from cuesta.storage.collars.change_feed import Changes, Position, Snapshot
from cuesta.storage.collars.collar_states import Collar, fetch_collars_at
from cuesta.storage.collars.telemetry import fetch_telemetry
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection
from cuesta.storage.contacts.first_contacts import find_unchanged_ranches
from cuesta.storage.people.grants import find_ended_grants
from cuesta.storage.plans.change_records import fetch_last_changes
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.progress.edit_progress import EditStatus
from cuesta.storage.ranches.ranch_marks import RanchMark, fetch_ranch_marks
from cuesta.storage.ranches.transactions import RanchSnapshot

# With more changed collars, the streams end. Their clients then read the compressed pages of the change feed.
MAX_PUSHED_COLLARS = 10_000
_MAX_REASSESSED_HERDS = 32  # Reassessing a large ranch at once would delay its statuses.
_NO_LIMIT = 2**31


class _Participant(NamedTuple):
    """A view as it was before the snapshot of a tick."""

    view: WatchedRanch
    reload_count: int
    report: OwnerReport | None
    newcomers: list[Subscriber]  # The view's history has their cursors.


class _Selection(NamedTuple):
    """What a tick reads of one view. Each set has DevEUIs."""

    whole_collars: Set[str]
    telemetry: Set[str] = frozenset()
    is_sweep: bool = False
    removed_collars: Sequence[str] = ()  # Only the newcomers lack these.


async def run_tick(
    context: ApiContext, views: Mapping[str, WatchedRanch], earlier: Snapshot | None
) -> tuple[Snapshot, list[WatchedRanch]]:
    """Push the statuses that were logged after `earlier`, and all changes of the views that are due a sweep.

    Admit the newcomers that resume a recent cursor. Return the snapshot, and the views that were swept.
    """
    started_at = time.monotonic()
    participants = [
        _Participant(view, view.reload_count, view.next_report, view.list_resumable_newcomers())
        for view in views.values()
        if not (view.is_stale or view.is_reloading)
    ]
    async with context.database.read(reuses_plans=True) as connection:
        snapshot = await change_feed.fetch_snapshot(connection)
        _record_entries(views, await status_log.read_entries(connection, earlier, snapshot, list(views)))
        times = {
            participant.view.ranch_id: context.clock.get_time(participant.view.ranch_id)
            for participant in participants
        }
        marks = await _fetch_continued_marks(
            connection, [participant.view for participant in participants], times
        )
        for view, reload_count, *_ in participants:
            view.is_stale |= view.reload_count == reload_count and view.ranch_id not in marks
        current = [
            (participant, _select_collars(participant, times[participant.view.ranch_id], started_at))
            for participant in participants
            if participant.view.reload_count == participant.reload_count and not participant.view.is_stale
        ]
        collar_times = {
            dev_eui: times[participant.view.ranch_id]
            for participant, selection in current
            for dev_eui in selection.whole_collars
        }
        dev_euis = [dev_eui for _, selection in current for dev_eui in selection.telemetry]
        telemetry = {report.dev_eui: report for report in await fetch_telemetry(connection, dev_euis)}
        changed: defaultdict[str, list[Collar]] = defaultdict(list)
        for collar in await fetch_collars_at(connection, collar_times):
            if collar.retired_at is None:
                changed[collar.ranch_id].append(collar)
        grants = collect_grants(
            subscriber
            for (view, *_, newcomers), _ in current
            for subscriber in (*view.subscribers, *newcomers)
        )
        ended_grants = await find_ended_grants(connection, grants)

    for (view, reload_count, report, newcomers), selection in current:
        collars = changed.get(view.ranch_id, [])
        update: Update = {"collars": await _encode_pushed_collars(view, collars, bool(newcomers))}
        reported = [telemetry[dev_eui] for dev_eui in selection.telemetry if dev_eui in telemetry]
        if reported and (view.subscribers or newcomers):
            update["telemetry"] = [
                describe_telemetry(row) async for batch in iterate_batches(reported) for row in batch
            ]
        if view.reload_count != reload_count:
            continue
        if not view.has_plans_of(collars):
            view.is_stale = True
            continue
        first_update = update | {"is_reset": False, "removed_collars": selection.removed_collars}
        view.logged_dev_euis.clear()
        view.mark = marks[view.ranch_id]
        reading = Reading(started_at, times[view.ranch_id], ended_grants)
        if report:
            update |= view.apply_report(report)
        if collars or report:
            update |= view.apply_collars(collars, (), is_reset=False, has_new_estimates=bool(report))
        if selection.is_sweep:
            view.contacts.finish_sweep(reported)
            update |= view.set_checkpoint(snapshot.build_checkpoint(view.ranch_id, reading.now))
        view.publish_update(update, reading)
        for subscriber in newcomers:
            view.admit_newcomer(subscriber, first_update, reading)
    return snapshot, [participant.view for participant, selection in current if selection.is_sweep]


def _record_entries(views: Mapping[str, WatchedRanch], entries: status_log.Entries | None) -> None:
    if entries is None:
        for view in views.values():
            view.is_stale = view.has_log_gap = True
        return
    for ranch_id, dev_eui in entries.statuses:
        views[ranch_id].logged_dev_euis.add(dev_eui)
    for ranch_id, dev_euis in entries.routine_contacts:
        views[ranch_id].contacts.logged_dev_euis.update(dev_euis)


async def _fetch_continued_marks(
    connection: Connection, views: Sequence[WatchedRanch], times: Mapping[str, float]
) -> dict[str, RanchMark]:
    """Return the present marks of those of `views` that need no reload, by ranch id."""
    former_marks = {view.ranch_id: view.mark for view in views if view.mark}
    marks = {
        ranch_id: mark
        for ranch_id, mark in (await fetch_ranch_marks(connection, list(former_marks))).items()
        if mark[1:] == former_marks[ranch_id][1:] and times[ranch_id] < mark.next_due_at
    }
    revised = {
        key: former.revision for key, former in former_marks.items() if marks.get(key, former) != former
    }
    for ranch_id in revised.keys() - await find_unchanged_ranches(connection, revised):
        del marks[ranch_id]
    return marks


def _select_collars(participant: _Participant, now: float, started_at: float) -> _Selection:
    """Record the view's changes in its history. What a newcomer has missed is sent to all subscribers."""
    view, newcomers = participant.view, participant.newcomers
    if not (newcomers or view.sweep_at <= started_at):
        view.history.record_changes(view.logged_dev_euis)
        return _Selection(view.logged_dev_euis)
    assert view.checkpoint
    sweep = view.contacts.plan_sweep(view.logged_dev_euis, view.checkpoint.time, now)
    view.history.record_changes(*sweep)
    if not newcomers:
        return _Selection(*sweep, is_sweep=True)
    whole, telemetry = view.history.collect_changes({newcomer.position.since for newcomer in newcomers})
    removed = {dev_eui for dev_eui in whole if not view.has_collar(dev_eui)}
    return _Selection(whole - removed, telemetry - whole, True, sorted(removed))


async def _encode_pushed_collars(
    view: WatchedRanch, collars: Sequence[Collar], has_newcomers: bool = False
) -> list[Raw]:
    if len(collars) > MAX_PUSHED_COLLARS:
        for subscriber in view.subscribers:
            subscriber.close()
    is_needed = has_newcomers or any(not subscriber.is_closed for subscriber in view.subscribers)
    return await encode_collars(collars) if is_needed else []


async def reload_view(
    context: ApiContext, view: WatchedRanch, logged_until: Snapshot | None, assessed_before: float
) -> None:
    """Bring `view` and its newcomers up to one snapshot. Reassess the herds from before `assessed_before`.

    `view` has all entries of the logs up to `logged_until`, unless that is None.
    """
    ranch_id, newcomers = view.ranch_id, list(view.newcomers)
    gateways = (view.next_report or view.report).gateways
    if view.mark is None:
        gateways = (await _encode_gateways(context, [ranch_id]))[ranch_id]
    started_at = time.monotonic()
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S, reuses_plans=True) as ranch:
        mark = (await fetch_ranch_marks(ranch.connection, [ranch_id]))[ranch_id]
        own_position = Position(view.checkpoint)
        changes = await _read_own_changes(ranch, view, None if newcomers else logged_until)
        missed = {
            position: changes
            if position == own_position
            else await change_feed.read_changes(ranch, position, _NO_LIMIT)
            for position in {newcomer.position for newcomer in newcomers}
        }
        plans = {herd_id: herd.plan for herd_id, herd in view.herds.items()}
        if mark != view.mark or changes.is_reset or not view.has_plans_of(changes.collars):
            state = await load_plans(ranch, with_collars=False)
            plans = split_plans(state, await fetch_last_changes(ranch, state.herds))
        herd_ids = _select_assessed_herds(view, mark, plans, changes, assessed_before)
        records = await fetch_herd_records(ranch, herd_ids, move_limit=1) if herd_ids else []
        grants = collect_grants([*view.subscribers, *newcomers])
        reading = Reading(started_at, ranch.now, await find_ended_grants(ranch.connection, grants))

    edits = [edit for record in records for edit in record.edits if edit]
    estimates = await fetch_estimates(context.live_view, ranch_id, [*view.list_edits(), *edits])
    update = _describe_changes(changes, await _encode_pushed_collars(view, changes.collars))
    first_updates = {
        position: _describe_changes(missed_changes, await encode_collars(missed_changes.collars))
        for position, missed_changes in missed.items()
    }
    if view.mark and (newcomers or mark != view.mark or view.next_report):
        view.report_at = 0  # Reading the gateways here would delay the statuses of a large ranch.
    view.next_report = None
    view.history.record_changes([*(collar.dev_eui for collar in changes.collars), *changes.removed_dev_euis])
    update |= view.apply_report(OwnerReport(gateways, estimates))
    update |= view.apply_plans(mark, reading.now, plans, records)
    update |= view.apply_collars(
        changes.collars, changes.removed_dev_euis, changes.is_reset, has_new_estimates=True
    )
    if changes.position.since:
        update |= view.set_checkpoint(changes.position.since)
    view.publish_update(update, reading)
    for subscriber in newcomers:
        view.admit_newcomer(subscriber, first_updates[subscriber.position], reading)


async def _read_own_changes(
    ranch: RanchSnapshot, view: WatchedRanch, logged_until: Snapshot | None
) -> Changes:
    """Read every collar whose status can differ from that in `view`. Scan the ranch only without the logs.

    The onset of silence needs the scan's checkpoint too. Otherwise a clock that steps back would not end it.
    """
    if (
        logged_until
        and view.mark
        and view.checkpoint
        and not view.contacts.find_silence_changes(view.checkpoint.time, ranch.now)
    ):
        snapshot = await change_feed.fetch_snapshot(ranch.connection)
        entries = await status_log.read_entries(ranch.connection, logged_until, snapshot, [view.ranch_id])
        if entries is not None:
            _record_entries({view.ranch_id: view}, entries)
            sweep = view.contacts.plan_sweep(view.logged_dev_euis, view.checkpoint.time, ranch.now)
            return await change_feed.read_revised_collars(ranch, view.mark.revision, sweep.whole_collars)
    return await change_feed.read_changes(ranch, Position(view.checkpoint), _NO_LIMIT)


def _describe_changes(changes: Changes, encoded_collars: list[Raw]) -> Update:
    return {
        "is_reset": changes.is_reset,
        "collars": encoded_collars,
        "removed_collars": changes.removed_dev_euis,
    }


def _select_assessed_herds(
    view: WatchedRanch,
    mark: RanchMark,
    plans: Mapping[str, HerdPlan],
    changes: Changes,
    assessed_before: float,
) -> list[str]:
    if changes.is_reset or view.mark is None or view.mark.map_revision != mark.map_revision:
        return list(plans)
    herds = view.herds
    herd_ids = view.find_regrouped_herds(changes)
    herd_ids.update(key for key, plan in plans.items() if key not in herds or herds[key].plan != plan)
    overdue = sorted(
        (herd.assessed_at, key) for key, herd in herds.items() if herd.assessed_at < assessed_before
    )
    herd_ids.update(key for _, key in overdue[:_MAX_REASSESSED_HERDS])
    return [herd_id for herd_id in plans if herd_id in herd_ids]


async def fetch_reports(context: ApiContext, views: Sequence[WatchedRanch]) -> None:
    """Leave a report for the next tick of each view, which first checks the access of its subscribers."""
    reload_counts = [view.reload_count for view in views]
    edit_lists: list[list[EditStatus]] = [view.list_edits() for view in views]
    gateways = await _encode_gateways(context, [view.ranch_id for view in views])
    estimates = await asyncio.gather(
        *(
            fetch_estimates(context.live_view, view.ranch_id, edits)
            for view, edits in zip(views, edit_lists, strict=True)
        )
    )
    for view, reload_count, estimate in zip(views, reload_counts, estimates, strict=True):
        is_current = view.reload_count == reload_count
        view.next_report = OwnerReport(
            gateways[view.ranch_id], estimate if is_current else view.report.estimates
        )


async def _encode_gateways(context: ApiContext, ranch_ids: Sequence[str]) -> dict[str, Raw]:
    loads: dict[str, list[GatewayLoad]] = {ranch_id: [] for ranch_id in ranch_ids}
    for load in await fetch_gateway_loads(context, ranch_ids, is_staff=False):
        loads[load.ranch_id].append(load)
    return {ranch_id: Raw(to_json(items)) for ranch_id, items in loads.items()}
