"""``cuesta herds``. Without a subcommand, it lists them."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.common.warnings import print_warnings
from cuesta.cli.ranch.review import (
    CollarsArgument,
    ConfirmRemovalOption,
    DigestOption,
    DryRunOption,
    Review,
    YesOption,
    run_change,
)
from cuesta.cli.ranch.rollout import TimeoutOption, WaitOption, WaitOptions, run_edit
from cuesta.schema.herds import Herd, HerdCreation, HerdJoin, HerdMerge
from cuesta.schema.warnings import SEVERITIES

app = typer.Typer()

_HERD_COLUMNS: Columns[Herd] = {
    "Herd": lambda herd: herd.id,
    "Readiness": lambda herd: herd.readiness + (" (released)" if herd.is_released else ""),
    "Confirmed": lambda herd: f"{herd.ready_count}/{herd.collar_count}" if herd.current_edit else None,
    "Inside": lambda herd: herd.inside_count or None,
    "In previous": lambda herd: herd.previous_count or None,
    "Unfenced": lambda herd: herd.unfenced_count or None,
    "Escaped": lambda herd: herd.escaped_count or None,
    "Penned": lambda herd: herd.penned_count or None,
    "Version": lambda herd: herd.version,
    "Paddock": lambda herd: herd.current_edit and herd.current_edit.paddock_name,
    "Edit": lambda herd: herd.current_edit and herd.current_edit.id,
    "Next move": lambda herd: herd.scheduled_edits[0].activate_at if herd.scheduled_edits else None,
    "Stored until": lambda herd: herd.stored_until,
}


@app.command("list")
@api_command
async def list_herds(session: Session) -> None:
    """List the herds with their readiness, their current fence and their next scheduled move."""
    ranch = await session.select_ranch()
    herds = [herd async for herd in ranch.list_herds(move_limit=None if session.as_json else 1)]
    if not session.as_json:
        warnings = [warning for herd in herds for warning in herd.warnings]
        await print_warnings(ranch, sorted(warnings, key=lambda warning: SEVERITIES.index(warning.severity)))
    await session.print_items(herds, _HERD_COLUMNS, ranch)


@app.command("create")
@app.command("split")
@api_command
async def create_herd(
    session: Session,
    herd: Annotated[str, typer.Argument(help="The new herd.")],
    collars: Annotated[list[str] | None, typer.Argument(help="DevEUIs or ear tags.")] = None,
    copy_plan_from: Annotated[
        str | None, typer.Option(metavar="HERD", help="By default, the collars' own.")
    ] = None,
    confirm: ConfirmRemovalOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Create a herd. Collars that form it keep their fence and plan."""
    request = HerdCreation(
        id=herd, dev_euis=collars or None, copy_plan_from=copy_plan_from, confirm_fence_removal=confirm
    )
    await run_change(session, lambda ranch: ranch.create_herd(request), Review(dry_run, yes, digest))


@app.command("add")
@api_command
async def join_herd(
    session: Session,
    herd: str,
    collars: CollarsArgument,
    confirm: ConfirmRemovalOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Move collars into an existing herd, whose fence and plan they get."""
    request = HerdJoin(dev_euis=collars, confirm_fence_removal=confirm)
    await run_change(session, lambda ranch: ranch.join_herd(herd, request), Review(dry_run, yes, digest))


@app.command("merge")
@api_command
async def merge_herds(
    session: Session,
    herd: Annotated[str, typer.Argument(help="The herd that remains, with its fence and plan.")],
    others: Annotated[list[str], typer.Argument(help="The herds that join it.")],
    confirm: ConfirmRemovalOption = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
) -> None:
    """Move all collars of other herds into a herd, and delete those herds."""
    request = HerdMerge(herd_ids=others, confirm_fence_removal=confirm)
    await run_change(session, lambda ranch: ranch.merge_herds(herd, request), Review(dry_run, yes, digest))


@app.command("rename")
@api_command
async def rename_herd(session: Session, herd: str, new_id: str) -> None:
    """Give a herd another id. Its fence, plan and history stay."""
    summary = f"Renamed herd {herd} to {new_id}."
    await run_change(
        session,
        lambda ranch: ranch.rename_herd(herd, new_id),
        Review(is_dry_run=False, accepts_risks=True),
        summary,
    )


@app.command("delete")
@api_command
async def delete_herd(
    session: Session, herd: str, dry_run: DryRunOption = False, yes: YesOption = False
) -> None:
    """Delete a herd that has no active collars."""
    await run_change(
        session, lambda ranch: ranch.delete_herd(herd), Review(dry_run, yes), f"Deleted herd {herd}."
    )


@app.command("undo")
@api_command
async def undo_last_change(
    session: Session,
    herd: str,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Undo the herd's latest change, for this herd alone. Repeat it to undo earlier ones."""
    review = Review(dry_run, yes, digest)
    options = WaitOptions(wait, timeout_s)
    await run_edit(session, lambda ranch: ranch.undo_herd_change(herd), review, options)
