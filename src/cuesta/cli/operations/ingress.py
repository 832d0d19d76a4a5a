"""`cuesta ingress`: runs the webhook ingress. Each option can also be given as a `CUESTA_*` variable."""

import math
import os
import re
import ssl
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.operations.variables import build_option
from cuesta.ingress.runner import IngressSettings, bind_sockets, run_ingress
from cuesta.integrations.dialect import Dialect
from cuesta.service.connections.messages import INGRESS_PATH
from cuesta.service.connections.outbound import ConnectionSettings
from cuesta.service.logs import LogLevel, configure_logging
from cuesta.service.settings import NODE_ADDRESS_PATTERN, AcceptedTokens, format_address, validate_token

_CPUS_PER_WORKER = 3  # More processes survive a larger flood. Only those that the load needs are active.
_MAX_DEFAULT_WORKER_COUNT = 8


def serve_ingress(
    nodes: Annotated[str, build_option("NODES", "HOST:PORT,... of some nodes. They name the others.")],
    webhook_token: Annotated[str, build_option("WEBHOOK_TOKEN", "As on the nodes.")],
    webhook_token_alternate: Annotated[
        str | None, build_option("WEBHOOK_TOKEN_ALTERNATE", "Also accepted, during a rotation.")
    ] = None,
    token_file: Annotated[
        Path | None, build_option("INGRESS_TOKEN_FILE", "SIGHUP rereads both tokens' variables from it.")
    ] = None,
    network_server: Annotated[Dialect, build_option("NETWORK_SERVER", "The server's dialect.")] = Dialect.TTS,
    host: Annotated[str, build_option("INGRESS_HOST", "The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, build_option("INGRESS_PORT", "The port to listen on.", min=1, max=65535)] = 8480,
    workers: Annotated[
        int | None,
        build_option("INGRESS_WORKERS", "Processes; default: one per 3 CPUs, up to 8.", min=1, max=64),
    ] = None,
    node_authority: Annotated[
        Path | None, build_option("NODE_AUTHORITY", "The nodes' authority.crt, if they use TLS.")
    ] = None,
    tls_server_name: Annotated[
        str | None, build_option("TLS_SERVER_NAME", "The name in their certificates; default: their address.")
    ] = None,
    log_level: Annotated[LogLevel, build_option("LOG_LEVEL", "The lowest level to log.")] = LogLevel.INFO,
) -> None:
    """Take a network server's webhooks, and send each to the node that owns its ranch.

    Run it on the network server's host. It keeps one connection per process to each node, and sheds an
    overload before that reaches them.
    """
    addresses = [address.strip() for address in nodes.split(",")]
    if not all(re.match(NODE_ADDRESS_PATTERN, address) for address in addresses):
        raise CommandError(f"CUESTA_NODES must list HOST:PORT, separated by commas, not {nodes!r}")
    try:
        validate_token("CUESTA_WEBHOOK_TOKEN", webhook_token)
        tls_context = ssl.create_default_context(cafile=node_authority) if node_authority else None
    except ValueError as error:
        raise CommandError(str(error)) from None
    except OSError as error:
        raise CommandError(f"CUESTA_NODE_AUTHORITY {node_authority} is not a certificate: {error}") from None
    settings = IngressSettings(
        host=host,
        port=port,
        worker_count=workers or _compute_default_worker_count(),
        node_addresses=addresses,
        dialect=network_server,
        webhook_tokens=AcceptedTokens(webhook_token, webhook_token_alternate),
        connection=ConnectionSettings(INGRESS_PATH, webhook_token, tls_context, tls_server_name),
        token_path=token_file,
    )
    try:
        sockets = bind_sockets(settings)
    except OSError as error:
        raise CommandError(f"cannot listen on {format_address(host, port)}: {error.strerror}") from None
    configure_logging(log_level)
    if not run_ingress(settings, sockets):
        raise typer.Exit(EXIT_FAILURE)


def _compute_default_worker_count() -> int:
    return min(math.ceil(len(os.sched_getaffinity(0)) / _CPUS_PER_WORKER), _MAX_DEFAULT_WORKER_COUNT)
