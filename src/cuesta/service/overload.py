"""The overload policy: each limit on queued and concurrent work, and what is refused beyond it.

Other modules count their work and ask here. docs/reference/operations.md states the policy, and
journal/ingress.md and journal/api-isolation.md have the measurements.
"""

import asyncio
import math
import random
import re
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from http import HTTPStatus

from starlette.types import Scope

from cuesta.schema.base import MAX_UPLOAD_BYTES
from cuesta.service.http.asgi import HttpError

LISTEN_QUEUE_LENGTH = 4096

# Every timeout of a webhook is a share of this one, after which both network servers abandon it. In the worst
# case that can still succeed, its owner falls silent, the standby reloads the ranch, and the commit is slow.
WEBHOOK_BUDGET_S = 5.0
HEARTBEAT_INTERVAL_S = 0.1 * WEBHOOK_BUDGET_S
SILENCE_TIMEOUT_S = 0.4 * WEBHOOK_BUDGET_S
CATCH_UP_TIMEOUT_S = 0.2 * WEBHOOK_BUDGET_S
# An enqueue gets this time. A commit also gets the time that is left.
WRITE_ALLOWANCE_S = 0.3 * WEBHOOK_BUDGET_S
RESPONSE_TIMEOUT_S = SILENCE_TIMEOUT_S + CATCH_UP_TIMEOUT_S + WRITE_ALLOWANCE_S
LOOKUP_TIMEOUT_S = CATCH_UP_TIMEOUT_S / 2  # The timeout applies once to the database, and again to the peers.
# A receipt or an escape stays in a queue for as long as it could still be committed in time.
DURABLE_QUEUE_TIMEOUT_S = RESPONSE_TIMEOUT_S - WRITE_ALLOWANCE_S
# Other webhooks wait out a backlog of this duration. One that lasts longer would drain only with the node's
# spare capacity, and make every fragment late meanwhile. The timeout then applies until the node has room for
# all that waits.
MAX_BACKLOG_DURATION_S = 0.3 * WEBHOOK_BUDGET_S
# From this duration on, the node defers the work that can wait, which often ends the backlog in time.
OVERLOAD_BACKLOG_DURATION_S = MAX_BACKLOG_DURATION_S / 3
QUEUE_TIMEOUT_S = 0.03 * WEBHOOK_BUDGET_S
TICK_INTERVAL_S = 0.01 * WEBHOOK_BUDGET_S  # The resolution of the webhook timeouts.

# The limit applies to each queue of webhooks. A further webhook displaces one of a lower priority, or is
# refused.
MAX_QUEUE_LENGTH = 8192
# A sender's queue for one node is shorter, because each of its webhooks holds a network server's connection.
MAX_SENDER_QUEUE_LENGTH = 512
# Once it sheds, it holds as many reports as its node takes in a tick, but at least this many.
MIN_SENDER_QUEUE_LENGTH = 2
# These bound the webhooks that one connection may have waiting in a node. The node varies it between these
# limits, so that its queue holds at most a tick's work and the excess waits in the ingress.
MIN_CREDIT, MAX_CREDIT = 16, 512
# A node handles batches for this long per iteration of its event loop, which delays each database round trip.
MAX_BATCH_TIME_S = 0.006
MAX_BATCH_SIZE = 8
# Only a flood or a replay has this many in progress. The limit keeps one ranch from filling the commit queue.
MAX_WAITING_WEBHOOKS_PER_RANCH = 1024
# With more in flight the network server is slow, and webhooks that waited would fill the load balancers.
MAX_AWAITED_QUEUE_UPDATES = 64
MAX_CONTACT_DEFERRAL_S = 300.0  # One idle report interval, far below the limit for a silent collar.
CONTACT_BACKLOG_TIME_S = 0.05  # After an overload, deferred contacts are written for a tenth of the time.
MAX_BACKLOG_CONTACT_COUNT = 500_000  # A database outage adds two or three for each collar and hour.
DELIVERY_POOL_SIZE = 5  # This counts database connections. Loads use at most three.

# The following limits apply to the public API. While receipts wait this long for credit, their node runs one
# read and one write at a time, apart from urgent requests.
LATE_RECEIPT_DELAY_S = DURABLE_QUEUE_TIMEOUT_S / 6
API_LIMIT_DURATION_S = 2 * HEARTBEAT_INTERVAL_S  # This counts from the latest report of a late receipt.
# The longest wait for a slot is below the load balancer's read timeout.
MAX_API_SLOT_TIME_S = 0.05 * WEBHOOK_BUDGET_S
API_SLOT_IDLE_RATIO = 4  # Within that time, a slot stays unused for this multiple of each request.
MAX_API_BACKLOG = 24  # With this many requests in progress, shedding starts the limit too.
# A request is refused while this many of its ranch, or of different ranches, have outlasted their slot.
MAX_SLOW_API_REQUESTS = 4
MAX_WAITING_API_REQUESTS = 16
MAX_WAITING_API_REQUESTS_PER_RANCH = 8
# Refusing costs CPU time too, so `Retry-After` grows until refused requests return at this rate per second.
API_RETRY_RATE = 25
MAX_RETRY_AFTER_S = 30
# A request that reaches its worker later is run only if its client still waits. Otherwise a backlog would
# consist of abandoned attempts, and sustain itself through their repetitions.
LATE_API_REQUEST_DELAY_S = 1.0
# A request is refused at once while an earlier one of its class has waited this long for a connection.
MAX_API_QUEUE_DELAY_S = 0.5
BULK_WORKER_NICENESS = 5
URGENT_WORKER_NICENESS = -5  # This applies only where the system allows it, as the systemd unit does.
NODE_NICENESS = URGENT_WORKER_NICENESS  # Otherwise each busy worker gets as much CPU time as all webhooks.
WORKER_POOL_SIZE = 5  # This counts database connections, of which the last is only for urgent requests.
SOLE_WORKER_POOL_SIZE = 2  # On a node without API workers, the bulk worker mostly sends notifications.
# Further urgent requests use their ranch's ordinary worker, so that a release always finds a connection.
MAX_URGENT_EDITS = WORKER_POOL_SIZE - 1
MAX_URGENT_EDITS_PER_RANCH = 1
MAX_RELEASES_PER_RANCH = 4
MAX_REQUESTS_PER_WORKER = 6144  # This also limits the streams of a node.
MAX_REQUESTS_PER_RANCH = 4096
# These bound the time that the node's event loop spends on a worker in one iteration to about 1 ms.
MAX_WORKER_MESSAGES_PER_ITERATION = 16
MAX_RELAYED_CHUNK_BYTES = 128 * 1024
MAX_INTERACTIVE_BODY_BYTES = 256 * 1024
# This applies between two parts of a body, so that a stalled upload releases its slot.
API_BODY_TIMEOUT_S = 30.0
MAX_CONCURRENT_UPLOADS = 2  # Each upload may start a parser process that uses a core and 1 GiB.
MAX_ADMITTED_UPLOAD_BYTES = 3 * MAX_UPLOAD_BYTES  # This limits the total size of running and waiting uploads.
UPLOAD_QUEUE_TIMEOUT_S = 15.0  # Below the load balancer's read timeout.
# Each proof must be of a different ranch. Half of the bulk worker's connections stay free.
MAX_CONCURRENT_PROOFS = 2
# The timeout applies once to the ranch's slot, and again to one of the node's slots.
PROOF_QUEUE_TIMEOUT_S = 5.0

_BULK_PATH = re.compile(
    r"/v1(/ranches/[^/]+)?/(imports|exports|proofs?|forecasts?|collar-keys|edits/[^/]+/proof)\b"
)
_STREAM_PATH = re.compile(r"/v1(/ranches/[^/]+)?/(events|view)/stream$")
# The request of a view's stream costs little more than its refusal, and `ViewHub` limits the reads. The staff
# follow a release across ranches during the overload that it can cause.
_UNSHEDDABLE_PATH = re.compile(r"/v1/ranches/[^/]+/view/stream|/v1/releases/[^/]+")


def build_overload_error(detail: str) -> HttpError:
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", detail)


def check_ranch_capacity(ranch_id: str, waiting_count: int) -> None:
    if waiting_count >= MAX_WAITING_WEBHOOKS_PER_RANCH:
        raise build_overload_error(f"ranch {ranch_id!r} has {waiting_count} webhooks in progress")


def check_contact_backlog(contact_count: int) -> None:
    if contact_count >= MAX_BACKLOG_CONTACT_COUNT:
        raise build_overload_error(f"{MAX_BACKLOG_CONTACT_COUNT} reports are waiting for the database")


def check_worker_capacity(request_count: int, ranch_count: int) -> None:
    if request_count >= MAX_REQUESTS_PER_WORKER or ranch_count >= MAX_REQUESTS_PER_RANCH:
        detail = f"{request_count} requests are in progress, {ranch_count} of them for this ranch"
        raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, "too_many_requests", detail)


def get_body_size(scope: Scope) -> int:
    """Return the declared size of a request's body. A chunked one may have the largest."""
    headers = dict(scope["headers"])
    return MAX_UPLOAD_BYTES if b"transfer-encoding" in headers else int(headers.get(b"content-length", 0))


def is_stream_request(scope: Scope) -> bool:
    return bool(_STREAM_PATH.match(scope["path"]))


def is_sheddable_request(scope: Scope) -> bool:
    return scope["path"].startswith("/v1/") and not _UNSHEDDABLE_PATH.fullmatch(scope["path"])


def is_bulk_request(scope: Scope) -> bool:
    """Return whether the request may take seconds of CPU time, or stay open."""
    has_bulk_path = bool(_BULK_PATH.match(scope["path"])) or is_stream_request(scope)
    return has_bulk_path or get_body_size(scope) > MAX_INTERACTIVE_BODY_BYTES


class ApiRefusals:
    """Gives each refusal a random `Retry-After`, so that the requests return at `API_RETRY_RATE`."""

    def __init__(self) -> None:
        self.refused_at = -math.inf
        self._retries_end_at = 0.0  # All refused requests have returned by this monotonic time.

    def build_error(self) -> HttpError:
        now = self.refused_at = time.monotonic()
        max_delay_s = min(max(self._retries_end_at - now, 0.0) + 1 / API_RETRY_RATE, MAX_RETRY_AFTER_S)
        self._retries_end_at = now + max_delay_s
        error = build_overload_error("the node is overloaded, and has not run this request")
        error.headers = [(b"retry-after", b"%d" % random.randint(1, math.ceil(max_delay_s)))]
        return error


class UploadSlots:
    """Bounds the memory of uploads. One waits for its slot, or is refused, before its body is read."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_UPLOADS)
        self._admitted_bytes = 0

    @asynccontextmanager
    async def acquire(self, body_bytes: int) -> AsyncIterator[None]:
        refusal = HttpError(
            HTTPStatus.TOO_MANY_REQUESTS, "too_many_imports", "the node is busy with other imports"
        )
        if self._admitted_bytes + body_bytes > MAX_ADMITTED_UPLOAD_BYTES:
            raise refusal
        self._admitted_bytes += body_bytes
        try:
            try:
                await asyncio.wait_for(self._semaphore.acquire(), UPLOAD_QUEUE_TIMEOUT_S)
            except TimeoutError:
                raise refusal from None
            try:
                yield
            finally:
                self._semaphore.release()
        finally:
            self._admitted_bytes -= body_bytes
