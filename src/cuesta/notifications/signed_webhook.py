"""Posts a notification as JSON, signed as the Standard Webhooks specification says."""

import base64
import hashlib
import hmac
import secrets
import time
from datetime import timedelta

import msgspec
from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import PyreqwestError
from pyreqwest.http import Url

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.model import Notification

SERVICE_NAME = "Signed webhook"

_SECRET_PREFIX = "whsec_"


def is_webhook_url(url: str) -> bool:
    if not url.lower().startswith(("http://", "https://")):
        return False
    try:
        Url(url)
    except ValueError as error:
        raise InvalidDestinationError(f"url is not a valid HTTP URL: {error}") from None
    return True


def create_secret() -> str:
    return _SECRET_PREFIX + base64.b64encode(secrets.token_bytes(32)).decode()


async def post_notification(url: str, secret: str, notification: Notification, timeout_s: float) -> None:
    """A redirect is a failure, so requests go only to `url`."""
    body = msgspec.json.encode(notification)
    builder = ClientBuilder().timeout(timedelta(seconds=timeout_s)).follow_redirects(False)
    try:
        async with (
            builder.build() as client,
            client.post(url).headers(_sign_body(body, secret)).body_bytes(body).build_streamed() as response,
        ):
            if not 200 <= response.status < 300:
                raise DeliveryError(f"the webhook answered with status {response.status}")
    except PyreqwestError as error:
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
