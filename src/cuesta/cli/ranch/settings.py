"""``cuesta ranch``: a ranch's settings and gateways."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.plurals import format_count
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.ranches import Ranch, RanchRequest

app = typer.Typer()

RanchNameOption = Annotated[str | None, typer.Option(help="The ranch's display name.")]
TimeZoneOption = Annotated[str | None, typer.Option(help="An IANA time zone such as Europe/Madrid.")]

GATEWAY_COLUMNS: Columns[GatewayLoad] = {
    "Ranch": lambda load: load.ranch_id,
    "Gateway": lambda load: load.gateway_id,
    "Name": lambda load: load.name,
    "Last seen": lambda load: load.last_seen_at,
    "Utilization": lambda load: "silent" if load.is_silent else f"{load.utilization:.0%}",
    "Downlinks/min": lambda load: load.downlinks_per_minute,
    "Pending collars": lambda load: load.pending_collar_count,
    "Delayed herds": lambda load: ", ".join(herd.herd_id for herd in load.delayed_herds),
}


@app.command("show")
@api_command
async def show_ranch(session: Session) -> None:
    """Show the ranch's settings and the length of its queue."""
    _print_ranch(session, await (await session.select_ranch()).get_ranch())


@app.command("update")
@api_command
async def update_ranch(
    session: Session,
    name: RanchNameOption = None,
    time_zone: TimeZoneOption = None,
    queue_limit: Annotated[int | None, typer.Option(help="Requires a manager.")] = None,
) -> None:
    """Change the ranch's settings."""
    ranch = await session.select_ranch()
    current = await ranch.get_ranch()
    request = RanchRequest(name=name or current.name, time_zone=time_zone, queue_limit=queue_limit)
    _print_ranch(session, await ranch.put_ranch(request))


@app.command("gateways")
@api_command
async def list_gateways(session: Session) -> None:
    """List the ranch's gateways, busiest first."""
    await session.print_items((await session.select_ranch()).list_gateways(), GATEWAY_COLUMNS)


def _print_ranch(session: Session, ranch: Ranch) -> None:
    session.print_result(
        ranch,
        f"{ranch.name} ({ranch.id}), {ranch.time_zone}: {format_count(ranch.collar_count, 'collar')}, "
        f"queue {ranch.queue_length} of {ranch.queue_limit}",
    )
