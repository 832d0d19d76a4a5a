"""``cuesta emergency``: the staff release the herds of an area or of several ranches, and follow that."""

import asyncio
from pathlib import Path
from typing import Annotated, Any

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.files import read_upload
from cuesta.cli.common.output import create_progress, print_json, print_table, print_warning
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.common.warnings import print_warnings
from cuesta.cli.ranch.review import DryRunOption
from cuesta.cli.ranch.rollout import TimeoutOption
from cuesta.plurals import format_count
from cuesta.schema.releases import (
    DEFAULT_RELEASE_NAME,
    CooperativeRelease,
    CooperativeReleaseRequest,
    FencedCollar,
    ReleaseSummary,
    ReleaseTarget,
)

app = typer.Typer()

_POLL_INTERVAL_S = 2.0
_RELEASE_COLUMNS: Columns[ReleaseSummary] = {
    "Id": lambda release: release.id,
    "Name": lambda release: release.name,
    "By": lambda release: release.author,
    "Started": lambda release: release.created_at,
    "Hazard": lambda release: release.is_hazard,
    "Undone": lambda release: release.undone_at,
}
_COLLAR_COLUMNS: Columns[FencedCollar] = {
    "Ranch": lambda collar: collar.ranch_id,
    "Herd": lambda collar: collar.herd_id,
    "Ear tag": lambda collar: collar.animal_id,
    "DevEUI": lambda collar: collar.dev_eui,
    "Cause": lambda collar: collar.cause,
    "Position": lambda collar: collar.position,
    "Position at": lambda collar: collar.position_at,
}

ReleaseId = Annotated[str, typer.Argument(metavar="ID", help="A release's id, as `list` shows it.")]
AreaOption = Annotated[
    Path | None, typer.Option("--area", metavar="FILE", help="A map file, such as a fire's perimeter.")
]
RanchesOption = Annotated[
    list[str] | None, typer.Option("--ranches", metavar="IDS", help="Whole ranches, separated by commas.")
]
HerdsOption = Annotated[list[str] | None, typer.Option("--herd", metavar="RANCH/HERD", help="Repeatable.")]
WaitOption = Annotated[
    bool, typer.Option("--wait", help="Show progress until no collar of a released herd is fenced.")
]


@app.command("release")
@api_command
async def start_release(
    session: Session,
    area_path: AreaOption = None,
    ranches: RanchesOption = None,
    herds: HerdsOption = None,
    name: Annotated[
        str, typer.Option(help="Farmers see it, also as the hazard's name.")
    ] = DEFAULT_RELEASE_NAME,
    dry_run: DryRunOption = False,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Remove the fences of the selected herds urgently, without asking. The area becomes a hazard."""
    if not (area_path or ranches or herds):
        raise CommandError("one of --area, --ranches and --herd is required")
    request = CooperativeReleaseRequest(name=name, **await _read_target(session, area_path, ranches, herds))
    release = await session.client.releases.start_release(request, dry_run=dry_run)
    await _report_release(session, release, dry_run, wait, timeout_s)


@app.command("extend")
@api_command
async def extend_release(
    session: Session,
    release_id: ReleaseId,
    area_path: AreaOption = None,
    ranches: RanchesOption = None,
    herds: HerdsOption = None,
    dry_run: DryRunOption = False,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Add land, ranches or herds to a release, and repeat it in the ranches where it has failed."""
    target = ReleaseTarget(**await _read_target(session, area_path, ranches, herds))
    release = await session.client.releases.extend_release(release_id, target, dry_run=dry_run)
    await _report_release(session, release, dry_run, wait, timeout_s)


@app.command("list")
@api_command
async def list_releases(session: Session) -> None:
    """List the releases across ranches, newest first. This is the default."""
    await session.print_items(session.client.releases.list_releases(), _RELEASE_COLUMNS)


@app.command("show")
@api_command
async def show_release(
    session: Session, release_id: ReleaseId, wait: WaitOption = False, timeout_s: TimeoutOption = None
) -> None:
    """Show a release's herds, and how many of their collars are still fenced."""
    release = await session.client.releases.get_release(release_id)
    await _report_release(session, release, False, wait, timeout_s)


@app.command("collars")
@api_command
async def list_fenced_collars(session: Session, release_id: ReleaseId) -> None:
    """List the collars that may still hold their animals, with the cause and the last position."""
    collars = session.client.releases.list_fenced_collars(release_id, session.ranch_id)
    await session.print_items(collars, _COLLAR_COLUMNS)


@app.command("undo")
@api_command
async def undo_release(session: Session, release_id: ReleaseId, dry_run: DryRunOption = False) -> None:
    """Resume the plans of the herds that have not been fenced again. The area stays a hazard."""
    await _report_release(
        session, await session.client.releases.undo_release(release_id, dry_run=dry_run), dry_run
    )


@app.command("end")
@api_command
async def end_hazard(session: Session, release_id: ReleaseId) -> None:
    """End the hazard of a release's area. No fence changes."""
    release = await session.client.releases.end_hazard(release_id)
    session.print_result(release, f"The area of {release.name} is not a hazard now.")


async def _read_target(
    session: Session, area_path: Path | None, ranches: list[str] | None, herds: list[str] | None
) -> dict[str, Any]:
    ranch_ids = [
        ranch_id.strip() for text in ranches or () for ranch_id in text.split(",") if ranch_id.strip()
    ]
    fields: dict[str, Any] = {"ranch_ids": ranch_ids, "herds": []}
    for text in herds or ():
        ranch_id, separator, herd_id = text.partition("/")
        if not separator:
            raise CommandError(f"--herd {text!r} must have the form RANCH/HERD")
        fields["herds"].append({"ranch_id": ranch_id, "herd_id": herd_id})
    if area_path:
        area = await session.client.releases.import_area(read_upload(area_path), area_path.name)
        fields["geometry"] = area.geometry
        for note in area.notes:
            print_warning(note)
    return fields


async def _report_release(
    session: Session,
    release: CooperativeRelease,
    is_dry_run: bool,
    wait: bool = False,
    timeout_s: float | None = None,
) -> None:
    herds = format_count(len(release.herds), "herd")
    ranches = format_count(release.ranch_count, "ranch", "ranches")
    subject = "Dry run" if is_dry_run else f"Release {release.id}"
    print(
        f"{subject}: {herds} with {format_count(release.collar_count, 'collar')}, in {ranches}.", flush=True
    )
    waits = (wait or timeout_s is not None) and not is_dry_run
    if waits:
        release = await _wait_for_collars(session, release, timeout_s)
    if session.as_json:
        print_json(release)
    else:
        _print_herds(release)
    await print_warnings(None, release.warnings)
    if release.failed_ranches:
        lines = [f"ranch {ranch.ranch_id}: {ranch.message}" for ranch in release.failed_ranches]
        raise CommandError("\n".join(lines), EXIT_FAILURE)
    if waits and (count := _count_waiting_collars(release)):
        message = f"collars still fenced: {count}; list them with `cuesta emergency collars {release.id}`"
        raise CommandError(message, EXIT_FAILURE)


def _print_herds(release: CooperativeRelease) -> None:
    rows: list[list[object]] = [
        [herd.ranch_id, herd.herd_id, herd.collar_count, herd.fenced_count, herd.reason, herd.state]
        for herd in release.herds
    ]
    for herd in release.unlocated_herds:
        cause = "in the area" if herd.is_in_area else "position unknown"
        rows.append([herd.ranch_id, herd.herd_id, herd.collar_count, None, cause, "NOT RELEASED"])
    if rows:
        print_table(["Ranch", "Herd", "Collars", "Still fenced", "Reason", "State"], rows)


def _count_waiting_collars(release: CooperativeRelease) -> int:
    return sum(herd.fenced_count or 0 for herd in release.herds if herd.state in ("pending", "released"))


async def _wait_for_collars(
    session: Session, release: CooperativeRelease, timeout_s: float | None
) -> CooperativeRelease:
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + (float("inf") if timeout_s is None else timeout_s)
    with create_progress() as progress:
        task = progress.add_task("Collars without a fence")
        while (count := _count_waiting_collars(release)) and get_time() < deadline:
            progress.update(task, total=release.collar_count, completed=release.collar_count - count)
            await asyncio.sleep(min(_POLL_INTERVAL_S, deadline - get_time()))
            release = await session.client.releases.get_release(release.id)
        progress.update(task, total=release.collar_count, completed=release.collar_count - count)
    return release
