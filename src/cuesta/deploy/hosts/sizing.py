"""Sizes PostgreSQL to the host on which it is installed, and to the number of backend nodes."""

import json
import re

from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS

_GIB = 2**30
_MAX_CACHE_GIB = 16  # The rows that five million collars keep changing take less.
# At the dawn peak, so many nodes write this much WAL in two checkpoint intervals. A step restarts the store.
_WAL_STEP_NODE_COUNT, _WAL_STEP_GIB = 8, 4
_LOCAL_PARAMETERS = re.compile(r"^(  parameters: )(\{.*\})$", re.MULTILINE)


def compute_parameters(memory_bytes: int, disk_bytes: int) -> dict[str, str]:
    """Return the parameters that a host of this size raises above `POSTGRESQL_PARAMETERS`."""
    cache_gib = min(round(memory_bytes / _GIB / 4), _MAX_CACHE_GIB)
    # Each checkpoint makes the server log the cached pages whole again, so a larger cache needs rarer ones.
    sizes_gib = {"shared_buffers": cache_gib, "max_wal_size": min(4 * cache_gib, disk_bytes // _GIB // 8)}
    parameters = {
        name: f"{size_gib}GB"
        for name, size_gib in sizes_gib.items()
        if size_gib > int(POSTGRESQL_PARAMETERS[name].removesuffix("GB"))
    }
    if wal_size := parameters.get("max_wal_size"):  # A standby's absence then still spans a checkpoint.
        parameters["max_slot_wal_keep_size"] = wal_size
    return parameters


def compute_wal_retention(node_count: int) -> dict[str, str]:
    """Return `wal_keep_size`, if `node_count` needs more than the 1GB of patroni.yml.

    A former primary is rewound with its own WAL from the last checkpoint before the failover. A later
    checkpoint, such as that of its shutdown, removes that WAL unless this parameter keeps it.
    """
    size_gib = node_count // _WAL_STEP_NODE_COUNT * _WAL_STEP_GIB
    return {"wal_keep_size": f"{size_gib}GB"} if size_gib else {}


def add_local_parameters(patroni_config: str, parameters: dict[str, str]) -> str:
    """A node's own parameters take precedence over those that the cluster keeps in etcd."""
    if not parameters:
        return patroni_config
    return _LOCAL_PARAMETERS.sub(
        lambda match: match[1] + json.dumps(parameters | json.loads(match[2])), patroni_config
    )
