"""`cuesta serve`: runs one backend node. Each option can also be given as a `CUESTA_*` variable."""

import difflib
import os
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.variables import build_option
from cuesta.integrations.dialect import Dialect
from cuesta.lorawan.duty_cycle import DutyCycleModel
from cuesta.lorawan.regions import RegionName
from cuesta.node.http.runner import NodeServer
from cuesta.node.node import Node
from cuesta.reconciler.settings import DeliverySettings, EncodingName, SchedulerName
from cuesta.service.logs import LogLevel, configure_logging
from cuesta.service.runtime.clock import SystemClock
from cuesta.service.settings import (
    DEFAULT_API_WORKER_COUNT,
    DEFAULT_BATCH_INTERVAL_MS,
    NodeSettings,
    TlsFiles,
    format_address,
    parse_key,
)
from cuesta.storage.errors import SchemaError

_DEFAULTS = DeliverySettings()
_MIN_TYPO_SIMILARITY = 0.88  # The variables of other commands, such as CUESTA_TOKEN, are less similar.
_ALTERNATE_HELP = "Also accepted, during a rotation."


def serve(
    context: typer.Context,  # A program that embeds this command can supply a `Clock` as its `obj`.
    database_url: Annotated[
        str, build_option("DATABASE_URL", "postgresql://USER:PASSWORD@HOST:PORT,.../NAME")
    ],
    admin_token: Annotated[str, build_option("ADMIN_TOKEN", "Grants access to the whole API.")],
    webhook_token: Annotated[str, build_option("WEBHOOK_TOKEN", "Authenticates the network server.")],
    node_token: Annotated[str, build_option("NODE_TOKEN", "Authenticates the other nodes.")],
    fleet_key: Annotated[str, build_option("FLEET_KEY", "Derives collar keys; 64 hexadecimal digits.")],
    signing_key: Annotated[
        str, build_option("SIGNING_KEY", "Signs proofs of arrival; 64 hexadecimal digits.")
    ],
    host: Annotated[str, build_option("HOST", "The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, build_option("PORT", "The port to listen on.", min=1, max=65535)] = 8000,
    node_address: Annotated[
        str | None, build_option("NODE_ADDRESS", "How peers reach it; default: the listen address.")
    ] = None,
    tls_directory: Annotated[
        Path | None,
        build_option("TLS_DIRECTORY", "Holds authority.crt, member.crt and member.key; enables TLS."),
    ] = None,
    tls_server_name: Annotated[
        str | None,
        build_option("TLS_SERVER_NAME", "The name in peers' certificates; default: their address."),
    ] = None,
    load_balancer_urls: Annotated[
        str, build_option("LOAD_BALANCER_URLS", "The load balancers to probe, separated by commas.")
    ] = "",
    admin_token_alternate: Annotated[
        str | None, build_option("ADMIN_TOKEN_ALTERNATE", _ALTERNATE_HELP)
    ] = None,
    webhook_token_alternate: Annotated[
        str | None, build_option("WEBHOOK_TOKEN_ALTERNATE", _ALTERNATE_HELP)
    ] = None,
    node_token_alternate: Annotated[str | None, build_option("NODE_TOKEN_ALTERNATE", _ALTERNATE_HELP)] = None,
    network_server: Annotated[Dialect, build_option("NETWORK_SERVER", "The server's dialect.")] = Dialect.TTS,
    network_server_url: Annotated[
        str | None, build_option("NETWORK_SERVER_URL", "The downlink API. It may contain {ranch_id}.")
    ] = None,
    network_server_urls: Annotated[
        str, build_option("NETWORK_SERVER_URLS", "A JSON object of other downlink APIs, by ranch id.")
    ] = "{}",
    network_server_key: Annotated[
        str, build_option("NETWORK_SERVER_KEY", "The key of the downlink API.")
    ] = "",
    gateway_broker_url: Annotated[
        str | None, build_option("GATEWAY_BROKER_URL", "ChirpStack's MQTT broker, for group frames.")
    ] = None,
    gateway_broker_urls: Annotated[
        str, build_option("GATEWAY_BROKER_URLS", "A JSON object of other MQTT brokers, by ranch id.")
    ] = "{}",
    region: Annotated[RegionName, build_option("REGION", "The LoRaWAN region.")] = _DEFAULTS.region,
    rx2_spreading_factor: Annotated[
        int, build_option("RX2_SPREADING_FACTOR", "As configured in the network server.", min=7, max=12)
    ] = _DEFAULTS.rx2_spreading_factor,
    rx1_delay_s: Annotated[
        int,
        build_option("RX1_DELAY_S", "The Things Stack's RX1 delay; 0 never waits for RX2.", min=0, max=15),
    ] = _DEFAULTS.rx1_delay_s,
    rx_window: Annotated[
        int,
        build_option("RX_WINDOW", "ChirpStack's rx_window: 1 for RX1 only, 2 for RX2 only.", min=0, max=2),
    ] = _DEFAULTS.rx_window,
    downlink_tx_power_dbm: Annotated[
        int,
        build_option("DOWNLINK_TX_POWER_DBM", "ChirpStack's downlink_tx_power; -1 for none.", min=-1, max=36),
    ] = _DEFAULTS.downlink_tx_power_dbm,
    basics_station: Annotated[
        bool,
        build_option("BASICS_STATION", "The gateways run LoRa Basics Station with its duty cycle enabled."),
    ] = _DEFAULTS.basics_station,
    max_downlinks_per_minute: Annotated[
        int,
        build_option("MAX_DOWNLINKS_PER_MINUTE", "A gateway's limit; 0 learns it, if there is one.", min=0),
    ] = _DEFAULTS.max_downlinks_per_minute,
    duty_cycle_model: Annotated[
        DutyCycleModel, build_option("DUTY_CYCLE_MODEL", "How gateways account for their duty cycle.")
    ] = _DEFAULTS.duty_cycle_model,
    network_enforces_duty_cycle: Annotated[
        bool | None,
        build_option("NETWORK_ENFORCES_DUTY_CYCLE", "Default: true for tts, false for chirpstack."),
    ] = None,
    scheduler: Annotated[
        SchedulerName, build_option("SCHEDULER", "The downlink policy.")
    ] = _DEFAULTS.scheduler,
    encoding: Annotated[EncodingName, build_option("ENCODING", "The fence encoding.")] = _DEFAULTS.encoding,
    poll_hints: Annotated[
        bool, build_option("POLL_HINTS", "Tell collars when to report next.")
    ] = _DEFAULTS.poll_hints,
    group_delivery: Annotated[
        bool, build_option("GROUP_DELIVERY", "Serve many protocol 3 collars with one signed frame.")
    ] = _DEFAULTS.group_delivery,
    large_fragments: Annotated[
        bool, build_option("LARGE_FRAGMENTS", "Size fragments to the data rate, beyond 51 bytes.")
    ] = _DEFAULTS.large_fragments,
    batch_interval_ms: Annotated[
        int,
        build_option("BATCH_INTERVAL_MS", "The delay that a busy node may add to save CPU.", min=0, max=40),
    ] = DEFAULT_BATCH_INTERVAL_MS,
    api_workers: Annotated[
        int,
        build_option("API_WORKERS", "Processes for the API; 0 if no load balancer uses it.", min=0, max=8),
    ] = DEFAULT_API_WORKER_COUNT,
    tile_url: Annotated[
        str | None, build_option("TILE_URL", "Map tiles: https://HOST/{z}/{x}/{y}.png")
    ] = None,
    tile_attribution: Annotated[str, build_option("TILE_ATTRIBUTION", "The credit shown on the map.")] = "",
    log_level: Annotated[LogLevel, build_option("LOG_LEVEL", "The lowest level to log.")] = LogLevel.INFO,
    check: Annotated[bool, typer.Option("--check", help="Only validate the settings.")] = False,
) -> None:
    """Run one backend node against any PostgreSQL.

    Give secrets as variables: other users of the machine can read a command line.
    """
    _refuse_misspelled_variables(context, min_similarity=0 if check else _MIN_TYPO_SIMILARITY)
    try:
        delivery = DeliverySettings(
            network_server=network_server.value,
            region=region,
            rx2_spreading_factor=rx2_spreading_factor,
            rx1_delay_s=rx1_delay_s,
            rx_window=rx_window,
            downlink_tx_power_dbm=downlink_tx_power_dbm,
            basics_station=basics_station,
            max_downlinks_per_minute=max_downlinks_per_minute,
            duty_cycle_model=duty_cycle_model,
            network_enforces_duty_cycle=network_enforces_duty_cycle,
            scheduler=scheduler,
            encoding=encoding,
            poll_hints=poll_hints,
            group_delivery=group_delivery,
            large_fragments=large_fragments,
        )
        settings = NodeSettings(
            host=host,
            port=port,
            node_address=node_address or format_address(host, port),
            database_url=database_url,
            admin_token=admin_token,
            webhook_token=webhook_token,
            node_token=node_token,
            admin_token_alternate=admin_token_alternate,
            webhook_token_alternate=webhook_token_alternate,
            node_token_alternate=node_token_alternate,
            tls=TlsFiles(tls_directory) if tls_directory else None,
            tls_server_name=tls_server_name,
            load_balancer_urls=tuple(load_balancer_urls.replace(",", " ").split()),
            fleet_key=parse_key("CUESTA_FLEET_KEY", fleet_key),
            signing_key=parse_key("CUESTA_SIGNING_KEY", signing_key),
            network_server_url=network_server_url,
            network_server_urls=_parse_ranch_urls("CUESTA_NETWORK_SERVER_URLS", network_server_urls),
            network_server_key=network_server_key,
            gateway_broker_url=gateway_broker_url,
            gateway_broker_urls=_parse_ranch_urls("CUESTA_GATEWAY_BROKER_URLS", gateway_broker_urls),
            delivery=delivery,
            batch_interval_s=batch_interval_ms / 1000,
            api_worker_count=api_workers,
            tile_url=tile_url,
            tile_attribution=tile_attribution,
        )
        node = Node(settings, context.obj or SystemClock())
        if check:
            return
        server = NodeServer(node)
    except ValueError as error:
        raise CommandError(str(error)) from None
    except OSError as error:
        raise CommandError(f"cannot listen on {format_address(host, port)}: {error.strerror}") from None
    configure_logging(log_level)
    try:
        server.run_node()
    except SchemaError as error:
        raise CommandError(str(error)) from None


def _refuse_misspelled_variables(context: typer.Context, min_similarity: float) -> None:
    known_names, given_names = (
        {variable.removeprefix("CUESTA_") for variable in variables if variable.startswith("CUESTA_")}
        for variables in ([str(parameter.envvar) for parameter in context.command.params], os.environ)
    )
    for name in sorted(given_names - known_names):
        if matches := difflib.get_close_matches(name, known_names, cutoff=min_similarity):
            raise CommandError(f"CUESTA_{name} is not a setting; the closest is CUESTA_{matches[0]}")


def _parse_ranch_urls(variable: str, text: str) -> dict[str, str]:
    try:
        return msgspec.json.decode(text, type=dict[str, str])
    except ValueError as error:
        raise ValueError(f"{variable} must be a JSON object of URLs: {error}") from None
