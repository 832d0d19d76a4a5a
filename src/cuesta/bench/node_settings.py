"""The settings with which backend nodes send their downlinks to the load generators.

They depend on the generators' addresses and not on the fleet, so one cluster can serve many runs.
"""

import json
from urllib.parse import urlsplit

from cuesta.bench.plan import Traffic, format_ranch_prefix
from cuesta.simulator.run.gateway_broker import format_broker_url, get_broker_address

KEY_VARIABLE = "CUESTA_NETWORK_SERVER_KEY"
FLEET_KEY_VARIABLE = "CUESTA_FLEET_KEY"
DIALECT_VARIABLE = "CUESTA_NETWORK_SERVER"
DOWNLINK_LIMIT_VARIABLE = "CUESTA_MAX_DOWNLINKS_PER_MINUTE"
BROKER_VARIABLE = "CUESTA_GATEWAY_BROKER_URLS"


def build_node_environment(
    traffic: Traffic, key: str, queue_urls: list[str], broker_urls: list[str]
) -> dict[str, str]:
    """The two lists are in the order of the generators."""
    return {
        DIALECT_VARIABLE: traffic.dialect.value,
        DOWNLINK_LIMIT_VARIABLE: str(traffic.max_downlinks_per_minute),
        "CUESTA_RX1_DELAY_S": "0",  # This radio has no RX2 for a node to select by enqueuing late.
        KEY_VARIABLE: key,
        "CUESTA_NETWORK_SERVER_URLS": _encode_ranch_urls(queue_urls),
        BROKER_VARIABLE: _encode_ranch_urls(broker_urls),
    }


def list_broker_urls(queue_urls: list[str], key: str) -> list[str]:
    return [format_broker_url(key, *get_broker_address(parse_address(url))) for url in queue_urls]


def parse_address(url: str) -> tuple[str, int]:
    """Raise ValueError unless `url` is http://HOST:PORT."""
    parts = urlsplit(url)
    if parts.scheme != "http" or not parts.hostname or not parts.port or parts.path.strip("/"):
        raise ValueError(f"the URL of a queue API must be http://HOST:PORT, not {url!r}")
    return parts.hostname, parts.port


def _encode_ranch_urls(urls: list[str]) -> str:
    return json.dumps({f"{format_ranch_prefix(index)}*": url for index, url in enumerate(urls)})
