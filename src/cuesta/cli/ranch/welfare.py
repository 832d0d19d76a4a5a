"""``cuesta welfare``: the cues and pulses of animals."""

from datetime import date, datetime
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.session import Session, api_command
from cuesta.schema.base import MAX_PAGE_SIZE
from cuesta.schema.welfare import StimulusCounts

app = typer.Typer()

HerdOption = Annotated[str | None, typer.Option(help="Only the time in this herd.")]
AnimalOption = Annotated[
    str | None, typer.Option(metavar="EAR_TAG", help="Only this animal, or this DevEUI.")
]
StartOption = Annotated[
    datetime | None, typer.Option("--from", formats=["%Y-%m-%d"], help="The first day. Default: 30 days.")
]
EndOption = Annotated[
    datetime | None, typer.Option("--to", formats=["%Y-%m-%d"], help="The last day. Default: today.")
]

_COUNT_HEADERS = "Cues", "Pulses", "Hours not covered"


@app.command("days")
@api_command
async def list_days(
    session: Session,
    herd: HerdOption = None,
    animal: AnimalOption = None,
    start: StartOption = None,
    end: EndOption = None,
) -> None:
    """Show the cues and pulses of each day, for the ranch, a herd or an animal."""
    welfare = (await session.select_ranch()).welfare
    record = await welfare.get_stimuli(*_convert_days(start, end), herd_id=herd, animal=animal)
    if session.as_json:
        print_json(record)
        return
    rows = [
        (day.date, *_format_counts(day), f"{day.counted_animal_count} of {day.animal_count}")
        for day in record.items
    ]
    total = "Total", *_format_counts(record.total), ""
    print_table(["Day", *_COUNT_HEADERS, "Animals counted"], [*rows, total] if rows else [])
    if learning := record.learning:
        first, latest = learning.first_pulse_ratio, learning.latest_pulse_ratio
        ratios = f"{first:.0%} of the cues at first, and {latest:.0%} lately"
        print(f"{learning.state.replace('_', ' ').capitalize()}: a pulse followed {ratios}.")


@app.command("animals")
@api_command
async def list_animals(
    session: Session,
    herd: HerdOption = None,
    start: StartOption = None,
    end: EndOption = None,
    limit: Annotated[int, typer.Option(min=1, max=MAX_PAGE_SIZE, help="The most animals to show.")] = 100,
) -> None:
    """Show each animal's cues and pulses, those with the most pulses first."""
    welfare = (await session.select_ranch()).welfare
    record = await welfare.get_stimuli(*_convert_days(start, end), herd_id=herd, limit=limit)
    if session.as_json:
        print_json(record.animals)
        return
    rows = (
        (animal.animal_id, animal.dev_eui, animal.herd_id, *_format_counts(animal))
        for animal in record.animals
    )
    print_table(["Ear tag", "DevEUI", "Herd", *_COUNT_HEADERS], rows)
    if record.has_more_animals:
        print("There are more animals: raise --limit, or use `cuesta welfare export`.")


@app.command("export")
@api_command
async def export_stimuli(
    session: Session,
    file: Annotated[Path, typer.Argument(help="The CSV to write.")],
    herd: HerdOption = None,
    animal: AnimalOption = None,
    start: StartOption = None,
    end: EndOption = None,
) -> None:
    """Write the cues and pulses of each animal and day as CSV."""
    welfare = (await session.select_ranch()).welfare
    write_output(file, await welfare.export_stimuli(*_convert_days(start, end), herd_id=herd, animal=animal))
    session.print_result({"path": file}, f"Wrote {file}.")


def _convert_days(start: datetime | None, end: datetime | None) -> tuple[date | None, date | None]:
    return start and start.date(), end and end.date()


def _format_counts(counts: StimulusCounts) -> tuple[object, object, str]:
    hours = f"{counts.unknown_s / 3600:.1f}"
    if counts.cue_count is None:
        label = "unknown" if counts.is_reported else "not reported"
        return label, label, hours
    return counts.cue_count, counts.pulse_count, hours
