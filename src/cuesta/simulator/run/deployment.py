"""Configures a local cluster for a scenario, as an operator would configure it for that radio network."""

import json
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from cuesta.cluster.local import ClusterConfig
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT
from cuesta.schema.networks import NetworkRequest
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.scenario import Scenario

_MIN_INGRESS_WORKER_COUNT = 2
_NODES_PER_INGRESS_WORKER = 2


def describe_network(scenario: Scenario) -> dict[str, Any]:
    """Return the options of `cuesta serve` that describe the scenario's radio network."""
    radio, server = scenario.radio, scenario.network_server
    settings = {
        "network_server": server.dialect,
        "network_enforces_duty_cycle": server.enforce_duty_cycle,
        "region": radio.region,
        "rx2_spreading_factor": radio.rx2_spreading_factor,
        "rx_window": server.rx_window,
        "duty_cycle_model": radio.duty_cycle_model,
        "basics_station": server.basics_station,
    }
    if server.rx1_delay_s:
        settings["rx1_delay_s"] = server.rx1_delay_s
    if scenario.backend.configure_downlink_limit:
        settings["max_downlinks_per_minute"] = radio.max_downlinks_per_minute
    return settings


def build_network_request(scenario: Scenario, url: str, key: str, broker_url: str | None) -> NetworkRequest:
    settings = describe_network(scenario)
    dialect = settings.pop("network_server")
    return NetworkRequest(dialect=dialect, url=url, key=key, gateway_broker_url=broker_url, **settings)


def configure_cluster(
    scenario: Scenario,
    options: RunOptions,
    data_directory: Path,
    queue_api_key: str,
    default_queue_url: str,
    ranch_queue_urls: Mapping[str, str],
    node_clock: SharedClock | None,
    ranch_broker_urls: Mapping[str, str] | None = None,
) -> ClusterConfig:
    settings = {
        "network_server_url": default_queue_url,
        "network_server_urls": json.dumps(ranch_queue_urls),
        "network_server_key": queue_api_key,
        **({"gateway_broker_urls": json.dumps(ranch_broker_urls)} if ranch_broker_urls else {}),
        # An accelerated cell waits for each response, so a delay would only slow the run.
        **({"batch_interval_ms": 0} if node_clock else {}),
        **describe_network(scenario),
        **options.policy,
    }
    config = ClusterConfig(
        data_directory,
        scenario.backend.node_count,
        scenario.backend.database_node_count,
        environment={f"CUESTA_{name.upper()}": str(value) for name, value in settings.items()},
        partitionable=any(fault.action == "partition" for fault in scenario.faults),
        # A replicated cluster is encrypted, as in production.
        is_encrypted=scenario.backend.database_node_count == REPLICATED_NODE_COUNT,
        ingress_worker_count=max(
            _MIN_INGRESS_WORKER_COUNT, scenario.backend.node_count // _NODES_PER_INGRESS_WORKER
        ),
    )
    if node_clock:
        config = node_clock.configure_nodes(config)
    return replace(config, backend_command=options.backend_command or config.backend_command)
