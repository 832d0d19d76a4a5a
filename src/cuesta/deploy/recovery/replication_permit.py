"""Lets a standby connect only to a leader that has all of its WAL (journal/memory-snapshots.md).

A primary that resumes from a snapshot of its memory runs no start check, and its connections break. A standby
that reconnected would overwrite the commits that the primary has lost. The WAL receiver therefore needs a
libpq service file, the permit, which exists only for a moment after each comparison.
"""

import asyncio
import re
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import structlog

from cuesta.deploy.configuration import SUFFICIENT_FREE_BYTES
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_service_files
from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.database_start import RESTARTED_PREFIX, DatabaseStartConfig
from cuesta.deploy.recovery.full_disk import find_substitute, is_space_below
from cuesta.deploy.recovery.leader_state import LeaderState, fetch_leader_state
from cuesta.deploy.recovery.peer import has_streaming_standby, is_disconnected_standby
from cuesta.deploy.recovery.wal_fingerprint import WalFingerprint, contains_wal, read_last_fingerprint
from cuesta.deploy.recovery.wal_witness import contains_witness, get_witness

# These files are beside the data directory. postgres.sh names the permit, and pre_promote.sh the last file.
PERMIT_FILE = "replication-permit"
PERMIT_SOURCE_FILE = "replication-permit.source"  # A link to it needs no free space.
PROMOTION_BLOCK_FILE = "lacks-witness"

CHECK_INTERVAL_S = 0.3
CONNECTION_POLL_INTERVAL_S = 0.1
PERMIT_DURATION_S = 1  # A standby tries to connect every 0.5 s.

# The timeout ends an attempt to connect that has begun with a permit, and has got no answer.
_PERMIT = "[upstream]\ntcp_user_timeout=5000\n"
_UPSTREAM_PATTERN = re.compile(r"^primary_conninfo = .*\bhost=(\S+) port=(\d+)", re.MULTILINE)

logger = structlog.get_logger()


async def permit_replication_forever(client: Client, config: DatabaseStartConfig) -> None:
    permit_path = Path(config.data_directory).with_name(PERMIT_FILE)
    logged_reason = None
    while True:
        try:
            await asyncio.to_thread(permit_path.unlink, missing_ok=True)
            await asyncio.sleep(CHECK_INTERVAL_S)
            if await _may_connect(client, config):
                await asyncio.to_thread(_create_permit, permit_path)
                await _wait_for_connection(client, config)
            logged_reason = None
        except (ClusterError, OSError) as error:
            if str(error) != logged_reason:
                logged_reason = str(error)
                logger.warning("replication_not_permitted", node=config.name, reason=logged_reason)
            await asyncio.sleep(CHECK_INTERVAL_S)


def _create_permit(path: Path) -> None:
    source_path = path.with_name(PERMIT_SOURCE_FILE)
    if not source_path.exists() or source_path.read_text() != _PERMIT:
        write_service_files(path.parent, {source_path.name: _PERMIT})
    path.hardlink_to(source_path)


async def _wait_for_connection(client: Client, config: DatabaseStartConfig) -> None:
    """A permit that outlasted its connection could admit another one, after further commits."""
    with suppress(TimeoutError):
        async with asyncio.timeout(PERMIT_DURATION_S):
            while is_disconnected_standby(await config.local_node.fetch_status(client)):  # noqa: ASYNC110
                await asyncio.sleep(CONNECTION_POLL_INTERVAL_S)


async def _may_connect(client: Client, config: DatabaseStartConfig) -> bool:
    """Return False if no connection is due, or no answer is known. Raise ClusterError for a refusal."""
    status = await config.local_node.fetch_status(client)
    if not is_disconnected_standby(status):
        return False
    if not (state := await fetch_leader_state(client, config.ordered_etcd_addresses)):
        raise ClusterError("etcd has no quorum")
    await _update_promotion_block(config, state)
    data_directory = Path(config.data_directory)
    leader = config.peers.get(state.values["leader"])
    if not leader or not await asyncio.to_thread(_is_following, data_directory, leader.superuser_url):
        return False
    fingerprint = await asyncio.to_thread(read_last_fingerprint, config.pg_waldump, data_directory)
    has_own_wal = await contains_wal(leader.superuser_url, fingerprint) if fingerprint else True
    has_witness = await contains_witness(leader.superuser_url, state)
    if has_own_wal is None or has_witness is None:
        return False
    if has_own_wal and has_witness:
        if await is_space_below(config, SUFFICIENT_FREE_BYTES) and await find_substitute(config, state):
            raise ClusterError(f"the disk has fewer than {SUFFICIENT_FREE_BYTES} free bytes")
        return True
    leader_status = await leader.fetch_status(client)
    is_rolled_back = not has_witness or _is_primary_of_timeline(leader_status, fingerprint)
    # While a standby streams, the leader can acknowledge commits that this node lacks.
    if is_rolled_back and leader_status and not has_streaming_standby(leader_status):
        await _replace_leader(client, config, state)
    owner = "this node" if has_witness else "the last synchronous standby"
    raise ClusterError(f"{state.values['leader']} lacks WAL of {owner}")


def _is_following(data_directory: Path, leader_url: str) -> bool:
    """Patroni changes primary_conninfo some time after the leader."""
    match = _UPSTREAM_PATTERN.search((data_directory / "postgresql.conf").read_text())
    url = urlsplit(leader_url)
    return match is not None and match.groups() == (url.hostname, str(url.port))


def _is_primary_of_timeline(status: dict[str, Any], fingerprint: WalFingerprint | None) -> bool:
    """Such a server has written that WAL itself. The leader of a later timeline can lack unconfirmed WAL."""
    timeline = fingerprint.timeline if fingerprint else None
    return status.get("role") == "primary" and status.get("timeline") == timeline


async def _update_promotion_block(config: DatabaseStartConfig, state: LeaderState) -> None:
    """A rolled-back primary can be demoted and elected again. Patroni would then rewind the complete copy."""
    path = Path(config.data_directory).with_name(PROMOTION_BLOCK_FILE)
    is_leader = state.values["leader"] == config.name
    has_witness = await contains_witness(config.local_node.superuser_url, state) if is_leader else True
    if has_witness:
        await asyncio.to_thread(path.unlink, missing_ok=True)
    elif has_witness is False:
        await asyncio.to_thread(path.touch)
        raise ClusterError("this node holds the lease, but lacks WAL of the last synchronous standby")


async def _replace_leader(client: Client, config: DatabaseStartConfig, state: LeaderState) -> None:
    """Take the lease if this node has every acknowledged commit. Otherwise the other standby does."""
    names = [
        name.removeprefix(RESTARTED_PREFIX) for name in await state.fetch_last_synchronous_standbys(client)
    ]
    if not names and (witness := get_witness(state)):
        names = witness.standby_names
    if (
        config.name in names
        and await contains_witness(config.local_node.superuser_url, state)
        and await config.local_node.fetch_status(client, "health")
        and await state.transfer_lease(client, config.name)
    ):
        logger.error("rolled_back_primary_replaced", node=state.values["leader"], successor=config.name)
