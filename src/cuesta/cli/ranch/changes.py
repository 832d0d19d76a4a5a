"""``cuesta changes``: who changed what, and undo."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command, take_items
from cuesta.cli.ranch.review import DigestOption, DryRunOption, Review, YesOption
from cuesta.cli.ranch.rollout import TimeoutOption, WaitOption, WaitOptions, run_edit
from cuesta.schema.changes import ChangeSet

app = typer.Typer()

_CHANGE_COLUMNS: Columns[ChangeSet] = {
    "Id": lambda change: change.id,
    "Saved": lambda change: change.created_at,
    "Author": lambda change: change.author,
    "Kind": lambda change: change.kind,
    "Changed fences": lambda change: sum(len(fence.dev_euis) for fence in change.fences),
    "Added moves": lambda change: len(change.added_moves),
    "Dropped moves": lambda change: len(change.dropped_moves),
}


@app.command("list")
@api_command
async def list_changes(
    session: Session,
    herd: Annotated[str | None, typer.Option(help="Only this herd.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="The number of changes.")] = 20,
) -> None:
    """List the latest changes to fences, plans, herds and collars."""
    ranch = await session.select_ranch()
    await session.print_items(take_items(ranch.list_changes(herd_id=herd), limit), _CHANGE_COLUMNS, ranch)


@app.command("undo")
@api_command
async def undo_change(
    session: Session,
    change_id: str,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Remove the moves that a change added, and restore those that it dropped."""
    review = Review(dry_run, yes, digest)
    options = WaitOptions(wait, timeout_s)
    await run_edit(session, lambda ranch: ranch.undo_change(change_id), review, options)
