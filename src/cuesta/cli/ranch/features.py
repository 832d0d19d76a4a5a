"""``cuesta paddocks``, ``cuesta hazards``, ``cuesta water-points`` and ``cuesta boundaries``."""

from collections.abc import Sequence
from difflib import get_close_matches
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import read_geometry, write_output
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.imports.maps import create_import_command
from cuesta.cli.ranch.review import DryRunOption, Review, YesOption, run_change
from cuesta.client.ranch import RanchClient
from cuesta.schema.features import (
    COLLECTION_PATHS,
    ExportFormat,
    Feature,
    FeatureKind,
    FeatureRequest,
    derive_feature_id,
)

_COLUMNS: Columns[Feature] = {
    "Name": lambda feature: feature.name,
    "Type": lambda feature: feature.geometry["type"],
    "Hectares": lambda feature: feature.area_ha,
}
_EXPORT_FORMATS: dict[str, ExportFormat] = {".geojson": "geojson", ".json": "geojson", ".kml": "kml"}


def _find_feature(features: Sequence[Feature], name: str) -> Feature | None:
    """Return the feature with the name or the id ``name``."""
    matches = [feature for feature in features if name in (feature.name, feature.id)]
    if len(matches) > 1:
        raise CommandError(f"{name!r} matches several ids: {', '.join(feature.id for feature in matches)}")
    return matches[0] if matches else None


def _select_replaced_feature(features: Sequence[Feature], name: str) -> Feature | None:
    """An id can be a feature's former name, so it selects only among features that share a name."""
    feature = _find_feature(features, name)
    if (
        feature
        and feature.name != name
        and sum(other_feature.name == feature.name for other_feature in features) == 1
    ):
        raise CommandError(
            f"{name!r} is the id of {feature.name!r}; give that name to replace it, or choose another name"
        )
    return feature


async def get_feature_id(ranch: RanchClient, kind: FeatureKind, name: str) -> str:
    features = [feature async for feature in ranch.list_features(kind)]
    if feature := _find_feature(features, name):
        return feature.id
    names = {other_feature.name.casefold(): other_feature.name for other_feature in features}
    closest = ", ".join(repr(names[match]) for match in get_close_matches(name.casefold(), names, cutoff=0))
    message = f"the ranch has no {kind.replace('_', ' ')} named {name!r}"
    raise CommandError(f"{message}; the closest names: {closest}" if closest else message)


def _create_app(kind: FeatureKind) -> typer.Typer:
    app = typer.Typer()
    noun, plural = kind.replace("_", " "), COLLECTION_PATHS[kind].replace("-", " ")

    @app.command("list", help=f"List the {plural}.")
    @api_command
    async def list_features(session: Session) -> None:
        await session.print_items((await session.select_ranch()).list_features(kind), _COLUMNS)

    @app.command("save", help=f"Create or replace a {noun}. No collar's fence changes.")
    @api_command
    async def save_feature(
        session: Session,
        name: str,
        file: Annotated[Path, typer.Argument(help="A GeoJSON geometry.")],
        dry_run: DryRunOption = False,
        yes: YesOption = False,
    ) -> None:
        geometry = read_geometry(file)
        features = [feature async for feature in (await session.select_ranch()).list_features(kind)]
        if existing := _select_replaced_feature(features, name):
            feature_id = existing.id
            request = FeatureRequest(
                name=existing.name, geometry=geometry, expected_revision=existing.revision
            )
        else:
            request = FeatureRequest(name=name, geometry=geometry)
            feature_id = derive_feature_id(name, {other_feature.id for other_feature in features})
        await run_change(
            session,
            lambda operations: operations.put_feature(kind, feature_id, request),
            Review(dry_run, yes),
            f"Saved {noun} {name}.",
        )

    @app.command("delete", help=f"Delete a {noun}. No collar's fence changes.")
    @api_command
    async def delete_feature(
        session: Session, name: str, dry_run: DryRunOption = False, yes: YesOption = False
    ) -> None:
        ranch = await session.select_ranch()
        feature_id = await get_feature_id(ranch, kind, name)
        await run_change(
            session,
            lambda operations: operations.delete_feature(kind, feature_id),
            Review(dry_run, yes),
            f"Deleted {noun} {name}.",
            deleted=feature_id,
        )

    app.command("import", help=f"Import the {plural} of a map, after a preview.")(create_import_command(kind))

    @app.command("export", help=f"Export all {plural}.")
    @api_command
    async def export_features(
        session: Session,
        file: Annotated[Path, typer.Argument(help="A .geojson or .kml file to write.")],
        whole_map: Annotated[bool, typer.Option("--whole-map", help="Export all kinds of features.")] = False,
    ) -> None:
        file_format = _EXPORT_FORMATS.get(file.suffix.lower())
        if file_format is None:
            raise CommandError(f"{file} must end in one of {', '.join(_EXPORT_FORMATS)}")
        ranch = await session.select_ranch()
        write_output(file, await ranch.export_features(None if whole_map else kind, file_format))
        session.print_result({"path": file}, f"Wrote {file}.")

    return app


paddocks_app = _create_app("paddock")
hazards_app = _create_app("hazard")
water_points_app = _create_app("water_point")
boundaries_app = _create_app("boundary")
