"""Resumes writes on two machines after a loss of quorum (journal/old-disks.md).

Two current disks hold every acknowledged commit between them. Only an operator knows that they are current.
"""

import asyncio

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, create_client, query_condition, query_value
from cuesta.deploy.recovery.blocking import RETRY_INTERVAL_S
from cuesta.deploy.recovery.database_start import RESTARTED_PREFIX, DatabaseStartConfig
from cuesta.deploy.recovery.etcd_exchange import confirm_disk, is_member_reachable
from cuesta.deploy.recovery.etcd_start import EtcdStartConfig
from cuesta.deploy.recovery.leader_state import Changes, fetch_leader_state
from cuesta.deploy.recovery.peer import Peer
from cuesta.deploy.recovery.position_survey import PositionSurvey
from cuesta.deploy.recovery.wal_position import EMPTY_DISK

RESUMPTION_TIMEOUT_S = 120  # This covers the expiry of the leader lease, and crash recovery.
SKIPPED_TIMELINE_COUNT = 10  # The absent machine takes another one each time that its server crashes.

# A promotion takes the first timeline without a history file.
_CREATE_HISTORY = """DO $$ BEGIN
    IF (pg_stat_file('{path}', true)).size IS NULL THEN
        EXECUTE format('COPY (SELECT 1 LIMIT 0) TO %L', current_setting('data_directory') || '/{path}');
    END IF;
END $$"""


async def resume_writes(etcd: EtcdStartConfig, database: DatabaseStartConfig) -> None:
    """Return once one of the two reachable machines has the primary."""
    nodes = sorted(database.nodes.items())
    addresses = [member.peer for _, member in sorted(etcd.members.items())]
    async with create_client(database.identity) as client:
        survivors = {
            address: node
            for address, node in zip(addresses, nodes, strict=True)
            if await is_member_reachable(client, address)
        }
        if len(survivors) == len(addresses):
            raise ClusterError("all three machines answer, so they resume by themselves")
        if len(survivors) < len(addresses) - 1:
            silent_addresses = " and ".join(address for address in addresses if address not in survivors)
            raise ClusterError(f"two machines are required, but etcd does not answer on {silent_addresses}")
        obstacle: str | None = None
        survey = PositionSurvey(client)
        try:
            async with asyncio.timeout(RESUMPTION_TIMEOUT_S):
                while obstacle := await _attempt_promotion(
                    client, database, dict(survivors.values()), survey
                ):
                    await asyncio.gather(*(confirm_disk(client, address) for address in survivors))
                    await asyncio.sleep(RETRY_INTERVAL_S)
        except TimeoutError:
            raise ClusterError(f"writes did not resume within {RESUMPTION_TIMEOUT_S} s: {obstacle}") from None


async def _attempt_promotion(
    client: Client, config: DatabaseStartConfig, nodes: dict[str, Peer], survey: PositionSurvey
) -> str | None:
    """Return why none of `nodes` is the primary yet."""
    state = await fetch_leader_state(client, [config.local_etcd_address])
    if state is None:
        return "etcd has no quorum"
    if leader := state.values["leader"]:
        if leader in nodes and await nodes[leader].fetch_status(client, "primary"):
            return None
        return f"{leader} holds the lease, but is not running as the primary"
    sync = state.get_object("sync")
    changes: Changes
    if state.get_object("failover").get("member") in nodes:
        changes = {}
    elif sync.get("leader") in nodes:
        # The former leader compares its WAL with that of a standby that the sync key names.
        [standby] = nodes.keys() - {sync["leader"]}
        updated_sync = sync | {"sync_standby": RESTARTED_PREFIX + standby}
        changes = {"failover": None} if sync == updated_sync else {"failover": None, "sync": updated_sync}
    else:
        result = await survey.fetch_positions(state, nodes)
        if names := [name for name in nodes if result.positions.get(name, EMPTY_DISK) == EMPTY_DISK]:
            return f"{' and '.join(names)} reported no WAL position"
        if (successor := result.find_most_advanced()) in result.stopped_names:
            return f"{successor} has the longest WAL, and has not finished starting"
        # The absent machine can be the successor of an earlier resumption, which no standby has followed.
        timeline = result.positions[successor].timeline
        resumed_timeline = state.get_object("resumption").get("timeline", 0)
        next_timeline = max(timeline, resumed_timeline) + SKIPPED_TIMELINE_COUNT + 1
        if not await _skip_timelines(nodes[successor], range(timeline + 1, next_timeline)):
            return f"{successor} cannot create a file in pg_wal"
        changes = {
            "failover": {"member": successor},
            "positions": None,
            "resumption": {"timeline": next_timeline},
        }
    await state.compare_and_set(client, changes)
    return "no database node has taken the lease"


async def _skip_timelines(standby: Peer, timelines: range) -> bool:
    """Keep `standby` off `timelines`, which the absent machine can have taken alone.

    On an equal timeline, Patroni would not rewind that machine. Return whether all are reserved.
    """
    for skipped in timelines:
        path = f"pg_wal/{skipped:08X}.history"
        await query_value(standby.superuser_url, _CREATE_HISTORY.format(path=path))
        if not await query_condition(standby.superuser_url, f"SELECT (pg_stat_file('{path}')).size >= 0"):
            return False
    return True
