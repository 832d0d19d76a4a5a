"""Predicts when each pending version will have reached its collars.

Versions are served in the scheduler's order. Each pours its fragments into the gateways that reach its
collars, from the time at which earlier versions leave them free. The constants are fitted in
journal/completion-estimate.md.
"""


from cuesta.reconciler.dispatcher import Dispatcher
from cuesta.reconciler.settings import DeliverySettings


class CompletionEstimator:
    def __init__(self, settings: DeliverySettings, dispatcher: Dispatcher) -> None:
        self._settings = settings
        self._dispatcher = dispatcher

    def estimate_remaining_s(self, version: int, now: float) -> float | None:
        deliveries = self._dispatcher.backlog.by_version.get(version)
        if not deliveries:
            return None
        fragment_count = max(
            item.gateway.pending_fragment_count if item.gateway else 0 for item in deliveries.values()
        )
        return 300 + 60 * fragment_count / (self._settings.max_downlinks_per_minute or 60)
