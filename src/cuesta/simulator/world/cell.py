"""One radio cell: a deterministic discrete-event model without I/O.

The caller advances the clock, sends the emitted webhooks to a backend, and passes back their outcomes and the
backend's queue requests. Every call acts at `time_s`. Equal arguments and calls give equal outputs.
"""

from cuesta.integrations.tts.correlation import list_group_correlation_ids
from cuesta.lorawan.concentrator_counter import CONTEXT_DELAY_S
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.delay_log import UplinkOutcome
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.layout import CellLayout
from cuesta.simulator.world.messages import (
    GatewayStatistics,
    MulticastRequest,
    Output,
    QueueItem,
    QueueRequest,
    QueueResponse,
    Webhook,
)
from cuesta.simulator.world.network_server.chirpstack import ChirpStackServer
from cuesta.simulator.world.network_server.multicast import GatewayCommandScheduler, TtsMulticastScheduler
from cuesta.simulator.world.network_server.tts import TtsServer
from cuesta.simulator.world.radio_log import RadioLogger
from cuesta.simulator.world.radio_network import RadioNetwork
from cuesta.simulator.world.results import CellResult


class RadioCell:
    """The part of a cell that is the same behind a simulated and a real network server."""

    def __init__(self, context: CellContext, radio: RadioNetwork) -> None:
        self.rollout = context.rollout
        self._events = context.events
        self._radio = radio

    @property
    def time_s(self) -> float:
        return self._events.time_s

    def get_next_event_time(self) -> float:
        """Return the time of the next event; inf if there is none."""
        return self._events.get_next_event_time()

    def advance(self, until_s: float) -> list[Output]:
        """Run to `until_s`, or only to the first instant that emits a Webhook."""
        return self._events.advance(until_s)

    def complete_webhook(self, webhook: Webhook, succeeded: bool) -> None:
        """`succeeded` means a 2xx response within `network_server.webhook_timeout_s`."""
        if webhook.event_type == "uplink":
            outcome = UplinkOutcome.WEBHOOK_ACCEPTED if succeeded else UplinkOutcome.WEBHOOK_FAILED
            self.rollout.record_outcome(webhook.dev_eui, outcome)
        if succeeded and webhook.report:
            self.rollout.record_ingestion(webhook.dev_eui, webhook.report)

    def set_gateway_online(self, gateway_id: str, is_online: bool) -> None:
        self._radio.set_gateway_online(gateway_id, is_online)

    def is_converged(self) -> bool:
        return self.rollout.is_converged()

    def set_collar_muted(self, dev_eui: str, is_muted: bool) -> None:
        self._radio.set_collar_muted(dev_eui, is_muted)

    def stop_collars(self) -> None:
        """End all uplinks, so that only delayed webhooks and scheduled downlinks remain."""
        self._radio.stop_collars()

    def list_radio_loggers(self) -> list[RadioLogger]:
        return self._radio.list_loggers()

    def get_result(self) -> CellResult:
        return self._radio.get_result()


class Cell(RadioCell):
    """A cell with a simulated network server. The arguments are those of CellContext."""

    def __init__(
        self, scenario: Scenario, layout: CellLayout, edits: list[PlannedEdit], fleet_key: bytes, epoch: float
    ) -> None:
        context = CellContext(scenario, layout, edits, fleet_key, epoch)
        self._server = (
            TtsServer(context) if scenario.network_server.dialect == "tts" else ChirpStackServer(context)
        )
        self._multicast = (
            TtsMulticastScheduler(context, self._server)
            if isinstance(self._server, TtsServer)
            else GatewayCommandScheduler(context, self._server)
        )
        super().__init__(context, self._server.radio)

    def complete_webhook(self, webhook: Webhook, succeeded: bool) -> None:
        super().complete_webhook(webhook, succeeded)
        self._server.webhook_sender.complete_webhook(webhook, succeeded)

    def get_queue(self, dev_eui: str) -> list[QueueItem]:
        return self._server.queue_service.get_queue(dev_eui)

    def update_queue(self, request: QueueRequest) -> QueueResponse:
        return self._server.queue_service.handle_request(request)

    def list_statistics(self, gateway_eui: str) -> list[GatewayStatistics]:
        return self._server.list_statistics(gateway_eui) if isinstance(self._server, ChirpStackServer) else []

    def request_multicast(self, request: MulticastRequest) -> QueueResponse:
        return self._multicast.handle_request(request)

    def send_multicast_frame(self, frame: MulticastFrame) -> bool:
        """Do what the adapters do with `frame`. Return False where they would raise an error."""
        correlation_ids = list_group_correlation_ids(frame.downlink_id, frame.dev_eui)
        request = MulticastRequest(
            phy_payload=frame.encode_phy_payload(),
            channel=frame.session.channel,
            transmit_at=frame.requested_time,
            gateway_ids=frame.gateway_ids,
            context=frame.timing.context,
            delay_s=CONTEXT_DELAY_S,
            application_id=frame.session.queue_address.partition("/")[0],
            device_id=f"cuesta-session-{frame.session.network_key.hex()[:20]}",
            item=QueueItem(frame.port, frame.encrypt_payload(), correlation_ids=correlation_ids),
            nonce=frame.nonce,
        )
        response = self.request_multicast(request)
        refusal_count = sum(status != "OK" for status in response.gateway_statuses)
        return response.status == 200 and refusal_count < len(frame.gateway_ids)

    def set_network_server_paused(self, is_paused: bool) -> None:
        self._server.queue_service.is_paused = is_paused

    def set_network_server_online(self, is_online: bool) -> None:
        self._server.set_online(is_online)
