"""Asks the standbys for their WAL positions while there is no primary.

A standby whose recovery was interrupted may be unable to start without a primary. It answers through etcd
instead, with the position on its disk (see `stopped_standby`).
"""

import secrets
from dataclasses import dataclass

from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.leader_state import LeaderState
from cuesta.deploy.recovery.peer import Peer
from cuesta.deploy.recovery.wal_position import WalPosition, fetch_final_positions


@dataclass(frozen=True)
class SurveyResult:
    positions: dict[str, WalPosition]
    """By name: the end of a running standby's WAL, or the start of a stopped one's last record."""
    stopped_names: set[str]

    def find_most_advanced(self) -> str:
        return max(self.positions, key=lambda name: (self.positions[name], name in self.stopped_names))


class PositionSurvey:
    """Accepts only the answers that were read after its creation, and after each standby's last start."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._nonce = secrets.token_hex(8)

    async def fetch_positions(self, state: LeaderState, nodes: dict[str, Peer]) -> SurveyResult:
        running = await fetch_final_positions(self._client, nodes)
        missing_names = nodes.keys() - running.keys()
        request_id = f"{self._nonce}/{state.revisions['sync']}"  # Each start of a standby rewrites that key.
        answers = state.get_object("positions")
        if missing_names and answers.get("request_id") != request_id:
            answers = {"request_id": request_id}
            await state.compare_and_set(self._client, {"positions": answers})
        stopped = {name: WalPosition(*answers[name]) for name in missing_names & answers.keys()}
        return SurveyResult(running | stopped, set(stopped))
