"""``cuesta cooperative``: the staff's view of all ranches, animals, events, gateways and nodes."""

import asyncio
from datetime import UTC, datetime, timedelta
from typing import Annotated, get_args
from zoneinfo import ZoneInfo

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.events import get_subject
from cuesta.cli.common.output import print_json, print_table, print_warning
from cuesta.cli.common.session import Columns, Session, api_command, format_value, parse_time
from cuesta.cli.ranch.settings import GATEWAY_COLUMNS
from cuesta.client.ranch import POLL_INTERVAL_S
from cuesta.event_types import EventType
from cuesta.plurals import format_count
from cuesta.schema.collars import GroupSigningKey
from cuesta.schema.cooperative import CooperativeEvent, EventSelection
from cuesta.schema.dawn import RanchDelay
from cuesta.schema.gateways import GatewayRequest
from cuesta.schema.ranches import Node, Ranch

app = typer.Typer()

_DEFAULT_EVENT_PERIOD = timedelta(days=1)
_CAUSES = {
    "gateway_silent": "gateway {ranch.gateway_name} is down; collars behind it: {ranch.blocked_count}",
    "gateway_backlog": "queue at gateway {ranch.gateway_name}",
    "awaiting_reports": "waiting for the collars to report",
    "unreachable_collars": "unreachable collars: {ranch.unreachable_count}",
}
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


@app.command("dawn")
@api_command
async def print_dawn(session: Session) -> None:
    """List the ranches that wait for fences, the last to finish first, each with the cause."""
    dawn = await session.client.get_dawn()
    if session.as_json:
        print_json(dawn)
        return
    if waiting_ranches := [ranch for ranch in dawn.ranches if ranch.cause]:
        print_table(
            ["Ranch", "Waiting", "Remaining", "Done at", "Cause"], map(_build_dawn_row, waiting_ranches)
        )
    collar_count = dawn.totals.queue_length
    if count := dawn.totals.unsummarized_count:
        print_warning(f"not counted yet: {format_count(count, 'ranch', 'ranches')}; repeat the command")
    if dawn.summarized_at and (age_s := (dawn.time - dawn.summarized_at).total_seconds()) > 60:
        print_warning(f"the oldest figures are {age_s:.0f} s old; repeat the command for newer ones")
    all_ranches = format_count(dawn.totals.ranch_count, "ranch", "ranches")
    print(f"Collars waiting: {collar_count:,}, in {len(waiting_ranches):,} of {all_ranches}.")


@app.command("find")
@api_command
async def find_collars(
    session: Session,
    text: Annotated[str, typer.Argument(help="An ear tag or a DevEUI, or a part of one.")],
    limit: Annotated[int, typer.Option(min=1, help="The number of collars to show.")] = 100,
) -> None:
    """Find an animal or a collar in any ranch."""
    matches = await session.client.search_collars(text, limit)
    if session.as_json:
        print_json(matches)
        return
    if not matches.items:
        raise CommandError(f"no ear tag or DevEUI contains {text!r}", EXIT_FAILURE)
    rows = (
        [
            match.animal_id,
            match.dev_eui,
            match.ranch_id,
            match.herd_id,
            "former" if match.is_former else "retired" if match.is_retired else "active",
        ]
        for match in matches.items
    )
    print_table(["Ear tag", "DevEUI", "Ranch", "Herd", "State"], rows)
    if matches.has_more:
        print_warning(f"more than {limit} collars match; enter more characters, or raise --limit")


@app.command("events")
@api_command
async def print_events(
    session: Session,
    event_types: Annotated[
        list[str] | None, typer.Option("--type", help=f"Repeatable: {', '.join(get_args(EventType))}.")
    ] = None,
    animal: Annotated[str | None, typer.Option(help="An ear tag or a DevEUI.")] = None,
    ranch_id: Annotated[str | None, typer.Option("--only-ranch", help="A ranch's id.")] = None,
    since: Annotated[
        str | None, typer.Option(help="A time such as 2030-05-01T06:00, on this machine.")
    ] = None,
    until: Annotated[str | None, typer.Option(help="A time, as for --since.")] = None,
    after: Annotated[int | None, typer.Option(min=0, help="Resume after this number.")] = None,
    follow: Annotated[bool, typer.Option("--follow", help="Keep printing new events.")] = False,
) -> None:
    """Print the events of all ranches. Without an animal, a time or a number, those of the last 24 hours."""
    start, end = (parse_time(text).astimezone() if text else None for text in (since, until))
    if after is None and not (animal or since or until):
        start = datetime.now(UTC) - _DEFAULT_EVENT_PERIOD
    selection = EventSelection.model_validate(
        {"type": event_types or [], "animal": animal, "ranch_id": ranch_id, "since": start, "until": end}
    )
    while True:
        async for event in session.client.list_events(selection, after or 0):
            after = event.stream_sequence
            if session.as_json:
                print_json(event, indent=None)
            else:
                print(_format_event(event), flush=True)
        if not follow:
            return
        await asyncio.sleep(POLL_INTERVAL_S)


@app.command("gateways")
@api_command
async def list_gateways(session: Session) -> None:
    """List the gateways of all ranches with their load."""
    await session.print_items(session.client.list_gateways(), GATEWAY_COLUMNS)


@app.command("signing-key")
@api_command
async def show_signing_key(session: Session) -> None:
    """Show the public key that verifies group messages, and how many collars hold it."""
    _print_signing_key(session, await session.client.get_group_signing_key())


@app.command("rotate-signing-key")
@api_command
async def rotate_signing_key(session: Session) -> None:
    """Replace the key that signs group messages, and send it to all collars. Requires a manager."""
    _print_signing_key(session, await session.client.rotate_group_signing_key())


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


def _print_signing_key(session: Session, key: GroupSigningKey) -> None:
    holders = f"{key.updated_collar_count:,} of {format_count(key.collar_count, 'protocol 3 collar')}"
    session.print_result(key, f"Generation {key.generation}: {key.public_key}\nHeld by {holders}.")


def _build_dawn_row(ranch: RanchDelay) -> list[object]:
    remaining_s = ranch.estimated_remaining_s
    return [
        ranch.id,
        f"{ranch.queue_length}/{ranch.collar_count}",
        None if remaining_s is None else f"{remaining_s / 60:.0f} min",
        format_value(ranch.estimated_completion_at, ZoneInfo(ranch.time_zone)),
        ranch.cause and _CAUSES[ranch.cause].format(ranch=ranch),
    ]


def _format_event(event: CooperativeEvent) -> str:
    occurred_at = format_value(event.occurred_at, ZoneInfo(event.time_zone))
    return f"{event.stream_sequence}  {occurred_at}  {event.ranch_id}  {event.type}  {get_subject(event)}"
