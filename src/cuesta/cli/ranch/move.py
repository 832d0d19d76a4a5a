"""``cuesta move``: saves an edit."""

from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import read_geometry
from cuesta.cli.common.output import print_json
from cuesta.cli.common.session import Session, api_command, build_time_field
from cuesta.cli.common.warnings import print_warnings
from cuesta.cli.ranch.features import get_feature_id
from cuesta.cli.ranch.review import DigestOption, DryRunOption, Review, YesOption
from cuesta.cli.ranch.rollout import (
    ProofOption,
    ScheduledMovesOption,
    TimeoutOption,
    WaitOption,
    WaitOptions,
    print_summary,
    report_rollout,
)
from cuesta.client.ranch import RanchClient
from cuesta.schema.edits import EditPreview, EditRequest, TransitMovePreview, TransitMoveRequest


@api_command
async def move_animals(
    session: Session,
    herd: Annotated[str | None, typer.Argument(help="The herd to move.")] = None,
    collars: Annotated[
        list[str] | None, typer.Option("--collar", metavar="DEV_EUI", help="Or an ear tag. Repeatable.")
    ] = None,
    paddock: Annotated[str | None, typer.Option("--to", metavar="PADDOCK", help="A saved paddock.")] = None,
    geometry: Annotated[Path | None, typer.Option(metavar="FILE", help="A GeoJSON Polygon.")] = None,
    no_fence: Annotated[bool, typer.Option("--no-fence", help="Remove the fence.")] = False,
    at: Annotated[
        str | None,
        typer.Option(
            metavar="TIME", help="Such as 2030-05-01T06:00; without an offset, in the ranch's zone."
        ),
    ] = None,
    transit: Annotated[
        bool, typer.Option("--transit", help="Until --at, apply a fence that covers both paddocks.")
    ] = False,
    transit_from: Annotated[str | None, typer.Option(metavar="TIME", help="When that fence starts.")] = None,
    until: Annotated[
        str | None, typer.Option(metavar="TIME", help="When --collar follows its herd again.")
    ] = None,
    replace_individual_fences: Annotated[
        bool, typer.Option("--replace-individual-fences", help="Move the herd's penned animals too.")
    ] = False,
    urgent: Annotated[bool, typer.Option("--urgent", help="Deliver before other edits.")] = False,
    handover: Annotated[
        bool | None,
        typer.Option(
            "--handover/--no-handover",
            help="Keep the previous fence open until each animal has entered. By default, where they join.",
        ),
    ] = None,
    scheduled_moves: ScheduledMovesOption = None,
    expected_version: Annotated[int | None, typer.Option(help="Fail if the latest edit has another.")] = None,
    confirm_far_fence: Annotated[
        bool, typer.Option("--confirm-far-fence", help="Accept a fence far from the animals.")
    ] = False,
    confirm_hazard_crossing: Annotated[
        bool, typer.Option("--confirm-hazard-crossing", help="Accept a transit fence across a hazard.")
    ] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
    proof_path: ProofOption = None,
) -> None:
    """Assign a fence to a herd or to single collars, now or at a given time, or remove their fence."""
    if (herd is None) == (collars is None):
        raise CommandError("exactly one of HERD and --collar is required")
    if [paddock is not None, geometry is not None, no_fence].count(True) != 1:
        raise CommandError("exactly one of --to, --geometry and --no-fence is required")
    if transit_from is not None and not transit:
        raise CommandError("--transit-from requires --transit")
    ranch = await session.select_ranch()
    request = (TransitMoveRequest if transit else EditRequest).model_validate(
        {
            "herd_id": herd,
            "dev_euis": collars,
            "urgent": urgent,
            "handover": handover,
            "scheduled_moves": scheduled_moves,
            "expected_version": expected_version,
            "confirm_far_fence": confirm_far_fence,
            "individual_fences": "replace" if replace_individual_fences else "keep",
            **({"confirm_hazard_crossing": confirm_hazard_crossing} if transit else {}),
            **build_time_field("activate_at", at),
            **build_time_field("transit_start_at", transit_from),
            **build_time_field("until", until),
            **await _resolve_fence(ranch, paddock, geometry),
        }
    )
    if dry_run:
        await _preview_move(session, ranch, request)
    else:
        review = Review(dry_run, yes, digest)
        await _save_move(session, ranch, request, review, WaitOptions(wait, timeout_s, proof_path))


async def _resolve_fence(ranch: RanchClient, paddock: str | None, geometry: Path | None) -> dict[str, object]:
    if paddock is not None:
        return {"paddock_id": await get_feature_id(ranch, "paddock", paddock)}
    return {"geometry": None if geometry is None else read_geometry(geometry)}


async def _preview_move(session: Session, ranch: RanchClient, request: EditRequest) -> None:
    result: TransitMovePreview | EditPreview
    if isinstance(request, TransitMoveRequest):
        result = move = await ranch.preview_transit_move(request)
        previews = [move.transit, move.destination.model_copy(update={"changes": move.changes})]
    else:
        result = preview = await ranch.preview_edit(request)
        previews = [preview]
    if session.as_json:
        print_json(result)
        return
    await print_warnings(ranch, result.warnings)
    for preview in previews:
        await print_summary(ranch, preview)


async def _save_move(
    session: Session, ranch: RanchClient, request: EditRequest, review: Review, options: WaitOptions
) -> None:
    if isinstance(request, TransitMoveRequest):
        move = await review.run(session, lambda operations: operations.save_transit_move(request))
        if not session.as_json:
            await print_summary(ranch, move.destination)
        # The herd can start to move once it has the transit fence.
        edit = move.transit.model_copy(update={"changes": move.changes})
    else:
        edit = await review.run(session, lambda operations: operations.save_edit(request))
    await report_rollout(session, ranch, edit, options)
