"""Runs a node under uvicorn until SIGTERM or SIGINT."""

import asyncio
import gc
import resource
import signal
import socket
from functools import partial
from typing import cast

import uvicorn
import uvloop

from cuesta.server.http.app import NodeApp
from cuesta.server.http.protocol import NodeProtocol
from cuesta.server.node import Node
from cuesta.server.observability.logs import logger
from cuesta.server.overload import LISTEN_QUEUE_LENGTH
from cuesta.server.runtime.garbage_collection import limit_collection_pauses
from cuesta.server.workers.fork_server import ForkServer
from cuesta.server.workers.pool import WorkerPool
from cuesta.server.workers.worker import ApiWorker

KEEP_ALIVE_TIMEOUT_S = 75  # Above that of nginx and of the peers, so that the client closes first.
LAME_DUCK_S = 1  # Requests are still served, and each response closes its connection.
GRACEFUL_SHUTDOWN_TIMEOUT_S = 6  # Above the database timeout. It ends event streams, which clients resume.
# libuv accepts one connection per listening descriptor and loop iteration. With a single descriptor, a new
# connection to an overloaded node waited about 10 s.
LISTENER_COUNT = 64


class NodeServer(uvicorn.Server):
    """Construction binds the port, so that an unusable one is reported at once, but does not listen on it."""

    def __init__(self, node: Node) -> None:
        self._fork_server = ForkServer(ApiWorker(node.settings, node.clock).run)
        self._workers = WorkerPool(self._fork_server, node)
        tls = node.settings.tls
        config = uvicorn.Config(
            NodeApp(node, self._workers),
            ssl_certfile=tls.certificate_path if tls else None,
            ssl_keyfile=tls.key_path if tls else None,
            http=cast(type[NodeProtocol], partial(NodeProtocol, node.webhook_endpoint)),
            ws="none",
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
        )
        super().__init__(config)
        self._node = node
        self._socket = socket.socket(socket.AF_INET6 if ":" in node.settings.host else socket.AF_INET)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.bind((node.settings.host, node.settings.port))

    def run_node(self) -> None:
        # Each queued webhook holds a connection, and the usual soft limit is 1,024.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        gc.freeze()  # Later collections skip the imported modules, so the workers keep sharing their pages.
        with self._fork_server.run(self._socket):
            uvloop.run(self._serve_node())

    async def _prepare_node(self) -> None:
        await self._node.prepare()
        await self._workers.warm_up()

    async def _serve_node(self) -> None:
        limit_collection_pauses()
        preparation = asyncio.create_task(self._prepare_node())

        def request_exit() -> None:
            preparation.cancel()
            self.should_exit = True

        # uvicorn replaces these handlers while it serves, and calls them afterwards instead of the default
        # ones, which would end the process before `aclose`.
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, request_exit)
        try:
            await asyncio.wait([preparation])
            if not self.should_exit:
                preparation.result()
                await self.serve([self._socket, *(self._socket.dup() for _ in range(LISTENER_COUNT - 1))])
        finally:
            await self._node.aclose()
        logger.info("node_stopped")

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        self._workers.start_periodic_calls()
        await self._node.join_cluster()

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        await self._node.leave_cluster()
        await super().shutdown(sockets)
