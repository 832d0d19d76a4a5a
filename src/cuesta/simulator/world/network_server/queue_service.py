"""A network server's downlink queue API: its outages, rate limits and delay, and another service using it."""

from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from cuesta.lorawan.duty_cycle import MINUTE_S
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.messages import QueueItem, QueueRequest, QueueResponse
from cuesta.simulator.world.network_server.session import Session
from cuesta.simulator.world.randomness import draw_event, draw_uuid

OTHER_SERVICE_PORT = 99
_OTHER_SERVICE_PAYLOAD_BYTES = 6
_MAX_OTHER_SERVICE_DELAY_S = 30.0
_PAUSED_DELAY_S = 8.0  # This exceeds both receive windows, and the timeout of the backend.


class QueueService:
    """Calls `on_enqueue` after it has added items to a session's queue."""

    def __init__(
        self,
        context: CellContext,
        sessions: dict[str, Session],
        random_generator: Random,
        on_enqueue: Callable[[Session], None],
    ) -> None:
        self.is_online = True
        self.is_paused = False
        self._events = context.events
        self._settings = context.scenario.network_server
        self._sessions = sessions
        self._other_tenant_dev_euis = {
            device.dev_eui
            for ranch in context.layout.ranches
            for device in ranch.unregistered_devices
            if self._settings.has_other_tenant
        }
        self._random_generator = random_generator
        self._on_enqueue = on_enqueue
        self._theoretical_arrival_times_s: dict[tuple[str, str], float] = {}

    @property
    def _delay_s(self) -> float:
        return self._settings.queue_api_delay_s + self.is_paused * _PAUSED_DELAY_S

    def handle_request(self, request: QueueRequest) -> QueueResponse:
        if not self._is_available():
            return QueueResponse(503)
        if request.dev_eui in self._other_tenant_dev_euis:
            return QueueResponse(403)
        if request.reads_counter and request.dev_eui in self._sessions:
            device = self._sessions[request.dev_eui]
            return QueueResponse(
                200,
                self.is_paused * _PAUSED_DELAY_S,
                downlink_counter=device.downlink_counter,
                frame_log=device.frame_log,
            )
        if failure := self._draw_failure():
            return failure
        delay_s = self._delay_s
        session = self._sessions.get(request.dev_eui)
        if session is None:
            return QueueResponse(404, delay_s)
        limited_id = session.dev_eui if request.method == "list" else session.ranch_id
        if retry_after_s := self._apply_rate_limit(request.method, limited_id):
            return QueueResponse(429, retry_after_s=retry_after_s)
        if request.deleted_item_id and all(item.item_id != request.deleted_item_id for item in session.queue):
            return QueueResponse(404, delay_s)
        if _has_duplicate_id(session, request):
            return QueueResponse(409, delay_s)
        items = [
            item if item.item_id else replace(item, item_id=draw_uuid(self._random_generator))
            for item in request.items
        ]
        self._events.schedule(
            self._events.time_s + delay_s, self._apply_request, session, replace(request, items=items)
        )
        return QueueResponse(200, delay_s, items[-1].item_id if items else "", tuple(session.queue))

    def admit_push(self, application_id: str) -> QueueResponse:
        """Apply the API's outages and limits to a push for a multicast device, which has no session here."""
        if not self._is_available():
            return QueueResponse(503)
        if failure := self._draw_failure():
            return failure
        if retry_after_s := self._apply_rate_limit("push", application_id):
            return QueueResponse(429, retry_after_s=retry_after_s)
        return QueueResponse(200, self._delay_s)

    def get_queue(self, dev_eui: str) -> list[QueueItem]:
        return self._sessions[dev_eui].queue

    def draw_other_service_downlink(self, session: Session) -> None:
        if draw_event(self._random_generator, self._settings.other_downlink_probability):
            payload = self._random_generator.randbytes(_OTHER_SERVICE_PAYLOAD_BYTES)
            item = QueueItem(OTHER_SERVICE_PORT, payload, "NORMAL", draw_uuid(self._random_generator))
            time_s = self._events.time_s + self._random_generator.uniform(0, _MAX_OTHER_SERVICE_DELAY_S)
            self._events.schedule(time_s, self._push_other_item, session, item)

    def _is_available(self) -> bool:
        outage_start_s, outage_end_s = self._settings.queue_api_outage_s
        return self.is_online and not outage_start_s <= self._events.time_s < outage_end_s

    def _draw_failure(self) -> QueueResponse | None:
        if draw_event(self._random_generator, self._settings.queue_api_rate_limit_probability):
            return QueueResponse(429)
        if draw_event(self._random_generator, self._settings.queue_api_error_probability):
            return QueueResponse(503, self._delay_s)
        return None

    def _push_other_item(self, session: Session, item: QueueItem) -> None:
        self._apply_request(session, QueueRequest(session.dev_eui, [item], False))

    def _apply_request(self, session: Session, request: QueueRequest) -> None:
        if not self.is_online or _has_duplicate_id(session, request):
            return
        kept_items = [item for item in session.queue if item.item_id != request.deleted_item_id]
        session.queue = request.items if request.replace else kept_items + request.items
        if request.items:
            self._on_enqueue(session)

    def _apply_rate_limit(self, method: str, limited_id: str) -> float:
        """Return the time until the request would be admitted, or 0 if it is.

        Like The Things Stack, this uses GCRA with a burst of one minute's requests, for each method. The key
        of a push or a replacement is the application, and that of a listing is the device.
        """
        if not self._settings.queue_api_requests_per_minute:
            return 0.0
        key = method, limited_id
        time_s = self._events.time_s
        arrival_time_s = max(time_s, self._theoretical_arrival_times_s.get(key, time_s))
        arrival_time_s += MINUTE_S / self._settings.queue_api_requests_per_minute
        retry_after_s = round(arrival_time_s - MINUTE_S - time_s, 6)
        if retry_after_s <= 0:
            self._theoretical_arrival_times_s[key] = arrival_time_s
        return max(0.0, retry_after_s)


def _has_duplicate_id(session: Session, request: QueueRequest) -> bool:
    return not request.replace and any(
        item.item_id == queued.item_id != request.deleted_item_id
        for item in request.items
        for queued in session.queue
    )
