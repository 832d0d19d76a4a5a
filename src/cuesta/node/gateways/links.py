"""Stores which gateways hear this node's ranches, and loads what other nodes have stored."""

import time
from math import inf

from cuesta.domain.clock import Clock
from cuesta.node.gateways.expiry import remove_old_links, remove_unlinked_gateways
from cuesta.node.membership.coordinator import Coordinator
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.gateways import GatewayLink
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways import links

NEW_LINK_INTERVAL_S = 0.2
POLL_INTERVAL_S = 2.0
_SCAN_INTERVAL_S = 9.0  # Every fifth poll writes the contacts, and looks for silent gateways.
_CONTACT_RESOLUTION_S = 60.0
_EXPIRY_INTERVAL_S = 600.0
# After an outage of the backend, every gateway looks silent until its collars have reported again.
_MIN_OBSERVATION_S = 330.0
_MAX_POLL_GAP_S = 60.0  # During a longer one, a pause or clock skew may have kept uplinks from this node.


class GatewayLinks:
    def __init__(self, database: Database, ranches: Ranches, coordinator: Coordinator, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._coordinator = coordinator
        self._clock = clock
        # The time and the link count of each ranch's latest write.
        self._writes: dict[str, tuple[float, int]] = {}
        self._owned_since: dict[str, float] = {}
        self._written_link_count = 0
        self._polled_at = 0.0  # These two times are on the monotonic clock.
        self._next_expiry_at = 0.0

    async def write_contacts(self, min_interval_s: float = _CONTACT_RESOLUTION_S) -> None:
        """Write a ranch's contacts at once if it has a new gateway, and otherwise after `min_interval_s`."""
        contacts: list[links.GatewayContact] = []
        writes = {}
        has_new_link = False
        for ranch_id, gateways in self._ranches.gateways.items():
            written_at, link_count = self._writes.get(ranch_id, (0.0, 0))
            if min_interval_s == inf and gateways.heard_count == link_count:
                continue
            now = self._clock.get_time(ranch_id)
            if gateways.heard_count > link_count or now >= written_at + min_interval_s:
                has_new_link |= gateways.heard_count > link_count
                writes[ranch_id] = now, gateways.heard_count
                contacts += [
                    _build_contact(ranch_id, link)
                    for link in gateways.values()
                    if link.last_seen_at > max(written_at - _CONTACT_RESOLUTION_S, 0.0)
                ]
        is_shared = bool(contacts) and await links.write_gateway_contacts(self._database, contacts)
        # The node can have trimmed its own links before the new ones were written.
        for ranch_id, (_, heard_count) in writes.items():
            if has_new_link and heard_count > links.MAX_LINKS_PER_RANCH:
                await links.delete_excess_links(self._database, ranch_id)
        self._writes |= writes
        if has_new_link and is_shared:
            await self._coordinator.announce_shared_gateway()

    async def write_new_links(self) -> None:
        if (link_count := self._ranches.gateway_table.heard_link_count) != self._written_link_count:
            await self.write_contacts(min_interval_s=inf)
            self._written_link_count = link_count

    async def poll_store(self) -> None:
        """Load the gateways of the ranches that this node has gained, and do the rest less often."""
        owned_ids = {ranch.ranch_id for ranch in self._ranches.list_owned()}
        if owned_ids == self._owned_since.keys() and time.monotonic() < self._polled_at + _SCAN_INTERVAL_S:
            return
        times = {ranch_id: self._clock.get_time(ranch_id) for ranch_id in sorted(owned_ids)}
        await self.write_contacts()
        await self._remove_old_gateways()
        await self._load_gateways(list(times.keys() - self._owned_since))
        previous_poll_at = self._polled_at
        self._polled_at = time.monotonic()
        if self._polled_at > previous_poll_at + _MAX_POLL_GAP_S:
            self._owned_since.clear()
        self._owned_since = {key: self._owned_since.get(key, now) for key, now in times.items()}
        if observed := {
            key: now for key, now in times.items() if now > self._owned_since[key] + _MIN_OBSERVATION_S
        }:
            await links.announce_silence(self._database, observed)

    async def _remove_old_gateways(self) -> None:
        ranches = self._ranches.gateways
        for ranch_id in [
            key for key, ranch_links in ranches.items() if len(ranch_links) > links.MAX_LINKS_PER_RANCH
        ]:
            await links.delete_excess_links(self._database, ranch_id)
            remove_old_links(ranches[ranch_id], self._clock.get_time(ranch_id))
        if ranches and time.monotonic() > self._next_expiry_at:
            self._next_expiry_at = time.monotonic() + _EXPIRY_INTERVAL_S
            now = min(map(self._clock.get_time, ranches))
            for gateways in ranches.values():
                remove_old_links(gateways, now)
            remove_unlinked_gateways(self._ranches.gateway_table, ranches.values(), now)

    async def _load_gateways(self, ranch_ids: list[str]) -> None:
        states = await links.list_gateway_states(self._database, ranch_ids) if ranch_ids else []
        for ranch_id, gateway_id, last_seen_at, learned_limit, is_sender in states:
            link = self._ranches.gateways[ranch_id][gateway_id]
            if link.is_sender is None:
                link.is_sender = is_sender
            gateway = link.gateway
            gateway.last_seen_at = max(gateway.last_seen_at, last_seen_at)
            if learned_limit:
                gateway.limit_estimator.restore_limit(learned_limit)


def _build_contact(ranch_id: str, link: GatewayLink) -> links.GatewayContact:
    gateway = link.gateway
    estimator = link.gateway.limit_estimator
    longitude, latitude = gateway.location or (None, None)
    return links.GatewayContact(
        ranch_id,
        gateway.gateway_id,
        link.last_seen_at,
        link.last_preferred_at,
        longitude,
        latitude,
        (0 if estimator.limit == inf else int(estimator.limit)) if estimator.has_evidence else None,
        link.is_sender,
    )
