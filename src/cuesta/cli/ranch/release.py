"""``cuesta release``. Without a subcommand, it releases the ranch."""

import typer

from cuesta.cli.common.session import Session, api_command
from cuesta.cli.ranch.review import DigestOption, DryRunOption, Review, YesOption
from cuesta.cli.ranch.rollout import TimeoutOption, WaitOption, WaitOptions, describe_progress, run_edit
from cuesta.client.operations import PlanOperations

app = typer.Typer()


@app.command("start")
@api_command
async def release_ranch(
    session: Session, dry_run: DryRunOption = False, wait: WaitOption = False, timeout_s: TimeoutOption = None
) -> None:
    """Remove every fence of the ranch urgently, and suspend every plan. This is the default."""
    review = Review(dry_run, accepts_risks=True)  # No question delays an emergency.
    await run_edit(session, PlanOperations.release_ranch, review, WaitOptions(wait, timeout_s))


@app.command("show")
@api_command
async def show_release(session: Session) -> None:
    """Show which herds are released, and how many collars have confirmed it."""
    release = await (await session.select_ranch()).get_release()
    summary = release.edit and f"Released: {', '.join(release.herd_ids)}. {describe_progress(release.edit)}."
    session.print_result(release, summary or "No herd is released.")


@app.command("undo")
@api_command
async def undo_release(
    session: Session,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    digest: DigestOption = None,
    wait: WaitOption = False,
    timeout_s: TimeoutOption = None,
) -> None:
    """Resume the plans of the herds that are still released."""
    await run_edit(
        session, PlanOperations.undo_release, Review(dry_run, yes, digest), WaitOptions(wait, timeout_s)
    )
