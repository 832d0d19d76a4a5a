"""Runs the processes of an ingress until SIGTERM or SIGINT. They share one port.

SIGHUP reloads the tokens, because a restart would fail the webhooks of a network server with one ingress.
"""

import asyncio
import gc
import multiprocessing
import multiprocessing.connection
import os
import signal
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import uvloop

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment
from cuesta.ingress.http_server import HttpServer
from cuesta.ingress.router import IngressRouter
from cuesta.ingress.routes import IngressRoutes
from cuesta.ingress.worker_group import WorkerGroup
from cuesta.integrations.dialect import Dialect
from cuesta.service.connections.outbound import ConnectionSettings
from cuesta.service.http.listening import bind_socket
from cuesta.service.logs import logger
from cuesta.service.settings import AcceptedTokens, validate_token
from cuesta.service.webhooks.endpoint import WebhookEndpoint
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.priorities import Classifier
from cuesta.service.webhooks.sources import WebhookSources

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
    token_path: Path | None = None


def bind_sockets(settings: IngressSettings) -> list[socket.socket]:
    """Return a socket for each worker. The kernel spreads connections evenly over them."""
    bind_socket(settings.host, settings.port).close()  # This fails if another ingress has the port.
    return [bind_socket(settings.host, settings.port, is_shared=True) for _ in range(settings.worker_count)]


def run_ingress(settings: IngressSettings, sockets: list[socket.socket]) -> bool:
    """Return whether every worker has exited normally. The exit of one worker stops the others."""
    classifier = Classifier()
    group = WorkerGroup(len(sockets))
    gc.freeze()
    context = multiprocessing.get_context("fork")
    workers = [
        context.Process(target=_run_worker, args=(settings, classifier, group, index, sockets))
        for index in range(len(sockets))
    ]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])  # Each process first sets its handler.
    for worker in workers:
        worker.start()
    for listener in sockets:
        listener.close()

    def stop_workers(*_: object) -> None:
        for worker in workers:
            worker.terminate()

    def forward_reload(*_: object) -> None:
        for worker in workers:
            if worker.pid and worker.is_alive():
                os.kill(worker.pid, signal.SIGHUP)

    signal.signal(signal.SIGHUP, forward_reload)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    signal.signal(signal.SIGTERM, stop_workers)
    signal.signal(signal.SIGINT, stop_workers)
    multiprocessing.connection.wait([worker.sentinel for worker in workers])
    stop_workers()
    for worker in workers:
        worker.join()
    return not any(worker.exitcode for worker in workers)


def _run_worker(
    settings: IngressSettings,
    classifier: Classifier,
    group: WorkerGroup,
    index: int,
    listeners: list[socket.socket],
) -> None:
    for other in set(listeners) - {listeners[index]}:
        other.close()
    gc.set_threshold(_YOUNG_COLLECTION_THRESHOLD)
    uvloop.run(_serve_webhooks(settings, classifier, group, index, listeners[index]))


async def _serve_webhooks(
    settings: IngressSettings, classifier: Classifier, group: WorkerGroup, index: int, listener: socket.socket
) -> None:
    loop = asyncio.get_running_loop()
    should_exit = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, should_exit.set)
    if parent := multiprocessing.parent_process():
        loop.add_reader(parent.sentinel, should_exit.set)
    outcomes = OutcomeCounts()
    sources = WebhookSources(settings.dialect, settings.webhook_tokens, is_loaded=False)
    router = IngressRouter(settings.node_addresses, settings.connection, classifier, outcomes, sources)
    endpoint = WebhookEndpoint(sources, classifier, router.route_webhook, outcomes)
    loop.add_signal_handler(signal.SIGHUP, _reload_tokens, settings, endpoint)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    router.start_connections()
    routes = IngressRoutes(endpoint, router)
    server = HttpServer(
        listener, routes.handle_request, router.get_batch_interval, group, index, routes.record_poll
    )
    await server.serve_until(should_exit)
    await router.tasks.aclose()


def _reload_tokens(settings: IngressSettings, endpoint: WebhookEndpoint) -> None:
    if not settings.token_path:
        return
    try:
        variables = read_environment(settings.token_path)
        validate_token("CUESTA_WEBHOOK_TOKEN", token := variables.get("CUESTA_WEBHOOK_TOKEN", ""))
    except (ClusterError, OSError, ValueError) as error:
        logger.error("tokens_not_reloaded", path=str(settings.token_path), reason=str(error))
    else:
        endpoint.sources.set_default_tokens(
            AcceptedTokens(token, variables.get("CUESTA_WEBHOOK_TOKEN_ALTERNATE"))
        )
        settings.connection.token = token
        logger.info("tokens_reloaded")
