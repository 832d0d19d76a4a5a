"""Replaces a stopped etcd member with a new one, in steps that may each be interrupted."""

import json
import shutil
from pathlib import Path
from typing import Any

from cuesta.deploy.files import read_state, sync_directory, write_service_files
from cuesta.deploy.probes import Client, fetch_json
from cuesta.deploy.recovery.blocking import StartBlockedError
from cuesta.deploy.recovery.etcd_log import EMPTY_LOG, LogPosition, read_log_position

# This stands for a member that gave up its log while both others had every commit, and has not caught up. It
# has acknowledged nothing since, so every commit is still on both of the other disks.
JOINING = LogPosition(0, 1)
# This file has their position at that time. It is in the data directory, so that it is lost with the data.
JOIN_MARKER = "join-position.json"
UNUSED_KEY = "AA=="


def read_member_position(data_directory: Path) -> LogPosition:
    """Return the end of the log, or JOINING."""
    position = read_log_position(data_directory)
    marker_path = data_directory / JOIN_MARKER
    return JOINING if marker_path.exists() and position <= read_state(marker_path, LogPosition) else position


async def commit_on_other_members(client: Client, api_address: str) -> LogPosition:
    """Return their position. This member is stopped, so a write proves that both have the whole log."""
    await _call_etcd(client, api_address, "kv/deleterange", {"key": UNUSED_KEY})
    status = await _call_etcd(client, api_address, "maintenance/status", {})
    return LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))


async def register_new_id(client: Client, api_address: str, peer_address: str) -> None:
    peer_urls = [f"https://{peer_address}"]
    for member in (await _call_etcd(client, api_address, "cluster/member/list", {}))["members"]:
        if member["peerURLs"] == peer_urls:
            await _call_etcd(client, api_address, "cluster/member/remove", {"ID": member["ID"]})
    await _call_etcd(client, api_address, "cluster/member/add", {"peerURLs": peer_urls})


async def _call_etcd(client: Client, api_address: str, path: str, request: object) -> dict[str, Any]:
    if not (response := await fetch_json(client, f"https://{api_address}/v3/{path}", request)):
        raise StartBlockedError("the other members have no quorum")
    return response


def begin_join(data_directory: Path, cluster_position: LogPosition) -> None:
    """The marker comes first, because an empty directory without it counts as a lost disk."""
    write_service_files(data_directory, {JOIN_MARKER: json.dumps(cluster_position)})
    discard_log(data_directory)


def discard_log(data_directory: Path) -> None:
    """Remove the member id, and move the log to data.replaced."""
    member_directory = data_directory / "member"
    if not member_directory.exists():
        return
    if read_log_position(data_directory) == EMPTY_LOG:
        shutil.rmtree(member_directory)
    else:
        replaced_directory = data_directory.with_suffix(".replaced")
        shutil.rmtree(replaced_directory, ignore_errors=True)
        replaced_directory.mkdir(mode=0o700)
        member_directory.rename(replaced_directory / member_directory.name)
    sync_directory(data_directory)
