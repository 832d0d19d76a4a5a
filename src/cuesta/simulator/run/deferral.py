"""Decides how long an accelerated cell may hold a webhook back, to send it together with later ones.

A deferred webhook leaves the backend time to answer in RX1. The uplink of a pending collar is never deferred,
because one second already changes a rollout's latency (journal/accelerated-large-fleets.md).
"""

from typing import NamedTuple, Self

from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.network_server.tts import TtsServer
from cuesta.simulator.world.rollout import RolloutTracker

_MIN_ANSWER_TIME_S = 2.0  # The backend and the server keep this much of the RX1 delay.
_MAX_SENT_EVENT_DELAY_S = 1.0


class Deferral(NamedTuple):
    idle_delay_s: float = 0.0  # This applies to the uplink of a collar that awaits no version.

    @classmethod
    def from_scenario(cls, scenario: Scenario) -> Self:
        """ChirpStack reads its queue 100 ms after the webhook, and a slow server needs the whole RX1 delay.

        A run with faults tests the backend's timing, so it defers nothing either.
        """
        server = scenario.network_server
        if scenario.faults or server.dialect != "tts" or server.downlink_task_s or server.queue_api_delay_s:
            return cls()
        rx1_delay_s = server.rx1_delay_s or TtsServer.default_rx1_delay_s
        return cls(max(0.0, rx1_delay_s - 2 * server.backhaul_delay_s - _MIN_ANSWER_TIME_S))

    def get_max_delay_s(self, webhook: Webhook, rollout: RolloutTracker) -> float:
        if webhook.event_type == "downlink_sent":
            return min(self.idle_delay_s, _MAX_SENT_EVENT_DELAY_S)
        is_idle = webhook.event_type == "uplink" and rollout.is_idle(webhook.dev_eui)
        return self.idle_delay_s if is_idle else 0.0
