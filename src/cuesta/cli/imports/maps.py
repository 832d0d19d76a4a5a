"""``import`` of ``cuesta paddocks`` and of the commands for the other kinds of features."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.files import read_upload
from cuesta.cli.common.output import print_table, print_warning
from cuesta.cli.common.session import Session, api_command
from cuesta.cli.imports import flow
from cuesta.schema.features import FeatureKind
from cuesta.schema.imports import ImportedFeature, ImportResult


def create_import_command(kind: FeatureKind) -> Callable[..., None]:
    async def import_map(
        session: Session,
        file: Annotated[Path, typer.Argument(help="KML, KMZ, GeoJSON, GeoPackage, GPX, CSV, XLSX or ZIP.")],
        dry_run: flow.DryRunOption = False,
        yes: flow.YesOption = False,
        expected_changes: flow.DigestOption = None,
        name_column: flow.ColumnOption = None,
        paddocks: flow.NumbersOption = "",
        hazards: flow.NumbersOption = "",
        water_points: flow.NumbersOption = "",
        exclusion_zones: flow.NumbersOption = "",
        boundaries: flow.NumbersOption = "",
        skip: flow.NumbersOption = "",
        approve_simplification: Annotated[
            bool, typer.Option("--approve-simplification", help="Approve all repairs.")
        ] = False,
        replace: Annotated[
            bool, typer.Option("--replace", help="Approve changes to saved features.")
        ] = False,
    ) -> None:
        upload_file = partial(
            (await session.select_ranch()).import_paddocks,
            file.name,
            read_upload(file),
            default_kind=None if kind == "paddock" else kind,
            name_column=name_column,
            paddocks=paddocks,
            hazards=hazards,
            water_points=water_points,
            exclusion_zones=exclusion_zones,
            boundaries=boundaries,
            skip=skip,
            approve_simplification=approve_simplification,
            replace=replace,
        )
        await flow.ImportFlow(
            upload_file, _print_features, session.as_json, await session.select_ranch()
        ).run(dry_run, yes, expected_changes)

    return api_command(import_map)


def _print_features(result: ImportResult) -> None:
    features = sorted(result.features + result.other_features, key=lambda feature: feature.number)
    print_table(["No.", "Name", "Kind", "Status", "Hectares", "Lost", "Notes"], map(_list_cells, features))
    flow.print_counts(features)
    for kind in sorted({feature.suggested_kind for feature in features if feature.suggested_kind}):
        numbers = ",".join(str(feature.number) for feature in features if feature.suggested_kind == kind)
        print(f"Possible {kind.replace('_', ' ')}s: --{kind.replace('_', '-')}s {numbers}")
    for feature in features:
        for note in feature.notes:
            if note.code == "large_loss":
                print_warning(f"{feature.name}: {note.message}")


def _list_cells(feature: ImportedFeature) -> list[object]:
    area = feature.area_ha and f"{feature.area_ha:.2f}"
    lost_area = feature.simplification and f"{feature.simplification.lost_area_ha:.2f}"
    return [
        feature.number,
        feature.name,
        feature.kind,
        feature.status,
        area,
        lost_area,
        flow.format_notes(feature),
    ]
