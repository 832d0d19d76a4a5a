"""``cuesta cooperative``: the administrator's view of all ranches, gateways and nodes."""

import typer

from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.ranch.settings import GATEWAY_COLUMNS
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


@app.command("nodes")
@api_command
async def list_nodes(session: Session) -> None:
    """List the backend nodes."""
    await session.print_items(session.client.list_nodes(), _NODE_COLUMNS)
