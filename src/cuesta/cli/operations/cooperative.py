"""``cuesta cooperative``: the administrator's view of all ranches, gateways and nodes."""

from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.ranch.settings import GATEWAY_COLUMNS
from cuesta.schema.gateways import GatewayRequest
from cuesta.schema.ranches import Node, Ranch

app = typer.Typer()

_RANCH_COLUMNS: Columns[Ranch] = {
    "Id": lambda ranch: ranch.id,
    "Name": lambda ranch: ranch.name,
    "Collars": lambda ranch: ranch.collar_count,
    "Queue": lambda ranch: f"{ranch.queue_length}/{ranch.queue_limit}",
}
_NODE_COLUMNS: Columns[Node] = {
    "Address": lambda node: node.address,
    "Live": lambda node: node.is_live,
    "Ranches": lambda node: node.ranch_count,
    "Collars": lambda node: node.collar_count,
}


@app.command("ranches")
@api_command
async def list_ranches(session: Session) -> None:
    """List all ranches with their queues."""
    await session.print_items(session.client.list_ranches(), _RANCH_COLUMNS)


@app.command("gateways")
@api_command
async def list_gateways(session: Session) -> None:
    """List the gateways of all ranches with their load."""
    await session.print_items(session.client.list_gateways(), GATEWAY_COLUMNS)


@app.command("set-gateway")
@api_command
async def set_gateway(
    session: Session,
    gateway_id: Annotated[str, typer.Argument(help="Its id on the network server.")],
    name: Annotated[str | None, typer.Option(help="The name that farmers see; empty to remove it.")] = None,
    longitude: Annotated[float | None, typer.Option(help="In degrees.", min=-180, max=180)] = None,
    latitude: Annotated[float | None, typer.Option(help="In degrees.", min=-90, max=90)] = None,
) -> None:
    """Name a gateway, or override the location that the network server reports."""
    if (longitude is None) != (latitude is None):
        raise CommandError("--longitude and --latitude must be given together")
    changes: dict[str, object] = {} if name is None else {"name": name or None}
    if longitude is not None:
        changes["location"] = longitude, latitude
    gateway = await session.client.put_gateway(gateway_id, GatewayRequest.model_validate(changes))
    note = "" if gateway.last_seen_at else " No uplink has arrived through this id yet."
    session.print_result(gateway, f"Saved gateway {gateway.gateway_id}.{note}")


@app.command("nodes")
@api_command
async def list_nodes(session: Session) -> None:
    """List the backend nodes."""
    await session.print_items(session.client.list_nodes(), _NODE_COLUMNS)
