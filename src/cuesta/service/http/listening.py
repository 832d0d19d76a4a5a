"""The socket and the uvicorn settings that a node and an ingress have in common."""

import resource
import socket
from typing import Any

import uvicorn
from starlette.types import ASGIApp

from cuesta.service.overload import LISTEN_QUEUE_LENGTH

# This exceeds the timeouts of nginx and of both network servers, so that the client closes first.
KEEP_ALIVE_TIMEOUT_S = 100
LAME_DUCK_S = 1  # Requests are still served, and each response closes its connection.
# Above the database timeout. It ends event streams, which clients resume.
GRACEFUL_SHUTDOWN_TIMEOUT_S = 6
_LISTENER_COUNT = 64


def bind_socket(host: str, port: int, is_shared: bool = False) -> socket.socket:
    """Bind without listening, and raise the limit on connections, which is usually 1,024."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    listener = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, is_shared)
    listener.bind((host, port))
    return listener


def duplicate_listener(listener: socket.socket) -> list[socket.socket]:
    """libuv accepts one connection per descriptor and loop iteration, which is too few for a busy process."""
    return [listener, *(listener.dup() for _ in range(_LISTENER_COUNT - 1))]


def configure_server(app: ASGIApp, **options: Any) -> uvicorn.Config:
    return uvicorn.Config(
        app,
        http="httptools",
        backlog=LISTEN_QUEUE_LENGTH,
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        date_header=False,
        timeout_keep_alive=KEEP_ALIVE_TIMEOUT_S,
        timeout_lame_duck=LAME_DUCK_S,
        timeout_graceful_shutdown=GRACEFUL_SHUTDOWN_TIMEOUT_S,
        **options,
    )
