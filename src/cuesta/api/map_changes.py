"""Assesses and saves changes of a ranch's map."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

import msgspec

from cuesta.api.context import ApiContext
from cuesta.risk.inputs import MapFeature
from cuesta.risk.warnings import Finding, RiskWarning, build_warnings
from cuesta.schema.changes import HazardConflict
from cuesta.storage.connection.database import Connection
from cuesta.storage.grazing.paddocks import keep_former_outlines
from cuesta.storage.plans.edit_records import fetch_edits
from cuesta.storage.ranches import features
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.features import FeatureKey, FeatureRecord
from cuesta.storage.ranches.transactions import RanchSnapshot, lock_ranch
from cuesta.storage.risks.assessments import assess_map_change


class MapRisks(NamedTuple):
    warnings: Sequence[RiskWarning] = ()
    # The warnings about hazards, for each hazard and move.
    conflicts: Sequence[HazardConflict] = ()


async def assess_features(
    ranch: RanchSnapshot, records: Sequence[FeatureRecord], deleted_keys: Sequence[FeatureKey] = ()
) -> MapRisks:
    """Return the risks of saving `records` and deleting `deleted_keys`. A repetition has the same risks."""
    saved_features = _convert_records(record for record in records if record.kind != "water_point")
    saved_features += _convert_records(await _list_other_parcels(ranch, records, deleted_keys))
    deleted_ids = {deleted_key.feature_id for deleted_key in deleted_keys if deleted_key.kind == "paddock"}
    if not (saved_features or deleted_ids):
        return MapRisks()
    findings = await assess_map_change(ranch, saved_features, deleted_ids)
    return MapRisks(build_warnings(findings), await _list_conflicts(ranch, findings))


async def save_features(
    context: ApiContext,
    connection: Connection,
    ranch_id: str,
    records: Sequence[FeatureRecord],
    deleted_keys: Sequence[FeatureKey] = (),
) -> MapRisks:
    """Change the map in a transaction of `write_features`, with an event per herd and hazard."""
    # With the ranch's lock, either this change or a concurrent operation sees the other one and warns.
    ranch = await lock_ranch(connection, ranch_id, context.clock.get_time(ranch_id))
    risks = await assess_features(ranch, records, deleted_keys)
    await keep_former_outlines(ranch, records, deleted_keys)
    await features.change_features(connection, ranch_id, records, deleted_keys)
    first_conflicts = {
        (conflict.herd_id, conflict.hazard_name): conflict for conflict in reversed(risks.conflicts)
    }
    events = []
    for each in reversed(first_conflicts.values()):
        details = each.model_dump(include={"herd_id", "paddock_name", "hazard_name"})
        details["activate_at"] = each.activate_at and each.activate_at.timestamp()
        events.append(NewEvent(ranch_id, "hazard_conflict", ranch.now, None, each.edit_id, details))
    await append_events(connection, events)
    return risks


async def _list_other_parcels(
    ranch: RanchSnapshot, records: Sequence[FeatureRecord], deleted_keys: Sequence[FeatureKey]
) -> list[FeatureRecord]:
    """A boundary is the union of its parcels, so a change of one is assessed with all the others."""
    keys = [*deleted_keys, *((record.kind, record.id) for record in records)]
    if not (changed_ids := {feature_id for kind, feature_id in keys if kind == "boundary"}):
        return []
    parcels = await features.fetch_features(ranch.connection, ranch.ranch_id, ["boundary"])
    return [parcel for parcel in parcels if parcel.id not in changed_ids]


def _convert_records(records: Iterable[FeatureRecord]) -> list[MapFeature]:
    return [
        MapFeature(record.kind, record.id, record.name, msgspec.json.encode(record.geometry).decode())
        for record in records
    ]


async def _list_conflicts(ranch: RanchSnapshot, findings: Sequence[Finding]) -> list[HazardConflict]:
    collars: defaultdict[tuple[float, str | None, str, str], set[frozenset[str]]] = defaultdict(set)
    for risk, herd_id, move, dev_euis, _ in findings:
        if move:
            for hazard in risk.hazards:
                collars[move.activate_at or 0, herd_id, move.edit_id, hazard.name].add(dev_euis)
    edits = await fetch_edits(ranch, {edit_id for _, _, edit_id, _ in collars})
    count_collars = cache(lambda groups: len(frozenset().union(*groups)))
    return [
        HazardConflict.model_validate(
            {
                "edit_id": edit and edit.edit_id,
                "kind": edit and edit.kind,
                "paddock_name": edit and edit.paddock_name,
                "herd_id": herd_id,
                "activate_at": activate_at or None,
                "has_fence": bool(edit and edit.fence.rings),
                "collar_count": count_collars(frozenset(groups)),
                "hazard_name": hazard_name,
            }
        )
        for (activate_at, herd_id, edit_id, hazard_name), groups in sorted(collars.items())
        for edit in [edits.get(edit_id)]  # A herd that never had a move has no edit.
    ]
