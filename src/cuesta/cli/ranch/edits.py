"""``cuesta edits``: history, progress, undo and cancellation."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command, take_items
from cuesta.cli.common.warnings import print_warnings
from cuesta.cli.ranch.review import DigestOption, DryRunOption, Review, YesOption
from cuesta.cli.ranch.rollout import (
    ScheduledMovesOption,
    TimeoutOption,
    WaitOption,
    WaitOptions,
    describe_progress,
    report_rollout,
    run_edit,
)
from cuesta.schema.edits import CollarProgress, Edit

app = typer.Typer()

_EDIT_COLUMNS: Columns[Edit] = {
    "Id": lambda edit: edit.id,
    "Version": lambda edit: edit.version,
    "Saved": lambda edit: edit.created_at,
    "Author": lambda edit: edit.author,
    "Kind": lambda edit: edit.kind,
    "Herd": lambda edit: edit.herd_id,
    "Paddock": lambda edit: edit.paddock_name,
    "Activates": lambda edit: edit.activate_at,
    "Progress": describe_progress,
}
_COLLAR_COLUMNS: Columns[CollarProgress] = {
    "DevEUI": lambda collar: collar.dev_eui,
    "Ear tag": lambda collar: collar.animal_id,
    "State": lambda collar: collar.state + (" (may still switch)" if collar.may_still_switch else ""),
    "Confirmed": lambda collar: collar.confirmed_at,
    "Last contact": lambda collar: collar.last_contact_at,
    "Position": lambda collar: collar.position,
    "Probable cause": lambda collar: collar.probable_cause,
}


@app.command("list")
@api_command
async def list_edits(
    session: Session,
    herd: Annotated[str | None, typer.Option(help="Only this herd.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="The number of edits.")] = 20,
) -> None:
    """List the latest edits with their progress."""
    ranch = await session.select_ranch()
    await session.print_items(take_items(ranch.list_edits(herd_id=herd), limit), _EDIT_COLUMNS, ranch)


@app.command("show")
@api_command
async def show_edit(
    session: Session, edit_id: str, wait: WaitOption = False, timeout_s: TimeoutOption = None
) -> None:
    """Show an edit's warnings, progress and completion estimate."""
    ranch = await session.select_ranch()
    edit = await ranch.get_edit(edit_id)
    if not session.as_json:
        await print_warnings(ranch, edit.warnings)
    await report_rollout(session, ranch, edit, WaitOptions(wait, timeout_s))


@app.command("collars")
@api_command
async def list_edit_collars(session: Session, edit_id: str) -> None:
    """List the state of each collar in an edit."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.list_edit_collars(edit_id), _COLLAR_COLUMNS, ranch)


@app.command("undo")
@api_command
async def undo_edit(
    session: Session,
    edit_id: str,
    scheduled_moves: ScheduledMovesOption = None,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Revert the change that saved an edit."""
    await run_edit(
        session,
        lambda ranch: ranch.undo_edit(edit_id, scheduled_moves=scheduled_moves),
        Review(dry_run, yes, digest),
        WaitOptions(wait, timeout_s),
    )


@app.command("cancel")
@api_command
async def cancel_edit(
    session: Session,
    edit_id: str,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Cancel a scheduled move. A collar that stores it still switches unless the cancellation arrives."""
    review = Review(dry_run, yes, digest)
    options = WaitOptions(wait, timeout_s)
    await run_edit(session, lambda ranch: ranch.cancel_edit(edit_id), review, options)
