"""``cuesta grazing``: which herds grazed which paddocks, and for how long those have rested."""

from datetime import date
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_warning
from cuesta.cli.common.periods import FromOption, ToOption, parse_period
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.client.land import LandClient
from cuesta.schema.grazing import GrazingRecord, GrazingRecords, GrazingSummary, PaddockGrazing

app = typer.Typer()

CsvOption = Annotated[Path | None, typer.Option("--csv", metavar="FILE", help="Write a CSV file instead.")]
PaddockOption = Annotated[str | None, typer.Option(help="Only this paddock, by its name or id.")]

_SUMMARY_COLUMNS: Columns[PaddockGrazing] = {
    "Paddock": lambda item: item.paddock_name or item.paddock_id,
    "Hectares": lambda item: item.area_ha,
    "Animals": lambda item: item.animal_count,
    "Days of rest": lambda item: item.rest_days,
    "Periods": lambda item: item.period_count,
    "Days grazed": lambda item: item.grazed_days,
    "Animal-days/ha": lambda item: item.animal_days_per_ha,
    "Herds": lambda item: ", ".join(item.herd_ids) or None,
}
_RECORD_COLUMNS: Columns[GrazingRecord] = {
    "Paddock": lambda item: item.paddock_name or item.paddock_id,
    "Herd": lambda item: item.herd_id,
    "From": lambda item: item.started_at,
    "Until": lambda item: item.ended_at,
    "Animals": lambda item: item.animal_count,
    "Animal-days/ha": lambda item: item.animal_days_per_ha,
    "Days of rest before": lambda item: item.rest_days,
    "Uncertain": lambda item: item.is_uncertain or None,
}


@app.command("summary")
@api_command
async def show_summary(
    session: Session, start: FromOption = None, end: ToOption = None, csv_file: CsvOption = None
) -> None:
    """List each paddock's days of rest and its totals. By default, those of the last year."""
    land, period = (await session.select_ranch()).land, parse_period(start, end)
    if csv_file:
        return _write_csv(session, csv_file, await land.export_grazing("summary", *period))
    summary = await land.get_grazing_summary(*period)
    if session.as_json:
        return print_json(summary)
    await session.print_items(summary.items, _SUMMARY_COLUMNS)
    if unfenced_days := round(summary.unfenced_animal_days, 1):
        print(f"Animal-days with no fence, which count for no paddock: {unfenced_days}")
    return _warn_of_missing_history(summary)


@app.command("records")
@api_command
async def list_records(
    session: Session,
    start: FromOption = None,
    end: ToOption = None,
    paddock: PaddockOption = None,
    herd: Annotated[str | None, typer.Option(help="Only this herd.")] = None,
    csv_file: CsvOption = None,
) -> None:
    """List the periods in which each herd was in each paddock. By default, those of the last year."""
    ranch, period = await session.select_ranch(), parse_period(start, end)
    land = ranch.land
    paddock_id = await _find_paddock_id(land, paddock, period)
    if csv_file:
        content = await land.export_grazing("records", *period, paddock_id=paddock_id, herd_id=herd)
        return _write_csv(session, csv_file, content)
    records = await land.list_grazing_records(*period, paddock_id=paddock_id, herd_id=herd)
    if session.as_json:
        return print_json(records)
    await session.print_items(records.items, _RECORD_COLUMNS, ranch)
    return _warn_of_missing_history(records)


@app.command("map")
@api_command
async def export_map(
    session: Session,
    file: Annotated[Path, typer.Argument(help="The CSV file to write.")],
    start: FromOption = None,
    end: ToOption = None,
    paddock: PaddockOption = None,
) -> None:
    """Write the number of positions in each cell of a grid."""
    land, period = (await session.select_ranch()).land, parse_period(start, end)
    paddock_id = await _find_paddock_id(land, paddock, period)
    _write_csv(session, file, await land.export_grazing("map", *period, paddock_id=paddock_id))


async def _find_paddock_id(
    land: LandClient, name: str | None, period: tuple[date | None, date | None]
) -> str | None:
    if name is None:
        return None
    items = (await land.get_grazing_summary(*period)).items
    paddock_ids = [
        paddock.paddock_id for paddock in items if name in (paddock.paddock_id, paddock.paddock_name)
    ]
    if not paddock_ids:
        raise CommandError(f"no paddock {name!r} is on the map, or was grazed in this period")
    if len(paddock_ids) > 1 and name not in paddock_ids:
        raise CommandError(f"{name!r} matches several ids: {', '.join(paddock_ids)}")
    return name if name in paddock_ids else paddock_ids[0]


def _write_csv(session: Session, path: Path, content: bytes) -> None:
    write_output(path, content)
    session.print_result({"path": path}, f"Wrote {path}.")


def _warn_of_missing_history(result: GrazingRecords | GrazingSummary) -> None:
    if result.known_since:
        print_warning(f"the history before {result.known_since:%Y-%m-%d} was pruned")
    if any(record.is_uncertain for record in result.items):
        print_warning("a restore has lost the moves of a part of this period")
