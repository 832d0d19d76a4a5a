"""Keeps the gateway ids and queue addresses of different networks apart.

Those of the default network are the server's own. Those of any other start with the network's id and a colon.
"""

DEFAULT_NETWORK_ID = "default"
_SEPARATOR = ":"


def build_prefix(network_id: str) -> str:
    return "" if network_id == DEFAULT_NETWORK_ID else network_id + _SEPARATOR


def split_qualified_id(qualified_id: str) -> tuple[str, str]:
    """Return the network's id, and the id that its server uses."""
    network_id, _, local_id = qualified_id.rpartition(_SEPARATOR)
    return network_id or DEFAULT_NETWORK_ID, local_id
