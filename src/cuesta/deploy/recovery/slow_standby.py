"""Stops commits from waiting for a standby that is far behind the other one, as on a slow link.

With one synchronous standby instead of two, Patroni selects the one with more WAL, and keeps it for as long
as it streams. The other is added again before it can take over, so one of them can always be promoted.
"""

import asyncio
from collections import deque
from typing import NamedTuple

import structlog

from cuesta.deploy.configuration import SYNCHRONOUS_NODE_COUNT
from cuesta.deploy.probes import Client, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

CHECK_INTERVAL_S = 1
MAX_LAG_BYTES = 2**20
# A busy primary writes MAX_LAG_BYTES within milliseconds, so a lag counts only if it also lasts this long.
MAX_LAG_CHECK_COUNT = 2
# An excluded standby must keep up for this many checks. The count doubles with each further exclusion.
MIN_HOLD_CHECK_COUNT, MAX_HOLD_CHECK_COUNT = 5, 600

_COUNT_SETTING = "synchronous_node_count"
_SELECT_POSITIONS = """
    SELECT (
        (array_agg(application_name ORDER BY flush_lsn DESC))[1], count(*),
        (pg_current_wal_flush_lsn() - '0/0')::bigint,
        coalesce(max(flush_lsn) - '0/0', 0)::bigint, coalesce(min(flush_lsn) - '0/0', 0)::bigint
    ) FROM pg_stat_replication
    WHERE flush_lsn IS NOT NULL AND application_name = ANY (string_to_array('{}', ','))
"""

logger = structlog.get_logger()


class Positions(NamedTuple):
    """The flushed WAL of the primary and of its connected standbys."""

    leading_name: str | None
    standby_count: int
    primary_lsn: int
    leading_lsn: int
    trailing_lsn: int


class ExclusionPolicy:
    """Selects the count of synchronous standbys from one primary's successive positions."""

    def __init__(self) -> None:
        self._history: deque[Positions] = deque(maxlen=MAX_LAG_CHECK_COUNT + 1)
        self._is_excluding = False
        self._hold_check_count = 0
        self._punctual_check_count = 0

    def select_count(self, positions: Positions, synchronous_names: list[str]) -> int:
        self._history.append(positions)
        earlier = self._history[0]
        has_history = len(self._history) == self._history.maxlen
        is_late = has_history and _is_behind(positions.trailing_lsn, earlier.leading_lsn)
        is_leading_late = _is_behind(positions.leading_lsn, earlier.primary_lsn)
        self._punctual_check_count = 0 if is_late else self._punctual_check_count + 1
        if positions.standby_count < SYNCHRONOUS_NODE_COUNT:
            self._is_excluding, self._hold_check_count = False, 0
        elif self._is_excluding:
            is_overtaken = positions.leading_name not in synchronous_names and _is_behind(
                positions.trailing_lsn, positions.leading_lsn
            )
            self._is_excluding = not is_overtaken and self._punctual_check_count < self._hold_check_count
        # If both are late, the primary's own link can be slow, and the lead can alternate.
        elif is_late and not is_leading_late and positions.leading_name in synchronous_names:
            self._is_excluding = True
            self._hold_check_count = min(
                max(2 * self._hold_check_count, MIN_HOLD_CHECK_COUNT), MAX_HOLD_CHECK_COUNT
            )
        elif self._punctual_check_count > MAX_HOLD_CHECK_COUNT:
            self._hold_check_count = 0
        return 1 if self._is_excluding else SYNCHRONOUS_NODE_COUNT


def _is_behind(lsn: int, reference_lsn: int) -> bool:
    return reference_lsn - lsn > MAX_LAG_BYTES


async def exclude_slow_standby_forever(client: Client, config: DatabaseStartConfig) -> None:
    query = _SELECT_POSITIONS.format(",".join(config.peers))
    policy = ExclusionPolicy()
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if not await config.local_node.fetch_status(client, "primary"):
            policy = ExclusionPolicy()
            continue
        row = await query_value(config.local_node.superuser_url, query)
        state = await fetch_leader_state(client, config.ordered_etcd_addresses)
        if not row or not state or not (settings := state.get_object("config")):
            continue
        count = policy.select_count(Positions(*row), state.list_synchronous_standbys())
        changes = settings | {_COUNT_SETTING: count}
        if changes != settings and await state.compare_and_set(client, {"config": changes}):
            logger.warning("synchronous_standby_count_changed", node=config.name, count=count)
