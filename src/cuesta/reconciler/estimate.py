"""Predicts when each pending version will have reached its collars."""

from collections import Counter
from collections.abc import Iterable

from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.settings import DeliverySettings

_IDLE_INTERVAL_S = 300.0


def estimate_remaining_s(
    deliveries: Iterable[Delivery], version: int, settings: DeliverySettings
) -> float | None:
    """Return the time to drain the busiest gateway of `version`, or None if it has no pending collar."""
    fragment_counts: Counter[str | None] = Counter()
    gateway_ids = set()
    for delivery in deliveries:
        reception = delivery.collar.get_best_reception()
        gateway_id = reception.gateway_id if reception else None
        fragment_counts[gateway_id] += len(delivery.list_missing_fragments())
        if delivery.assignment.version == version:
            gateway_ids.add(gateway_id)
    if not gateway_ids:
        return None
    fragment_count = max(fragment_counts[gateway_id] for gateway_id in gateway_ids)
    return _IDLE_INTERVAL_S + 60 * fragment_count / (settings.max_downlinks_per_minute or 60)
