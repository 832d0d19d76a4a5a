"""The options ``--from`` and ``--to``."""

from contextlib import suppress
from datetime import date, datetime
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError

FromOption = Annotated[
    str | None, typer.Option("--from", metavar="TIME", help="A day or a time, such as 2030-05-01T06:00.")
]
ToOption = Annotated[
    str | None, typer.Option("--to", metavar="TIME", help="A time, or a day to its end; by default, now.")
]


def parse_period(start: str | None, end: str | None) -> tuple[date | None, date | None]:
    return _parse_bound(start), _parse_bound(end)


def _parse_bound(text: str | None) -> date | None:
    if text is None:
        return None
    with suppress(ValueError):
        return datetime.fromisoformat(text) if ":" in text else date.fromisoformat(text)
    raise CommandError(f"{text!r} is not a day such as 2030-05-01, or a time such as 2030-05-01T06:00")
