"""Bounds the gateways that a node remembers. A roaming network can name any number of them."""

from collections.abc import Iterable

from cuesta.reconciler.airtime.gateways import GatewayLink, GatewayTable, RanchGateways
from cuesta.storage.gateways.links import LINK_LIFETIME_S, MAX_LINKS_PER_RANCH

# A gateway without links may have transmitted, so it is kept for much longer than the duty cycle's hour.
_UNLINKED_LIFETIME_S = 86_400.0


def remove_old_links(gateways: RanchGateways, now: float) -> None:
    """Remove the expired links, and the oldest ones above the limit. Their next use restores them."""
    for link in sorted(
        gateways.values(), key=lambda each: (_get_contact_time(each), each.gateway.gateway_id)
    ):
        if len(gateways) <= MAX_LINKS_PER_RANCH and _get_contact_time(link) > now - LINK_LIFETIME_S:
            return
        if not link.pending_collar_count:
            del gateways[link.gateway.gateway_id]


def remove_unlinked_gateways(table: GatewayTable, ranches: Iterable[RanchGateways], now: float) -> None:
    removed_gateways = {
        table.pop(gateway_id)
        for gateway_id in set(table).difference(*ranches)
        if table[gateway_id].last_seen_at < now - _UNLINKED_LIFETIME_S
    }
    if removed_gateways:
        for gateway in table.values():
            gateway.neighbours = gateway.neighbours - removed_gateways


def _get_contact_time(link: GatewayLink) -> float:
    """A link that was loaded from the database has no time of its own."""
    return link.last_seen_at or link.gateway.last_seen_at
