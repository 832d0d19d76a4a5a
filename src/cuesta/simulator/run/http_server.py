"""Serves an ASGI application inside a simulator process."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from typing import Any

import uvicorn
from starlette.types import ASGIApp

from cuesta.simulator.run.errors import SimulationError

_KEEP_ALIVE_TIMEOUT_S = 3600  # Closing an idle connection would race with the client's next request on it.


class _EmbeddedServer(uvicorn.Server):
    def capture_signals(self) -> Any:
        """Leave signals to the process that embeds this server."""
        return contextlib.nullcontext()


@contextlib.asynccontextmanager
async def serve_application(application: ASGIApp, host: str, port: int = 0) -> AsyncIterator[str]:
    """Yield the URL of `application`. Port 0 selects a free port."""
    config = uvicorn.Config(
        application,
        lifespan="off",
        ws="none",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        timeout_keep_alive=_KEEP_ALIVE_TIMEOUT_S,
    )
    server = _EmbeddedServer(config)
    try:
        listener = socket.create_server((host, port))
    except OSError as error:
        raise SimulationError(f"cannot listen on {host}: {error.strerror}") from None
    with listener:
        # Unlike uvloop, asyncio would not set this option, and each body would wait 40 ms for an ACK.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        task = asyncio.create_task(server.serve([listener]))
        try:
            yield f"http://{host}:{listener.getsockname()[1]}"
        finally:
            server.should_exit = server.force_exit = True
            await task
