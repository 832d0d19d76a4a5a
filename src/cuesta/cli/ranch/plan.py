"""``cuesta plan``: a herd's pending moves as a whole."""

from collections.abc import Sequence
from datetime import datetime, timedelta, tzinfo
from pathlib import Path
from typing import Annotated, Any

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.files import read_json_object
from cuesta.cli.common.output import print_json, print_table
from cuesta.cli.common.session import Session, api_command, format_value, get_time_zone, parse_time
from cuesta.cli.common.warnings import describe_moves, print_warnings
from cuesta.cli.ranch.features import get_feature_id
from cuesta.cli.ranch.review import DigestOption, DryRunOption, Review, YesOption, run_change
from cuesta.cli.ranch.rollout import describe_progress
from cuesta.schema.edits import Edit
from cuesta.schema.herds import Plan, PlanMove, PlanRequest
from cuesta.schema.strips import StripRequest

app = typer.Typer()

StartOption = Annotated[str, typer.Option("--from", metavar="TIME", help="Of the first new move.")]
IntervalOption = Annotated[float, typer.Option(min=0.01, max=366, help="Days from one move to the next.")]


@app.command("show")
@api_command
async def show_plan(session: Session, herd: str) -> None:
    """Show a herd's fence and pending moves. `cuesta plan set` reads the output of --json."""
    ranch = await session.select_ranch()
    plan = await ranch.get_plan(herd)
    if session.as_json:
        print_json(plan)
        return
    time_zone = await get_time_zone(ranch)
    await print_warnings(ranch, plan.warnings)
    entries = [
        ("now", plan.current_edit),
        *((format_value(move.activate_at, time_zone), move) for move in plan.moves),
    ]
    print_table(
        ["From", "Paddock", "Kind", "Edit", "Progress", "Warnings"],
        (
            [time, edit.paddock_name, edit.kind, edit.id, describe_progress(edit), _list_codes(edit)]
            for time, edit in entries
            if edit
        ),
    )
    if plan.suspended_moves:
        print(f"Suspended by the emergency release: {describe_moves(plan.suspended_moves, time_zone)}.")


def _list_codes(edit: Edit) -> str | None:
    return ", ".join(dict.fromkeys(warning.code for warning in edit.warnings)) or None


@app.command("set")
@api_command
async def set_plan(
    session: Session,
    herd: str,
    file: Annotated[Path, typer.Argument(help='JSON: {"moves": [...]}.')],
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Replace all of a herd's pending moves."""
    request = PlanRequest.model_validate(read_json_object(file))
    await run_change(session, lambda ranch: ranch.put_plan(herd, request), Review(dry_run, yes, digest))


@app.command("postpone")
@api_command
async def postpone_plan(
    session: Session,
    herd: str,
    days: Annotated[float, typer.Option(min=-366, max=366, help="Negative brings the moves forward.")] = 1,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Shift all pending moves. Whole days keep their local time across a clock change."""
    ranch = await session.select_ranch()
    plan = await _fetch_changeable_plan(session, herd)
    time_zone = await get_time_zone(ranch)
    moves = [
        PlanMove(
            id=move.id, activate_at_local=_convert_to_local(move.activate_at, time_zone) + timedelta(days)
        )
        for move in plan.moves
        if move.activate_at
    ]
    request = _build_request(plan, moves)
    await run_change(
        session, lambda operations: operations.put_plan(herd, request), Review(dry_run, yes, digest)
    )


@app.command("stop")
@api_command
async def stop_plan(
    session: Session,
    herd: str,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Cancel all pending moves. The herd keeps the fence that is due."""
    request = PlanRequest(moves=[])
    await run_change(session, lambda ranch: ranch.put_plan(herd, request), Review(dry_run, yes, digest))


@app.command("update")
@api_command
async def update_plan(
    session: Session,
    herd: str,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Give the pending moves into redrawn paddocks the outlines that those have now."""
    plan = await _fetch_changeable_plan(session, herd)
    request = _build_request(plan, [_follow_paddock(move) for move in plan.moves])
    await run_change(session, lambda ranch: ranch.put_plan(herd, request), Review(dry_run, yes, digest))


async def _fetch_changeable_plan(session: Session, herd_id: str) -> Plan:
    plan = await (await session.select_ranch()).get_plan(herd_id)
    if not plan.moves and any(move.activate_at for move in plan.suspended_moves):
        raise CommandError(
            f"the emergency release has suspended the moves of herd {herd_id!r}, and they are unchanged. "
            "Undo the release and then change them, or replace them with `cuesta plan set` or `stop`."
        )
    return plan


def _build_request(plan: Plan, moves: list[PlanMove]) -> PlanRequest:
    return PlanRequest(moves=moves, version=plan.version, suspended_moves=plan.suspended_moves)


def _follow_paddock(move: Edit) -> PlanMove:
    paddock_ids = (
        warning.parameters["paddock_id"] for warning in move.warnings if warning.code == "paddock_changed"
    )
    return PlanMove(
        id=move.id,
        paddock_id=next(paddock_ids, None),
        activate_at=move.activate_at,
        urgent=move.urgent,
        handover=move.handover,
    )


@app.command("rotate")
@api_command
async def add_rotation(
    session: Session,
    herd: str,
    paddocks: Annotated[list[str], typer.Argument(help="Saved paddocks, in grazing order.")],
    start: StartOption,
    every_days: IntervalOption = 1,
    rounds: Annotated[int, typer.Option(min=1, max=1000, help="How often to go through them.")] = 1,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Add moves through a series of paddocks."""
    ranch = await session.select_ranch()
    fences = [{"paddock_id": await get_feature_id(ranch, "paddock", paddock)} for paddock in paddocks]
    await _add_moves(session, herd, fences * rounds, start, every_days, Review(dry_run, yes, digest))


@app.command("strips")
@api_command
async def add_strips(
    session: Session,
    herd: str,
    paddock: str,
    count: Annotated[int, typer.Option(help="The number of strips.")],
    bearing: Annotated[float, typer.Option(help="Where they advance, in degrees: 0 is north, 90 east.")],
    start: StartOption,
    every_days: IntervalOption = 1,
    back_fence: Annotated[bool, typer.Option(help="Close the strips already grazed.")] = True,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Add moves through a paddock that is cut into strips of equal area."""
    ranch = await session.select_ranch()
    request = StripRequest(count=count, bearing_deg=bearing, back_fence=back_fence)
    strips = await ranch.cut_strips(await get_feature_id(ranch, "paddock", paddock), request)
    fences = [{"geometry": strip.geometry, "paddock_name": strip.name} for strip in strips]
    await _add_moves(session, herd, fences, start, every_days, Review(dry_run, yes, digest))


async def _add_moves(
    session: Session,
    herd: str,
    fences: Sequence[dict[str, Any]],
    start: str,
    interval_days: float,
    review: Review,
) -> None:
    ranch = await session.select_ranch()
    plan = await ranch.get_plan(herd)
    first_time = parse_time(start)
    # An offset applies to the first move only, so that the others keep its local time across a clock change.
    local_start = (
        _convert_to_local(first_time, await get_time_zone(ranch)) if first_time.tzinfo else first_time
    )
    times = [first_time, *(local_start + index * timedelta(interval_days) for index in range(1, len(fences)))]
    moves = [PlanMove(id=move.id, activate_at=move.activate_at) for move in plan.moves]
    moves += [
        PlanMove.model_validate({**fence, "activate_at" if time.tzinfo else "activate_at_local": time})
        for fence, time in zip(fences, times, strict=True)
    ]
    request = _build_request(plan, moves)
    await run_change(session, lambda operations: operations.put_plan(herd, request), review)


def _convert_to_local(time: datetime, time_zone: tzinfo) -> datetime:
    return time.astimezone(time_zone).replace(tzinfo=None)
