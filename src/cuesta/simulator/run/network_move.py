"""Moves a worker's ranches to a second network, and then their collars one by one.

The same simulated server stands for both networks, so a collar's move changes only its webhooks' token.
"""

from math import inf

from cuesta.client.api import CuestaClient
from cuesta.domain.network_ids import build_prefix
from cuesta.schema.networks import NetworkRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.clock import CellClock
from cuesta.simulator.run.webhooks import WebhookSender
from cuesta.simulator.scenario import NetworkMoveSettings, Scenario
from cuesta.simulator.world.layout import RanchLayout
from cuesta.simulator.world.messages import Webhook
from cuesta.simulator.world.randomness import create_stream


def declare_shared_gateways(
    request: NetworkRequest, previous_network_id: str, ranches: list[RanchLayout]
) -> NetworkRequest:
    """A server that enforces the duty cycle does so for both networks. Otherwise the backend must."""
    if request.network_enforces_duty_cycle:
        return request
    gateways = [gateway for ranch in ranches for gateway in ranch.gateways]
    local_ids = [
        gateway.gateway_id if request.dialect == "tts" else gateway.eui.lower() for gateway in gateways
    ]
    prefix = build_prefix(previous_network_id)
    return request.model_copy(
        update={"shared_gateways": {local_id: prefix + local_id for local_id in local_ids}}
    )


class MovingSender(WebhookSender):
    """Sends a collar's webhooks through `previous_sender` until that collar has moved."""

    def __init__(self, previous_sender: WebhookSender, access: BackendAccess, scenario: Scenario) -> None:
        super().__init__(access.webhook_url, access, scenario.network_server)
        self._previous_sender = previous_sender
        self._seed = scenario.seed
        self._clocks: dict[str, CellClock] = {}  # The key is the id of a ranch whose move has begun.
        self._move_times_s: dict[str, float] = {}  # The key is the DevEUI.

    async def send_webhook(self, webhook: Webhook) -> int | None:
        clock = self._clocks.get(webhook.ranch_id)
        if clock and clock.synchronize() >= self._move_times_s.get(webhook.dev_eui, -inf):
            return await super().send_webhook(webhook)
        return await self._previous_sender.send_webhook(webhook)

    async def move_ranch(
        self,
        client: CuestaClient,
        clock: CellClock,
        ranch: RanchLayout,
        network_id: str,
        move: NetworkMoveSettings,
    ) -> None:
        random_generator = create_stream(self._seed, "network_move", ranch.ranch_id)
        for device in ranch.list_devices():
            self._move_times_s[device.dev_eui] = move.at_s + random_generator.uniform(0, move.spread_s)
        await clock.sleep_until(move.at_s)
        await client.select_ranch(ranch.ranch_id).put_ranch(RanchRequest(network_id=network_id))
        self._clocks[ranch.ranch_id] = clock
        await clock.sleep_until(move.at_s + move.spread_s)
        await client.select_ranch(ranch.ranch_id).put_ranch(RanchRequest(previous_network_id=None))
