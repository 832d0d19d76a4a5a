"""Runs a node under uvicorn until SIGTERM or SIGINT."""

import asyncio
import gc
import os
import signal
import socket
from contextlib import suppress

import uvicorn
import uvloop

from cuesta.node.http.app import NodeApp
from cuesta.node.http.websocket import CallbackProtocol
from cuesta.node.node import Node
from cuesta.node.runtime.garbage_collection import limit_collection_pauses
from cuesta.node.workers.fork_server import ForkServer
from cuesta.node.workers.pool import WorkerPool
from cuesta.node.workers.worker import ApiWorker
from cuesta.service.connections.messages import MAX_MESSAGE_BYTES
from cuesta.service.http.listening import bind_socket, configure_server, duplicate_listener
from cuesta.service.logs import logger
from cuesta.service.overload import NODE_NICENESS
from cuesta.service.runtime.huge_pages import COLLAPSE_INTERVAL_S, collapse_heap


class NodeServer(uvicorn.Server):
    """Construction binds the port, so that an unusable one is reported at once, but does not listen on it."""

    def __init__(self, node: Node) -> None:
        self._fork_server = ForkServer(ApiWorker(node.settings, node.clock).run)
        self._workers = WorkerPool(self._fork_server, node)
        tls = node.settings.tls
        config = configure_server(
            NodeApp(node, self._workers),
            ssl_certfile=tls.certificate_path if tls else None,
            ssl_keyfile=tls.key_path if tls else None,
            ws=CallbackProtocol,
            ws_max_size=MAX_MESSAGE_BYTES,
            ws_per_message_deflate=False,
        )
        super().__init__(config)
        self._node = node
        self._socket = bind_socket(node.settings.host, node.settings.port)

    def run_node(self) -> None:
        gc.freeze()  # Later collections skip the imported modules, so the workers keep sharing their pages.
        with self._fork_server.run(self._socket):
            with suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, 0, NODE_NICENESS)
            uvloop.run(self._serve_node())

    async def _prepare_node(self) -> None:
        await self._node.load_initial_state()
        await self._workers.warm_up()

    async def _serve_node(self) -> None:
        limit_collection_pauses()
        self._node.tasks.start_periodic(collapse_heap, COLLAPSE_INTERVAL_S)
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
                await self.serve(duplicate_listener(self._socket))
        finally:
            await self._node.aclose()
        logger.info("node_stopped")

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        self._workers.start_periodic_calls()
        await self._node.join_cluster()

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        await self._node.leave_cluster()
        self._workers.end_streams()
        await super().shutdown(sockets)
