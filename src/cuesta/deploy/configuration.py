"""Renders the configuration files that local clusters and production hosts share."""

from collections.abc import Iterable
from pathlib import Path

import jinja2

from cuesta.deploy.credentials import CERTIFICATE_FILE, PRIVATE_KEY_FILE

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("cuesta.deploy"),
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    keep_trailing_newline=True,
)

REPLICATED_NODE_COUNT = 3  # The smallest etcd cluster that survives the loss of a member.
# With both standbys eligible, Patroni promotes the one with more WAL, so no commit waits for a rewind.
SYNCHRONOUS_NODE_COUNT = 2
# With less free space, a database node neither takes over from another nor replaces its data.
SUFFICIENT_FREE_BYTES = 64 * 2**20

# With more threads, the Go scheduler wakes several of them for each of etcd's few requests.
ETCD_ENVIRONMENT = {"GOMAXPROCS": "1"}

POSTGRESQL_PARAMETERS = {
    "unix_socket_directories": "",  # Socket paths are limited to 107 bytes; every client uses TCP.
    "max_connections": "500",
    # journal/store-cost.md has the gains of the next five. The cache fits a million collars' contacts.
    "shared_buffers": "1GB",
    # A page is logged whole after each checkpoint. With 1GB, those contacts at once cause the next one.
    "max_wal_size": "4GB",
    # While two other transactions are writing, a commit waits 8 ms, so that all can share the disks' flushes.
    "commit_delay": "8000",
    "commit_siblings": "2",
    "default_statistics_target": "20",  # Contacts change so fast that they are analyzed every minute.
    "jit": "off",  # Compilation takes longer than the backend's queries do.
    "random_page_cost": "1.1",  # This cost assumes solid-state storage.
    "wal_init_zero": "off",  # Filling a new 16 MiB segment stalls all commits (journal/plan-model.md).
    "wal_compression": "lz4",  # This halves the page images that follow a checkpoint (journal/store-cost.md).
    "default_toast_compression": "lz4",  # A long plan is rewritten by each edit.
    # The locks of a client that lost power or its network are released after about 10 s.
    "tcp_keepalives_idle": "4",
    "tcp_keepalives_interval": "2",
    "tcp_keepalives_count": "3",
}
_templates.globals.update(
    parameters=POSTGRESQL_PARAMETERS,
    synchronous_node_count=SYNCHRONOUS_NODE_COUNT,
    sufficient_free_bytes=SUFFICIENT_FREE_BYTES,
)


def build_tls_parameters(directory: str) -> dict[str, str]:
    """Return the PostgreSQL parameters that enable TLS with the certificate in `directory`."""
    return {
        "ssl": "on",
        "ssl_cert_file": f"{directory}/{CERTIFICATE_FILE}",
        "ssl_key_file": f"{directory}/{PRIVATE_KEY_FILE}",
    }


def render_template(name: str, /, **variables: object) -> str:
    """Render templates/`name`.j2. The comment at the top of a template lists its variables."""
    return _templates.get_template(f"{name}.j2").render(variables)


def render_patroni_files(**variables: object) -> dict[str, str]:
    """Render patroni.yml and the files that it names, all from the variables of the former."""
    names = "patroni.yml", "postgres.sh", "pg_rewind.sh", "copy_standby.sh", "pre_promote.sh", "bootstrap.sql"
    return {name: render_template(name, **variables) for name in names}


def format_database_url(
    addresses: Iterable[str], role: str, password: str, authority_path: Path | None = None
) -> str:
    """Return a multi-host URL of the database that is named after `role`. `authority_path` enforces TLS."""
    query = f"?sslmode=verify-full&sslrootcert={authority_path}" if authority_path else ""
    return f"postgresql://{role}:{password}@{','.join(addresses)}/{role}{query}"
