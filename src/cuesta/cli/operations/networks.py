"""``cuesta networks``: the network servers of a deployment, and the ranches that each serves."""

from http import HTTPStatus
from typing import Annotated, Any

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.client.transport import ApiError
from cuesta.schema.networks import DialectName, Network, NetworkRequest, NetworkSettings, Region, SavedNetwork
from cuesta.schema.ranches import Ranch, RanchRequest

app = typer.Typer()

_NetworkArgument = Annotated[str, typer.Argument(metavar="NETWORK", help="The network's id.")]
_COLUMNS: Columns[Network] = {
    "Network": lambda network: network.id,
    "Name": lambda network: network.name,
    "Dialect": lambda network: network.dialect,
    "Region": lambda network: network.region,
    "URL": lambda network: network.url,
    "Ranches": lambda network: network.ranch_count,
    "Leaving": lambda network: network.leaving_ranch_count,
}


@app.command("list")
@api_command
async def list_networks(session: Session) -> None:
    """List the networks. With --json, this shows all of their settings."""
    await session.print_items(session.client.networks.list_networks(), _COLUMNS)


@app.command("save")
@api_command
async def save_network(
    session: Session,
    network_id: _NetworkArgument,
    dialect: Annotated[DialectName | None, typer.Option(help="The server's type.")] = None,
    server_url: Annotated[str | None, typer.Option(help="The base URL of its API.")] = None,
    key: Annotated[str | None, typer.Option(envvar="CUESTA_NETWORK_KEY", help="Its API key.")] = None,
    region: Annotated[Region | None, typer.Option(help="The LoRaWAN region.")] = None,
    gateway_broker_url: Annotated[
        str | None,
        typer.Option(envvar="CUESTA_NETWORK_BROKER_URL", help="ChirpStack's MQTT broker; '' removes it."),
    ] = None,
    settings: Annotated[
        list[str] | None,
        typer.Option(
            "--set", metavar="SETTING=VALUE", help="Another setting, such as rx2_spreading_factor=10."
        ),
    ] = None,
    shared_gateways: Annotated[
        list[str] | None,
        typer.Option(
            "--share-gateway",
            metavar="ID=OTHER_ID",
            help="A gateway, and its id on another network. Without OTHER_ID, it is no longer shared.",
        ),
    ] = None,
    verify: Annotated[bool, typer.Option(help="The server must accept the key now.")] = True,
) -> None:
    """Create a network and print its webhook token, or change the given settings. Requires a manager."""
    values: dict[str, Any] = {"shared_gateways": {}}
    try:
        stored = await session.client.networks.get_network(network_id)
        values = stored.model_dump(include=set(NetworkSettings.model_fields))
    except ApiError as error:
        if error.problem.status != HTTPStatus.NOT_FOUND:
            raise
        if not (dialect and server_url and region and key):
            raise CommandError(
                f"network {network_id!r} does not exist; "
                "a new one needs --dialect, --server-url, --region, and --key or CUESTA_NETWORK_KEY"
            ) from error
    options = {"dialect": dialect, "url": server_url, "key": key, "region": region}
    values |= {name: value for name, value in options.items() if value is not None}
    values |= {name: _parse_value(name, text) for name, text in _split_pairs("--set", settings).items()}
    if gateway_broker_url is not None:
        values["gateway_broker_url"] = gateway_broker_url or None
    gateway_ids = values["shared_gateways"] | _split_pairs("--share-gateway", shared_gateways)
    values["shared_gateways"] = {local_id: other_id for local_id, other_id in gateway_ids.items() if other_id}
    request = NetworkRequest.model_validate(values)
    _print_network(session, await session.client.networks.put_network(network_id, request, verify=verify))


@app.command("check")
@api_command
async def check_network(session: Session, network_id: _NetworkArgument) -> None:
    """Test whether a node reaches the network's server with its key. Exit status 1 means that it does not."""
    health = await session.client.networks.get_health(network_id)
    session.print_result(health, health.detail or f"The server answered in {health.response_time_s:.2f} s.")
    if health.status != "ok":
        raise typer.Exit(EXIT_FAILURE)


@app.command("delete")
@api_command
async def delete_network(session: Session, network_id: _NetworkArgument) -> None:
    """Delete a network that no ranch uses."""
    await session.client.networks.delete_network(network_id)
    session.print_result({"deleted": network_id}, f"Deleted network {network_id}.")


@app.command("create-token")
@api_command
async def create_webhook_token(session: Session, network_id: _NetworkArgument) -> None:
    """Print a new webhook token. The previous one stays valid until `revoke-token`."""
    _print_network(session, await session.client.networks.create_webhook_token(network_id))


@app.command("revoke-token")
@api_command
async def revoke_webhook_token(session: Session, network_id: _NetworkArgument) -> None:
    """Revoke the previous webhook token."""
    await session.client.networks.revoke_previous_webhook_token(network_id)
    session.print_result({"network_id": network_id}, f"Network {network_id} accepts only its latest token.")


@app.command("move-ranch")
@api_command
async def move_ranch(session: Session, network_id: _NetworkArgument) -> None:
    """Move the ranch to a network. Its previous one serves the collars that have not rejoined."""
    ranch = await session.select_ranch()
    await ranch.get_ranch()  # A PUT would create a ranch whose id is misspelled.
    _print_ranch(session, await ranch.put_ranch(RanchRequest(network_id=network_id)))


@app.command("finish-move")
@api_command
async def finish_move(
    session: Session,
    force: Annotated[bool, typer.Option("--force", help="Even if collars have not rejoined.")] = False,
) -> None:
    """Stop using the ranch's previous network."""
    ranch = await session.select_ranch()
    detail = await ranch.get_ranch()
    moved_count = detail.moved_collar_count or 0
    if detail.previous_network_id and moved_count < detail.collar_count and not force:
        raise CommandError(
            f"only {moved_count} of {detail.collar_count} collars have reported through network "
            f"{detail.network_id!r}, and the others would get no more fences; wait, or pass --force"
        )
    _print_ranch(session, await ranch.put_ranch(RanchRequest(previous_network_id=None)))


def _split_pairs(option: str, texts: list[str] | None) -> dict[str, str]:
    if invalid_texts := [text for text in texts or () if "=" not in text]:
        raise CommandError(f"{option} takes NAME=VALUE, not {invalid_texts[0]!r}")
    return dict(text.split("=", 1) for text in texts or ())


def _parse_value(name: str, text: str) -> object:
    if name == "shared_gateways":
        raise CommandError("use --share-gateway for shared_gateways")
    is_integer = name != "name" and text.removeprefix("-").isdecimal()
    return int(text) if is_integer else text or None


def _print_network(session: Session, network: SavedNetwork) -> None:
    text = f"Saved network {network.id}. Its webhooks go to {network.webhook_path}."
    if network.webhook_token:
        text += f"\nIts webhook token, which cannot be shown again: {network.webhook_token}"
    session.print_result(network, text)


def _print_ranch(session: Session, ranch: Ranch) -> None:
    text = f"Ranch {ranch.id} uses network {ranch.network_id}"
    if ranch.previous_network_id:
        text += f", and {ranch.previous_network_id} until `cuesta networks finish-move`"
    session.print_result(ranch, text + ".")
