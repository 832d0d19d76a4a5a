"""Runs the processes of an ingress until SIGTERM or SIGINT. They share one port."""

import asyncio
import gc
import multiprocessing
import multiprocessing.connection
import signal
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus

import uvicorn
import uvloop
from starlette.responses import JSONResponse
from starlette.types import Receive, Scope, Send

from cuesta.integrations.dialect import Dialect
from cuesta.server.connections.outbound import ConnectionSettings, build_unavailable_error
from cuesta.server.http.asgi import HttpError, send_problem
from cuesta.server.http.listening import bind_socket, configure_server, duplicate_listener
from cuesta.server.ingress.router import IngressRouter
from cuesta.server.settings import AcceptedTokens
from cuesta.server.webhooks.endpoint import WEBHOOK_PREFIX, WebhookEndpoint
from cuesta.server.webhooks.outcomes import OutcomeCounts
from cuesta.server.webhooks.priorities import Classifier

# A request's objects are freed with its response, so collections during a burst would find nothing.
_YOUNG_COLLECTION_THRESHOLD = 100_000


@dataclass(frozen=True, kw_only=True)
class IngressSettings:
    host: str
    port: int
    worker_count: int
    node_addresses: Sequence[str]
    dialect: Dialect
    webhook_tokens: AcceptedTokens
    connection: ConnectionSettings


class IngressApp:
    def __init__(self, settings: IngressSettings) -> None:
        classifier, outcomes = Classifier(), OutcomeCounts()
        self.router = IngressRouter(settings.node_addresses, settings.connection, classifier, outcomes)
        self._endpoint = WebhookEndpoint(
            settings.dialect, settings.webhook_tokens, classifier, self.router.route_webhook, outcomes
        )

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        path = scope["path"]
        if path.startswith(WEBHOOK_PREFIX):
            await self._endpoint(scope, receive, send)
        elif path == "/healthz":
            await JSONResponse({"status": "alive"})(scope, receive, send)
        elif path != "/readyz":
            await send_problem(
                send, HttpError(HTTPStatus.NOT_FOUND, "not_found", "an ingress takes only webhooks")
            )
        elif addresses := self.router.peers.get_live_addresses():
            await JSONResponse({"status": "ready", "nodes": sorted(addresses)})(scope, receive, send)
        else:
            await send_problem(send, build_unavailable_error(self.router.describe_failures()))


def bind_sockets(settings: IngressSettings) -> list[socket.socket]:
    """Return a socket for each worker. The kernel spreads connections evenly over them."""
    bind_socket(settings.host, settings.port).close()  # Fails if another ingress has the port.
    return [bind_socket(settings.host, settings.port, is_shared=True) for _ in range(settings.worker_count)]


def run_ingress(settings: IngressSettings, sockets: list[socket.socket]) -> bool:
    """Return whether every worker has exited normally. The exit of one stops the others."""
    app = IngressApp(settings)
    config = configure_server(app, ws="none")
    config.load()
    gc.freeze()
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=_run_worker, args=(app, config, each, sockets)) for each in sockets]
    for worker in workers:
        worker.start()
    for listener in sockets:
        listener.close()

    def stop_workers(*_: object) -> None:
        for worker in workers:
            worker.terminate()

    signal.signal(signal.SIGTERM, stop_workers)
    signal.signal(signal.SIGINT, stop_workers)
    multiprocessing.connection.wait([worker.sentinel for worker in workers])
    stop_workers()
    for worker in workers:
        worker.join()
    return not any(worker.exitcode for worker in workers)


def _run_worker(
    app: IngressApp, config: uvicorn.Config, listener: socket.socket, all_listeners: list[socket.socket]
) -> None:
    for other in set(all_listeners) - {listener}:
        other.close()
    server = uvicorn.Server(config)

    def request_exit(*_: object) -> None:
        server.should_exit = True

    async def serve_webhooks() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        asyncio.get_running_loop().add_reader(parent.sentinel, request_exit)
        app.router.start_connections()
        try:
            await server.serve(duplicate_listener(listener))
        finally:
            await app.router.tasks.aclose()

    # uvicorn replaces these handlers while it serves, and calls them afterwards instead of the default ones.
    signal.signal(signal.SIGTERM, request_exit)
    signal.signal(signal.SIGINT, request_exit)
    gc.set_threshold(_YOUNG_COLLECTION_THRESHOLD)
    uvloop.run(serve_webhooks())
