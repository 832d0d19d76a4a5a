"""``cuesta paddocks``, ``cuesta hazards`` and ``cuesta water-points``."""

from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import read_geometry, read_upload, write_output
from cuesta.cli.common.output import print_json, print_table, print_warning
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.client.ranch import RanchClient
from cuesta.schema.features import (
    ExportFormat,
    Feature,
    FeatureKind,
    FeatureRequest,
    Simplification,
    derive_feature_id,
)

_COLUMNS: Columns[Feature] = {
    "Name": lambda feature: feature.name,
    "Type": lambda feature: feature.geometry["type"],
    "Hectares": lambda feature: feature.area_ha,
}
_EXPORT_FORMATS: dict[str, ExportFormat] = {".geojson": "geojson", ".json": "geojson", ".kml": "kml"}


async def find_feature(ranch: RanchClient, kind: FeatureKind, name: str) -> Feature | None:
    """Return the feature with the name or the id ``name``."""
    matches = [feature async for feature in ranch.list_features(kind) if name in (feature.name, feature.id)]
    if len(matches) > 1:
        raise CommandError(f"{name!r} matches several ids: {', '.join(feature.id for feature in matches)}")
    return matches[0] if matches else None


async def get_feature_id(ranch: RanchClient, kind: FeatureKind, name: str) -> str:
    feature = await find_feature(ranch, kind, name)
    if feature is None:
        raise CommandError(f"the ranch has no {kind.replace('_', ' ')} named {name!r}")
    return feature.id


def _create_app(kind: FeatureKind) -> typer.Typer:
    app = typer.Typer()
    noun = kind.replace("_", " ")

    @app.command("list", help=f"List the {noun}s.")
    @api_command
    async def list_features(session: Session) -> None:
        await session.print_items((await session.select_ranch()).list_features(kind), _COLUMNS)

    @app.command("save", help=f"Create or replace a {noun}. No collar's fence changes.")
    @api_command
    async def save_feature(
        session: Session, name: str, file: Annotated[Path, typer.Argument(help="A GeoJSON geometry.")]
    ) -> None:
        request = FeatureRequest(name=name, geometry=read_geometry(file))
        ranch = await session.select_ranch()
        existing = await find_feature(ranch, kind, name)
        feature = await ranch.put_feature(kind, existing.id if existing else derive_feature_id(name), request)
        session.print_result(feature, f"Saved {noun} {name}.")

    @app.command("delete", help=f"Delete a {noun}. No collar's fence changes.")
    @api_command
    async def delete_feature(session: Session, name: str) -> None:
        ranch = await session.select_ranch()
        feature_id = await get_feature_id(ranch, kind, name)
        await ranch.delete_feature(kind, feature_id)
        session.print_result({"deleted": feature_id}, f"Deleted {noun} {name}.")

    return app


paddocks_app = _create_app("paddock")
hazards_app = _create_app("hazard")
water_points_app = _create_app("water_point")


@paddocks_app.command("import")
@api_command
async def import_paddocks(
    session: Session,
    file: Annotated[Path, typer.Argument(help="KML, KMZ, GeoJSON, a zipped shapefile, GPX or CSV.")],
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Show the result and save nothing.")] = False,
    approve_simplification: Annotated[
        bool, typer.Option("--approve-simplification", help="Accept boundaries reduced to 32 corners.")
    ] = False,
    replace: Annotated[bool, typer.Option("--replace", help="Overwrite paddocks of the same name.")] = False,
) -> None:
    """Import all paddocks of a file, or none."""
    result = await (await session.select_ranch()).import_paddocks(
        file.name,
        read_upload(file),
        dry_run=dry_run,
        approve_simplification=approve_simplification,
        replace=replace,
    )
    if session.as_json:
        print_json(result)
        return
    print_table(
        ["Name", "Hectares", "Simplification"],
        (
            [paddock.name, f"{paddock.area_ha:.2f}", _describe_simplification(paddock.simplification)]
            for paddock in result.features
        ),
    )
    for note in result.notes:
        print_warning(note)
    print(f"{'Would import' if dry_run else 'Imported'} {len(result.features)} paddocks.")


@paddocks_app.command("export")
@api_command
async def export_paddocks(
    session: Session, file: Annotated[Path, typer.Argument(help="A .geojson or .kml file to write.")]
) -> None:
    """Export all paddocks."""
    file_format = _EXPORT_FORMATS.get(file.suffix.lower())
    if file_format is None:
        raise CommandError(f"{file} must end in one of {', '.join(_EXPORT_FORMATS)}")
    write_output(file, await (await session.select_ranch()).export_paddocks(file_format))
    session.print_result({"path": file}, f"Wrote {file}.")


def _describe_simplification(simplification: Simplification | None) -> str | None:
    if simplification is None:
        return None
    return f"from {simplification.original_corner_count} corners, loses {simplification.lost_area_ha:.2f} ha"
