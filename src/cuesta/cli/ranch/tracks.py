"""``cuesta tracks``: where an animal was."""

from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.periods import FromOption, ToOption, parse_period
from cuesta.cli.common.session import Session, api_command, format_value, get_time_zone
from cuesta.plurals import format_count
from cuesta.schema.tracks import TrackFormat, TrackSettingsRequest

app = typer.Typer()

AnimalArgument = Annotated[str, typer.Argument(metavar="ANIMAL", help="An ear tag, or a collar's DevEUI.")]

_FORMATS: dict[str, TrackFormat] = {".geojson": "geojson", ".json": "geojson", ".gpx": "gpx", ".csv": "csv"}


@app.command("show")
@api_command
async def show_track(
    session: Session, animal: AnimalArgument, start: FromOption = None, end: ToOption = None
) -> None:
    """List an animal's positions, with its fence and the gaps. By default, those of the last 24 hours."""
    ranch = await session.select_ranch()
    track = await ranch.get_track(animal, *parse_period(start, end))
    if session.as_json:
        print_json(track)
        return
    time_zone = await get_time_zone(ranch)
    names: dict[int | None, str] = {fence.version: fence.paddock_name or "unnamed" for fence in track.fences}
    rows: list[tuple[datetime, object, object, object, object]] = [
        (point.time, f"{latitude:.5f}", f"{longitude:.5f}", point.dev_eui, names.get(point.fence_version))
        for point in track.items
        for longitude, latitude in [(point.position.longitude, point.position.latitude)]
    ]
    rows += [
        (gap.started_at, None, None, None, f"no position until {format_value(gap.ended_at, time_zone)}")
        for gap in track.gaps
    ]
    rows.sort(key=lambda row: row[0])
    print_table(
        ["Time", "Latitude", "Longitude", "Collar", "Fence"],
        ([format_value(time, time_zone), *cells] for time, *cells in rows),
    )


@app.command("export")
@api_command
async def export_track(
    session: Session,
    animal: AnimalArgument,
    file: Annotated[Path, typer.Argument(help="A .geojson, .gpx or .csv file to write.")],
    start: FromOption = None,
    end: ToOption = None,
) -> None:
    """Write an animal's track. By default, that of the last 24 hours."""
    if (file_format := _FORMATS.get(file.suffix.lower())) is None:
        raise CommandError(f"{file} must end in one of {', '.join(_FORMATS)}")
    ranch = await session.select_ranch()
    write_output(file, await ranch.land.export_track(animal, file_format, *parse_period(start, end)))
    session.print_result({"path": file}, f"Wrote {file}.")


@app.command("retention")
@api_command
async def set_retention(
    session: Session,
    days: Annotated[int | None, typer.Argument(help="The new retention. Requires an owner.")] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Confirm the deletion of older positions.")] = False,
) -> None:
    """Show or set for how many days the ranch keeps positions."""
    land = (await session.select_ranch()).land
    settings = await land.get_track_settings()
    if days is not None:
        request = TrackSettingsRequest(retention_days=days)
        if days < settings.retention_days and not yes:
            age = format_count(days, "day")
            raise CommandError(f"this deletes all positions that are older than {age}; confirm with --yes")
        settings = await land.put_track_settings(request)
    session.print_result(settings, f"Positions are kept for {format_count(settings.retention_days, 'day')}.")
