"""A parsed webhook on its way to the owner of its ranch."""

from collections.abc import Callable
from enum import IntEnum
from operator import attrgetter

from msgspec import Struct

from cuesta.lorawan.events import NetworkEvent
from cuesta.service.http.asgi import HttpError


class Priority(IntEnum):
    """Under overload, webhooks are shed in this order."""

    COPY = 0  # Another gateway's copy of an uplink.
    IDLE = 1  # A report that yields only a position.
    DELIVERY = 2  # A report that could get a fragment, or an event of a downlink.
    DURABLE = 3  # A report with a new receipt or an escape.


class Webhook(Struct, gc=False):
    """`respond` must be called once, with the error to answer with, or with None for 204."""

    ranch_id: str  # The id comes from the URL, so it may be empty or wrong.
    event: NetworkEvent
    priority: Priority
    respond: Callable[[HttpError | None], None]
    arrived_at: float  # The arrival time at this process, on its monotonic clock.
    is_forwarded: bool = False  # If this is true, a peer sent the webhook, so it must be handled here.
    on_dequeue: Callable[[], None] | None = None  # A node calls this before it handles or sheds the webhook.
    send_count: int = 0
    source: str = ""  # The `token_digest` of the WebhookSource.


get_priority = attrgetter("priority")
