"""Posts a notification as JSON, signed as the Standard Webhooks specification says."""

import base64
import hashlib
import hmac
import logging
import secrets
import time
from bisect import bisect_right
from http import HTTPStatus
from itertools import accumulate

import msgspec
import requests
from msgspec.structs import replace

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError, MessageTooLargeError
from cuesta.notifications.model import Notification

SERVICE_NAME = "Signed webhook"
MAX_BODY_BYTES = 2**16  # Below the default limits of common web servers and frameworks.

_SECRET_PREFIX = "whsec_"

# urllib3's warning about a malformed response quotes the URL.
logging.getLogger("urllib3").propagate = False


def is_webhook_url(url: str) -> bool:
    if not url.lower().startswith(("http://", "https://")):
        return False
    try:
        requests.Request("POST", url).prepare()
    except ValueError:
        raise InvalidDestinationError("url is an HTTP URL with an invalid host or port") from None
    return True


def create_secret() -> str:
    return _SECRET_PREFIX + base64.b64encode(secrets.token_bytes(32)).decode()


def post_notification(
    url: str, secret: str, notification: Notification, timeout_s: float, size_limit: int | None = None
) -> int:
    """Post the first events that fit into `size_limit` bytes, at least one, and return their number.

    This call blocks. A redirect is a failure, so requests go only to `url`.
    """
    event_count = _count_fitting_events(notification, size_limit or MAX_BODY_BYTES)
    body = msgspec.json.encode(replace(notification, events=notification.events[:event_count]))
    # Requests without events have equal bodies, and a receiver drops a request whose id it has seen.
    message_id = hashlib.sha256(body).hexdigest()[:32] if event_count else secrets.token_hex(16)
    headers = _sign_body(message_id, body, secret)
    try:
        with requests.post(
            url, body, headers=headers, timeout=timeout_s, allow_redirects=False, stream=True
        ) as response:
            status = response.status_code
    # urllib3 raises ValueError for a host that it cannot encode.
    except (requests.RequestException, ValueError) as error:
        raise DeliveryError(f"the webhook's request failed with {type(error).__name__}", len(body)) from None
    if not 200 <= status < 300:
        error_class = MessageTooLargeError if status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE else DeliveryError
        raise error_class(f"the webhook answered with status {status}", len(body))
    return event_count


def _count_fitting_events(notification: Notification, size_limit: int) -> int:
    free_size = size_limit - len(msgspec.json.encode(replace(notification, events=[])))
    sizes = list(accumulate(len(msgspec.json.encode(event)) + len(",") for event in notification.events))
    return bisect_right(sizes, free_size) or min(len(sizes), 1)


def _sign_body(message_id: str, body: bytes, secret: str) -> dict[str, str]:
    timestamp = str(int(time.time()))
    key = base64.b64decode(secret.removeprefix(_SECRET_PREFIX))
    signature = hmac.digest(key, f"{message_id}.{timestamp}.".encode() + body, "sha256")
    return {
        "Content-Type": "application/json",
        "webhook-id": message_id,
        "webhook-timestamp": timestamp,
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }
