"""Creates an entity on a network server so that an interruption cannot leave it there."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


async def complete_creation(creation: Coroutine[Any, Any, Result]) -> Result:
    """Defer a cancellation until `creation` has its response and has registered the entity's deletion."""
    task = asyncio.create_task(creation)
    try:
        return await asyncio.shield(task)
    finally:
        await task
