"""Posts a notification as JSON, signed as the Standard Webhooks specification says."""

import base64
import hashlib
import hmac
import logging
import secrets
import time

import msgspec
import requests

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.model import Notification

SERVICE_NAME = "Signed webhook"

_SECRET_PREFIX = "whsec_"

# Its warning about a malformed response quotes the URL.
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


def post_notification(url: str, secret: str, notification: Notification, timeout_s: float) -> None:
    """Blocks. A redirect is a failure, so requests go only to `url`."""
    body = msgspec.json.encode(notification)
    headers = _sign_body(body, secret)
    try:
        with requests.post(
            url, body, headers=headers, timeout=timeout_s, allow_redirects=False, stream=True
        ) as response:
            if not 200 <= response.status_code < 300:
                raise DeliveryError(f"the webhook answered with status {response.status_code}")
    except (requests.RequestException, ValueError) as error:  # urllib3's for a host that it cannot encode.
        raise DeliveryError(f"the webhook's request failed with {type(error).__name__}") from None


def _sign_body(body: bytes, secret: str) -> dict[str, str]:
    message_id, timestamp = hashlib.sha256(body).hexdigest()[:32], str(int(time.time()))
    key = base64.b64decode(secret.removeprefix(_SECRET_PREFIX))
    signature = hmac.digest(key, f"{message_id}.{timestamp}.".encode() + body, "sha256")
    return {
        "Content-Type": "application/json",
        "webhook-id": message_id,
        "webhook-timestamp": timestamp,
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }
