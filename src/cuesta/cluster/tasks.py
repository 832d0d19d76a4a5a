"""Concurrency and polling helpers."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

from cuesta.deploy.errors import ClusterError

POLL_INTERVAL_S = 0.05
# This covers the expiry of Patroni's 20 s leader lease and a base backup, on a busy machine.
READINESS_TIMEOUT_S = 150

Result = TypeVar("Result")


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, object]]) -> None:
    """Await all coroutines. The first failure cancels the others and is raised by itself."""
    try:
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None


async def wait_until(description: str, probe: Callable[[], Awaitable[Result | None]]) -> Result:
    """Poll `probe` and return its first truthy result."""
    try:
        async with asyncio.timeout(READINESS_TIMEOUT_S):
            while True:
                if result := await probe():
                    return result
                await asyncio.sleep(POLL_INTERVAL_S)
    except TimeoutError:
        raise ClusterError(f"timed out after {READINESS_TIMEOUT_S} s waiting until {description}") from None
