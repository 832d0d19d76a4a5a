"""``cuesta events``."""

import asyncio
from typing import Annotated

import typer

from cuesta.cli.common.events import get_subject
from cuesta.cli.common.output import print_json
from cuesta.cli.common.session import Session, api_command, format_value, get_time_zone
from cuesta.client.ranch import POLL_INTERVAL_S


@api_command
async def print_events(
    session: Session,
    after: Annotated[int, typer.Option(min=0, help="Resume after this sequence number.")] = 0,
    follow: Annotated[bool, typer.Option("--follow", help="Keep printing new events.")] = False,
) -> None:
    """Print the ranch's events, one per line."""
    ranch = await session.select_ranch()
    time_zone = await get_time_zone(ranch)
    while True:
        async for event in ranch.list_events(after):
            after = event.sequence
            if session.as_json:
                print_json(event, indent=None)
            else:
                occurred_at = format_value(event.occurred_at, time_zone)
                print(f"{event.sequence}  {occurred_at}  {event.type}  {get_subject(event)}", flush=True)
        if not follow:
            return
        await asyncio.sleep(POLL_INTERVAL_S)
