"""Computation inside a transaction."""

import asyncio
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from cuesta.storage.connection.database import Connection

KEEPALIVE_INTERVAL_S = 0.5

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


async def compute_in_transaction(
    connection: Connection,
    function: Callable[Parameters, Result],
    *arguments: Parameters.args,
    **keywords: Parameters.kwargs,
) -> Result:
    """Run `function` in a thread, and reset the idle timeout of `connection` meanwhile.

    A longer idle timeout would let a paused node keep its locks for longer.
    """
    task = asyncio.create_task(asyncio.to_thread(function, *arguments, **keywords))
    try:
        while True:
            await asyncio.wait([task], timeout=KEEPALIVE_INTERVAL_S)
            if task.done():
                return task.result()
            await connection.execute("SELECT")
    finally:
        task.cancel()
