"""The two reads that advance views: a tick of all ranches, and the reload of one.

A view advances by one snapshot at a time, and each begins after the previous one was applied. A newcomer's
first message comes from a snapshot that began after its request. So no status regresses, on any node.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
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
from cuesta.schema.gateways import GatewayLoad
from cuesta.storage.collars import change_feed, status_log
from cuesta.storage.collars.change_feed import Changes, Position, Snapshot
from cuesta.storage.collars.collar_states import Collar, fetch_collars_at
from cuesta.storage.collars.telemetry import fetch_telemetry
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.people.grants import find_ended_grants
from cuesta.storage.plans.change_records import fetch_last_changes
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.progress.edit_progress import EditStatus
from cuesta.storage.ranches.ranch_marks import RanchMark, fetch_ranch_marks

# With more changed collars, the streams end. Their clients then read the compressed pages of the change feed.
MAX_PUSHED_COLLARS = 10_000
_MAX_REASSESSED_HERDS = 32  # Reassessing a large ranch at once would delay its statuses.
_NO_LIMIT = 2**31


class _Participant(NamedTuple):
    """A view as it was before the snapshot of a tick."""

    view: WatchedRanch
    reload_count: int
    report: OwnerReport | None


async def run_tick(
    context: ApiContext, views: Mapping[str, WatchedRanch], earlier: Snapshot | None
) -> tuple[Snapshot, list[WatchedRanch]]:
    """Push the statuses that were logged after `earlier`, and all changes of the views that are due a sweep.

    Return the snapshot, and the views that were swept.
    """
    started_at = time.monotonic()
    participants = {
        ranch_id: _Participant(view, view.reload_count, view.next_report)
        for ranch_id, view in views.items()
        if not (view.is_stale or view.is_reloading)
    }
    async with context.database.read(reuses_plans=True) as connection:
        snapshot = await change_feed.fetch_snapshot(connection)
        _record_entries(views, await status_log.read_entries(connection, earlier, snapshot, list(views)))
        times = {ranch_id: context.clock.get_time(ranch_id) for ranch_id in participants}
        marks = await fetch_ranch_marks(connection, list(participants))
        for ranch_id, (view, reload_count, _) in participants.items():
            mark = marks.get(ranch_id)
            if view.reload_count == reload_count:
                view.is_stale |= mark is None or mark != view.mark or mark.next_due_at <= times[ranch_id]
        current = [participant.view for participant in participants.values() if not participant.view.is_stale]
        sweeps = {
            v.ranch_id: v.contacts.plan_sweep(v.logged_dev_euis, v.checkpoint.time, times[v.ranch_id])
            for v in current
            if v.checkpoint and v.sweep_at <= started_at
        }
        collar_times = {
            dev_eui: times[v.ranch_id]
            for v in current
            for dev_eui in (sweeps[v.ranch_id].whole_collars if v.ranch_id in sweeps else v.logged_dev_euis)
        }
        dev_euis = [dev_eui for sweep in sweeps.values() for dev_eui in sweep.telemetry]
        telemetry = {row.dev_eui: row for row in await fetch_telemetry(connection, dev_euis)}
        changed: defaultdict[str, list[Collar]] = defaultdict(list)
        for collar in await fetch_collars_at(connection, collar_times):
            if collar.retired_at is None:
                changed[collar.ranch_id].append(collar)
        grants = collect_grants(subscriber for view in current for subscriber in view.subscribers)
        ended_grants = await find_ended_grants(connection, grants)

    for view in current:
        collars = changed.get(view.ranch_id, [])
        update: Update = {"collars": await _encode_pushed_collars(view, collars)}
        sweep = sweeps.get(view.ranch_id)
        reported = (
            [telemetry[dev_eui] for dev_eui in sweep.telemetry if dev_eui in telemetry] if sweep else []
        )
        if reported and view.subscribers:
            update["telemetry"] = [
                describe_telemetry(row) async for batch in iterate_batches(reported) for row in batch
            ]
        _, reload_count, report = participants[view.ranch_id]
        if view.reload_count != reload_count:
            continue
        if not view.has_plans_of(collars):
            view.is_stale = True
            continue
        view.logged_dev_euis.clear()
        now = times[view.ranch_id]
        if report:
            update |= view.apply_report(report)
        if collars or report:
            update |= view.apply_collars(collars, (), is_reset=False, has_new_estimates=bool(report))
        if sweep:
            view.contacts.finish_sweep(reported)
            update |= view.set_checkpoint(snapshot.build_checkpoint(view.ranch_id, now))
        view.publish_update(update, Reading(started_at, now, ended_grants))
    return snapshot, [participants[ranch_id].view for ranch_id in sweeps]


def _record_entries(views: Mapping[str, WatchedRanch], entries: status_log.Entries | None) -> None:
    if entries is None:
        for view in views.values():
            view.is_stale = True
        return
    for ranch_id, dev_eui in entries.statuses:
        views[ranch_id].logged_dev_euis.add(dev_eui)
    for ranch_id, dev_euis in entries.routine_contacts:
        views[ranch_id].contacts.logged_dev_euis.update(dev_euis)


async def _encode_pushed_collars(view: WatchedRanch, collars: Sequence[Collar]) -> list[Raw]:
    if len(collars) > MAX_PUSHED_COLLARS:
        for subscriber in view.subscribers:
            subscriber.close()
    return (
        await encode_collars(collars)
        if any(not subscriber.is_closed for subscriber in view.subscribers)
        else []
    )


async def reload_view(context: ApiContext, view: WatchedRanch, assessed_before: float) -> None:
    """Bring `view` and its newcomers up to one snapshot. Reassess the herds from before `assessed_before`."""
    ranch_id, newcomers = view.ranch_id, list(view.newcomers)
    gateways = (view.next_report or view.report).gateways
    if view.mark is None:
        gateways = (await _encode_gateways(context, [ranch_id]))[ranch_id]
    started_at = time.monotonic()
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S, reuses_plans=True) as ranch:
        own_position = Position(view.checkpoint)
        missed = {
            position: await change_feed.read_changes(ranch, position, _NO_LIMIT)
            for position in {own_position, *(newcomer.position for newcomer in newcomers)}
        }
        changes = missed[own_position]
        mark = (await fetch_ranch_marks(ranch.connection, [ranch_id]))[ranch_id]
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
        position: _describe_changes(missed[position], await encode_collars(missed[position].collars))
        for position in {newcomer.position for newcomer in newcomers}
    }
    if view.mark and (newcomers or mark != view.mark or view.next_report):
        view.report_at = 0  # Reading the gateways here would delay the statuses of a large ranch.
    view.next_report = None
    update |= view.apply_report(OwnerReport(gateways, estimates))
    update |= view.apply_plans(mark, reading.now, plans, records)
    update |= view.apply_collars(
        changes.collars, changes.removed_dev_euis, changes.is_reset, has_new_estimates=True
    )
    assert changes.position.since
    view.publish_update(update | view.set_checkpoint(changes.position.since), reading)
    for subscriber in newcomers:
        view.admit_newcomer(subscriber, first_updates[subscriber.position], reading)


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
