"""Converts releases and their selections to their public form."""

import asyncio
from collections.abc import Collection, Sequence
from dataclasses import asdict, replace
from typing import Any

from cuesta.api.collar_views import describe_collar
from cuesta.api.context import ApiContext
from cuesta.geometry.areas import Area
from cuesta.schema.releases import CooperativeRelease, FencedCollar
from cuesta.schema.warnings import RiskWarning, Severity
from cuesta.storage.collars.collar_states import Collar
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.releases import progress
from cuesta.storage.releases.progress import ListedHerd, ReleaseProgress
from cuesta.storage.releases.records import ReleaseRecord, fetch_release
from cuesta.storage.releases.requests import Selection
from cuesta.storage.releases.selection import SurveyedHerd

_WARNINGS: dict[str, tuple[Severity, str]] = {
    "ranches_failed": ("danger", "Ranches in which the request has failed: {count}. Repeat it."),
    "herds_found_in_area": (
        "danger",
        "Herds whose position was unknown, and that are in the area: {count}. They are not released.",
    ),
    "herds_unlocated": (
        "caution",
        "Herds whose position is unknown: {count}. They are not released, and may be in the area.",
    ),
    "herds_approaching": (
        "caution",
        "Herds outside the area whose next move leads into it: {count}. They keep their plans.",
    ),
    "no_herds": ("caution", "No herd is selected."),
    "hazard_remains": (
        "caution",
        "The area is still a hazard, and the fences of herds return in it: {count}.",
    ),
    "ranches_pending": (
        "note",
        "Ranches to which the request is not yet applied: {count}. It is saved, and needs no repetition.",
    ),
    "herds_left_alone": (
        "note",
        "Herds that the undo leaves alone, because their plans have changed: {count}.",
    ),
}
_CAUSES = {"pending": "ranch_pending", "failed": "ranch_failed"}


async def read_release(context: ApiContext, release_id: str, *, is_undo: bool = False) -> CooperativeRelease:
    """With `is_undo`, add the warnings of an undo. Without a saved one, also show its result."""
    get_time = context.clock.get_time
    async with context.database.read(BULK_TIMEOUT_S) as connection:
        release = await fetch_release(connection, release_id)
        result = await progress.fetch_progress(connection, release_id, get_time)
        await progress.count_fenced_collars(connection, result.herds)
        is_over = release.undone_at or release.ended_at
        unlocated = [] if is_over else await progress.list_unlocated_herds(connection, release, get_time)
    counts = {}
    if is_undo:
        if not release.undone_at:
            for herd in (released_herd for released_herd in result.herds if released_herd.is_resumable):
                herd.state = "resumed"
        returning = [
            released_herd
            for released_herd in result.herds
            if released_herd.state == "resumed" or released_herd.is_resumable
        ]
        counts["hazard_remains"] = release.is_hazard * sum(
            released_herd.reason == "fence" for released_herd in returning
        )
        counts["herds_left_alone"] = sum(
            released_herd.state in ("fenced_again", "no_fence") for released_herd in result.herds
        )
    herds = [
        _describe_herd(released_herd, released_herd.state, released_herd.fenced_count)
        for released_herd in result.herds
    ]
    return await asyncio.to_thread(_build_release, release, herds, unlocated, result, counts)


async def preview_selection(release: ReleaseRecord, selection: Selection) -> CooperativeRelease:
    """Return `release` with the herds of `selection` alone, and with its area added."""

    def build_preview() -> CooperativeRelease:
        record = release
        if area := selection.target.area:
            area = Area.from_bytes(release.area).add(area) if release.area else area
            record = replace(release, area=area.to_bytes(), is_hazard=True, ended_at=None, ended_by=None)
        herds = [_describe_herd(herd, "selected", None) for herd in selection.herds]
        counts = {"herds_approaching": len(selection.approaching_herds)}
        return _build_release(record, herds, selection.unlocated_herds, ReleaseProgress([], [], []), counts)

    return await asyncio.to_thread(build_preview)


def add_approach_warning(release: CooperativeRelease, selection: Selection) -> CooperativeRelease:
    counts = {warning.code: warning.parameters["count"] for warning in release.warnings}
    counts["herds_approaching"] = len(selection.approaching_herds)
    return release.model_copy(update={"warnings": _build_warnings(counts)})


def convert_fenced_collar(
    herd: ListedHerd, collar: Collar, silent_gateway_ids: Collection[str]
) -> FencedCollar:
    fields = describe_collar(collar)
    cause = fields["probable_cause"] or "awaiting_report"
    if herd.state in _CAUSES:
        cause = _CAUSES[herd.state]
    elif collar.plan.is_fence_due:
        cause = "fenced_again"
    elif collar.gateway_id in silent_gateway_ids and cause in (
        "silent",
        "awaiting_report",
        "awaiting_downlink",
    ):
        cause = "gateway_silent"
    return FencedCollar.model_validate(fields | {"ranch_id": herd.ranch_id, "cause": cause})


def _describe_herd(herd: SurveyedHerd | ListedHerd, state: str, fenced_count: int | None) -> dict[str, Any]:
    return {
        "ranch_id": herd.ranch_id,
        "herd_id": herd.herd_id,
        "collar_count": herd.collar_count,
        "position": herd.location and {"longitude": herd.location[0], "latitude": herd.location[1]},
        "reason": herd.reason,
        "is_in_area": bool(herd.reason),
        "state": state,
        "fenced_count": fenced_count,
    }


def _build_release(
    release: ReleaseRecord,
    herds: Sequence[dict[str, Any]],
    unlocated_herds: Sequence[SurveyedHerd],
    result: ReleaseProgress,
    warning_counts: dict[str, int],
) -> CooperativeRelease:
    area = Area.from_bytes(release.area) if release.area else None
    found_count = sum(bool(herd.reason) for herd in unlocated_herds)
    counts = warning_counts | {
        "ranches_failed": len(result.failures),
        "herds_found_in_area": found_count,
        "herds_unlocated": len(unlocated_herds) - found_count,
        "no_herds": int(not herds),
        "ranches_pending": len(result.pending_ranch_ids),
    }
    fenced_counts = [herd["fenced_count"] for herd in herds]
    fields = {
        "geometry": area and area.to_geojson(),
        "area_ha": area and area.measure_area_ha(),
        "herds": herds,
        "unlocated_herds": [_describe_herd(herd, "", None) for herd in unlocated_herds],
        "ranch_count": len({herd["ranch_id"] for herd in herds}),
        "collar_count": sum(herd["collar_count"] for herd in herds),
        "fenced_count": None if None in fenced_counts else sum(fenced_counts),
        "pending_ranch_ids": result.pending_ranch_ids,
        "failed_ranches": [failure._asdict() for failure in result.failures],
        "warnings": _build_warnings(counts),
    }
    return CooperativeRelease.model_validate(asdict(release) | fields)


def _build_warnings(counts: dict[str, int]) -> list[RiskWarning]:
    return [
        RiskWarning(
            code=code, severity=severity, message=text.format(count=count), parameters={"count": count}
        )
        for code, (severity, text) in _WARNINGS.items()
        if (count := counts.get(code))
    ]
