"""Keeps the frame logs of gateways with new assumptions current, through streams that stay open.

A read of a whole log takes many seconds, in which every uplink of another tenant's device counts as answered
(journal/bugs/release-discounted-answers.md).
"""

import asyncio
from collections import Counter
from contextlib import aclosing
from math import inf

from cuesta.domain.clock import Clock
from cuesta.domain.network_ids import split_qualified_id
from cuesta.lorawan.server_records import GatewayLog
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.measurements import convert_log
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.service.runtime.tasks import BackgroundTasks

_MAX_STREAM_COUNT = 100  # A server or a proxy allows at least this many on one connection.
_MAX_ASSUMPTION_AGE_S = 600.0
_REOPEN_INTERVAL_S = 90.0  # A new stream starts with the whole log.
_MIN_UPDATE_INTERVAL_S = 1.0


class FollowedLogs:
    def __init__(
        self,
        ranches: Ranches,
        server: NetworkServer,
        tasks: BackgroundTasks,
        clock: Clock,
    ) -> None:
        self._ranches = ranches
        self._server = server
        self._tasks = tasks
        self._clock = clock
        # Both keys are gateway ids. Each account has the id of a ranch that uses it.
        self._accounts: dict[str, dict[AirtimeAccount, str]] = {}
        self._streams: dict[str, asyncio.Task[None]] = {}

    async def update_streams(self) -> None:
        self._accounts = {}
        # The accounts of an inactive ranch are in use only for moments, and this node sends it nothing.
        for ranch_id in [ranch.ranch_id for ranch in self._ranches.list_all() if ranch.is_active]:
            for account in self._ranches.gateways[ranch_id].account_use_times:
                if self._needs_stream(account, ranch_id):
                    self._accounts.setdefault(account.gateway_id, {})[account] = ranch_id
        for gateway_id, stream in list(self._streams.items()):
            if stream.done() or gateway_id not in self._accounts:
                self._streams.pop(gateway_id).cancel()
        stream_counts = Counter(split_qualified_id(gateway_id)[0] for gateway_id in self._streams)
        for gateway_id, accounts in self._accounts.items():
            network_id, _ = split_qualified_id(gateway_id)
            if gateway_id not in self._streams and stream_counts[network_id] < _MAX_STREAM_COUNT:
                stream_counts[network_id] += 1
                ranch_id = next(iter(accounts.values()))
                self._streams[gateway_id] = self._tasks.start(self._follow_log(ranch_id, gateway_id))

    def _needs_stream(self, account: AirtimeAccount, ranch_id: str) -> bool:
        """The log lacks group frames, so it has no `unlisted_since` in their sub-band."""
        assumptions = account.assumptions
        return (
            assumptions.log.is_complete
            and assumptions.log.unlisted_since > -inf
            and assumptions.has_charges_since(self._clock.get_time(ranch_id) - _MAX_ASSUMPTION_AGE_S)
        )

    async def _follow_log(self, ranch_id: str, gateway_id: str) -> None:
        try:
            async with aclosing(self._server.follow_gateway_log(ranch_id, gateway_id)) as logs:
                async for log in logs:
                    for account, user_id in self._accounts.get(gateway_id, {}).items():
                        self._apply_log(account, log, self._clock.get_time(user_id))
        except Exception as error:
            self._tasks.record_failure("follow_gateway_log", error, ranch_id=ranch_id)
        await asyncio.sleep(_REOPEN_INTERVAL_S)

    def _apply_log(self, account: AirtimeAccount, log: GatewayLog, now: float) -> None:
        """A silent stream can have failed, so `log` shows nothing beyond its last entry."""
        assumptions = account.assumptions
        read_at = now - log.lag_s
        if (
            read_at > assumptions.log.measured_at + _MIN_UPDATE_INTERVAL_S
            and assumptions.sum_unlogged_s(now) > 0
            and account.is_busy(now)
        ):
            settings = self._server.networks.get_gateway_settings(account.gateway_id)
            measurement = convert_log(settings, account.sub_band, log, [], False, read_at, read_at)
            if measurement.is_complete:
                assumptions.record_log(measurement)
