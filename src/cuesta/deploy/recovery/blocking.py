"""Delays the start of a service, and logs why."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TextIO, TypeVar

RETRY_INTERVAL_S = 0.25

Result = TypeVar("Result")


class StartBlockedError(Exception):
    """The service must not start yet."""


async def retry_while_blocked(program: str, prepare: Callable[[], Awaitable[Result]], log: TextIO) -> Result:
    """Call `prepare`, without a timeout, until it no longer raises StartBlockedError."""
    logged_reason = None
    while True:
        try:
            return await prepare()
        except StartBlockedError as error:
            if str(error) != logged_reason:
                logged_reason = str(error)
                print(f"Waiting to start {program}: {error}", file=log, flush=True)
        await asyncio.sleep(RETRY_INTERVAL_S)
