"""Tells each node what it may have missed from its peers, from which it can be cut off.

While all nodes hear each other and serve their own ranches, nothing is relayed (journal/control-plane.md).
"""

import time
from collections import defaultdict
from collections.abc import Callable, Mapping

from cuesta.service.connections.messages import MAX_TAKEOVER_AGE_S
from cuesta.service.connections.outbound import OutboundConnection


def relay_statuses(recipient: OutboundConnection, connections: Mapping[str, OutboundConnection]) -> None:
    """Answer a heartbeat of `recipient` with the statuses of the peers that it does not hear."""
    addresses = recipient.status.unheard_addresses if recipient.status else []
    if statuses := [
        peer.status for address in addresses if (peer := connections.get(address)) and peer.status
    ]:
        recipient.send_peer_statuses(statuses)


class TakeoverRelay:
    """Reports each use of a ranch by another node to its present owner, ahead of its next webhook."""

    def __init__(self, get_connection: Callable[[str], OutboundConnection | None]) -> None:
        self._get_connection = get_connection
        self._use_times: defaultdict[str, dict[str, float]] = defaultdict(dict)  # By address and ranch id.

    def record_takeovers(self, address: str, ages_s: Mapping[str, float]) -> None:
        now = time.monotonic()
        use_times = {ranch_id: now - age_s for ranch_id, age_s in ages_s.items()}
        self._use_times[address] |= use_times
        self._send_takeovers(address, use_times)

    def resend_takeovers(self) -> None:
        """Call when the routes have changed, before a webhook follows them."""
        cutoff = time.monotonic() - MAX_TAKEOVER_AGE_S
        for address, use_times in self._use_times.items():
            for ranch_id in [ranch_id for ranch_id, used_at in use_times.items() if used_at < cutoff]:
                del use_times[ranch_id]
            self._send_takeovers(address, use_times)

    def _send_takeovers(self, source_address: str, use_times: Mapping[str, float]) -> None:
        now = time.monotonic()
        for ranch_id, used_at in use_times.items():
            owner = self._get_connection(ranch_id)
            if owner and owner.status and owner.status.address != source_address:
                owner.send_takeover(ranch_id, now - used_at)
