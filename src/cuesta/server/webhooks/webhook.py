"""A parsed webhook on its way to the owner of its ranch."""

from collections.abc import Callable
from enum import IntEnum

from msgspec import Struct

from cuesta.lorawan.events import NetworkEvent
from cuesta.server.http.asgi import HttpError


class Priority(IntEnum):
    """Under overload, webhooks are shed in this order."""

    COPY = 0  # Another gateway's copy of an uplink.
    IDLE = 1  # A report that yields only a position.
    DELIVERY = 2  # A report that could get a fragment, or an event of a downlink.
    DURABLE = 3  # A report with a new receipt or an escape.


class Webhook(Struct, gc=False):
    """`respond` must be called once, with the error to answer with, or with None for 204."""

    ranch_id: str  # From the URL, so it may be empty or wrong.
    event: NetworkEvent
    priority: Priority
    respond: Callable[[HttpError | None], None]
    arrived_at: float  # At this process, on its monotonic clock.
    is_forwarded: bool = False  # A peer sent it, so it must be handled here.
    return_credit: Callable[[], None] = lambda: None  # Is called when it leaves a node's queue.
    send_count: int = 0
