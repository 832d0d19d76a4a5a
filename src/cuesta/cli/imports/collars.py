"""``cuesta collars import``."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import read_upload
from cuesta.cli.common.output import print_table
from cuesta.cli.common.session import Session, api_command
from cuesta.cli.imports import flow
from cuesta.plurals import format_count
from cuesta.schema.imports import CollarImportResult, ImportedCollar

MAX_PLAIN_ROW_COUNT = 20


@api_command
async def import_collars(
    session: Session,
    file: Annotated[Path, typer.Argument(help="CSV, XLSX, The Things Stack's JSON, or a ZIP of these.")],
    herd: Annotated[
        str | None, typer.Option(help="The herd of new collars, or of all if no column names it.")
    ] = None,
    dry_run: flow.DryRunOption = False,
    yes: flow.YesOption = False,
    expected_changes: flow.DigestOption = None,
    skip: flow.NumbersOption = "",
    dev_eui_column: flow.ColumnOption = None,
    herd_column: flow.ColumnOption = None,
    ear_tag_column: flow.ColumnOption = None,
    key_column: flow.ColumnOption = None,
    ranch_column: flow.ColumnOption = None,
    reactivate: Annotated[bool, typer.Option("--reactivate", help="Include retired collars.")] = False,
    confirm_fence_removal: Annotated[
        bool,
        typer.Option("--confirm-fence-removal", help="Let fenced collars join a herd that has no fence."),
    ] = False,
    copy_plan_from: Annotated[
        str | None, typer.Option(metavar="HERD", help="The plan for new herds.")
    ] = None,
    all_ranches: Annotated[
        bool, typer.Option("--all-ranches", help="Use only the ranch column, and create missing ranches.")
    ] = False,
    time_zone: Annotated[str | None, typer.Option(help="Required if --all-ranches creates ranches.")] = None,
) -> None:
    """Register collars, or regroup animals by ear tag, after a preview. Missing herds are created."""
    if time_zone and not all_ranches:
        raise CommandError("--time-zone requires --all-ranches")
    ranch = None if all_ranches else await session.select_ranch()
    upload_file = partial(
        partial(session.client.import_collars, time_zone=time_zone)
        if ranch is None
        else ranch.import_collars,
        read_upload(file),
        herd_id=herd,
        skip=skip,
        dev_eui_column=dev_eui_column,
        herd_column=herd_column,
        ear_tag_column=ear_tag_column,
        key_column=key_column,
        ranch_column=ranch_column,
        reactivate=reactivate,
        confirm_fence_removal=confirm_fence_removal,
        copy_plan_from=copy_plan_from,
    )
    await flow.ImportFlow(upload_file, _print_rows, session.as_json, ranch).run(
        dry_run, yes, expected_changes
    )


def _print_rows(result: CollarImportResult) -> None:
    rows = [row for row in result.rows if row.notes or row.number <= MAX_PLAIN_ROW_COUNT]
    print_table(
        ["No.", "Line", "DevEUI", "Ear tag", "Ranch", "Herd", "Status", "Notes"], map(_list_cells, rows)
    )
    if omitted_count := len(result.rows) - len(rows):
        omitted_rows = format_count(omitted_count, "new or unchanged row")
        print(f"... and {omitted_rows} with no note. --json lists them.")
    flow.print_counts(result.rows)


def _list_cells(row: ImportedCollar) -> list[object]:
    line = f"{row.sheet!r}:{row.line_number}" if row.sheet else row.line_number
    values = (row.dev_eui, row.animal_id, row.ranch_id, row.herd_id)
    # An unusable row can contain control characters.
    cells = [value if value is None or value.isprintable() else repr(value) for value in values]
    return [row.number, line, *cells, row.status, flow.format_notes(row)]
