"""Sends a message to an email, push or chat service through Apprise. The public functions block.

Apprise is imported on first use, because its plugins take 0.6 s and 40 MB to load.
"""

import hashlib
import logging
from functools import partial
from http import HTTPStatus
from typing import TYPE_CHECKING, NamedTuple

import requests

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.model import Notification
from cuesta.notifications.url_checks import capture_apprise_warnings, describe_dropped_recipient
from cuesta.notifications.wording import Message, compose_message

if TYPE_CHECKING:
    from apprise import NotifyBase

# The recipient labels, by key, of a URL that names no recipient.
SINGLE_RECIPIENT = {"all": ""}

# Apprise has no interface for the recipients of a URL. Its plugins keep them in these lists.
_TARGET_ATTRIBUTES = ("targets", "topics", "channels", "rooms", "users", "groups", "devices")
_EMAIL_PROTOCOL = "mailto"
# A URL that an earlier release saved can have a part that Apprise drops. This recipient fails in its place.
_DROPPED_RECIPIENT_KEY = "dropped"

# Apprise's log entries can quote parts of a URL.
logging.getLogger("apprise").propagate = False
logging.getLogger("apprise").setLevel(logging.WARNING)


class _MessagePreservingSession(requests.Session):
    """Follows no redirect that would turn a message into a GET without a body."""

    def get_redirect_target(self, resp: requests.Response) -> str | None:
        keeps_body = resp.status_code in (HTTPStatus.TEMPORARY_REDIRECT, HTTPStatus.PERMANENT_REDIRECT)
        return super().get_redirect_target(resp) if keeps_body or resp.request.method == "GET" else None


# Apprise calls `requests.post`, which creates its session by this name and has no such option.
vars(requests.sessions)["Session"] = _MessagePreservingSession


class _Target(NamedTuple):
    attribute: str
    value: object


def get_service_name(url: str) -> str:
    try:
        service = _create_service(url)
    except DeliveryError:
        raise InvalidDestinationError(
            "url must be an HTTP URL, or an Apprise URL with all the parts that its service needs, "
            "such as mailtos://USER:PASSWORD@HOST?to=ADDRESS"
        ) from None
    if defect := _describe_dropped_part(url):
        raise InvalidDestinationError(defect)
    if len(service) > 1 and not _find_targets(service):
        raise InvalidDestinationError(
            f"the recipients of this {service.service_name} URL cannot be served one by one; "
            "add a destination for each"
        )
    return str(service.service_name)


def list_recipients(url: str) -> dict[str, str]:
    """Return the label of each recipient by its key, which does not depend on the rest of `url`."""
    targets = _find_targets(_create_service(url))
    labels = {key: _build_label(target.value) for key, target in targets.items()} or SINGLE_RECIPIENT
    return labels | {_DROPPED_RECIPIENT_KEY: ""} if _describe_dropped_part(url) else labels


def send_notification(
    url: str,
    recipient_key: str,
    notification: Notification,
    language: str,
    size_limit: int | None = None,
) -> None:
    """Send one recipient one message, which is shortened to fit the service and `size_limit` bytes."""
    if recipient_key == _DROPPED_RECIPIENT_KEY:
        raise DeliveryError(str(_describe_dropped_part(url)))
    service = _create_service(url)
    if targets := _find_targets(service):
        for target in targets.values():
            setattr(service, target.attribute, [])
        setattr(service, targets[recipient_key].attribute, [targets[recipient_key].value])
    size_limit = min(size_limit or service.body_maxlen, service.body_maxlen)
    message = compose_message(
        notification, language, size_limit, partial(_fits_one_part, url), is_plain_text=_is_email(service)
    )
    if not _send_message(service, message):
        raise DeliveryError(f"{service.service_name} is unreachable or refused the message", message.size)


def _send_message(service: "NotifyBase", message: Message) -> bool:
    """Bypass `Apprise.notify`, which ignores the failures of an `optional` service and has a thread pool."""
    # Apprise cuts off the lines beyond a service's limit.
    body = message.body.replace("\n", " ") if service.body_max_line_count else message.body
    try:
        return service.notify(body=body, title=message.title, body_format="text", overflow="split")
    except Exception as error:  # Its text can quote the URL.
        raise DeliveryError(
            f"{service.service_name} failed with {type(error).__name__}", message.size
        ) from None


def _fits_one_part(url: str, message: Message) -> bool:
    """Let Apprise escape and split the message for its service, without sending it."""
    parts: list[object] = []
    service = _create_service(url)
    vars(service)["send"] = lambda **part: parts.append(part)
    _send_message(service, message)
    return len(parts) <= 1


def _describe_dropped_part(url: str) -> str | None:
    with capture_apprise_warnings() as warnings:
        service = _create_service(url)
    labels = [_build_label(target.value) for target in _find_targets(service).values()]
    cause = describe_dropped_recipient(url, len(service), labels if _is_email(service) else None)
    if not (cause or warnings):
        return None
    return (
        f"a part of this {service.service_name} URL is unusable: {cause or 'check each recipient and option'}"
    )


def _create_service(url: str) -> "NotifyBase":
    from apprise import Apprise

    if (service := Apprise.instantiate(url)) is None:
        raise DeliveryError("the installed version of Apprise does not accept the destination's URL")
    attributes = vars(service)
    attributes["retry"] = 0  # The outbox does the retries.
    if attributes.get("batch") is True:
        attributes["batch"] = False
    if _is_email(service):  # Otherwise a copy would go out with the message of each other recipient.
        attributes["targets"] += [(False, address) for address in attributes["cc"] | attributes["bcc"]]
        attributes.update(cc=set(), bcc=set())
    return service


def _is_email(service: "NotifyBase") -> bool:
    return bool(service.protocol == _EMAIL_PROTOCOL)


def _find_targets(service: "NotifyBase") -> dict[str, _Target]:
    """Return the recipients by key, or none if they do not add up to the number that the plugin reports."""
    targets = [
        _Target(attribute, value)
        for attribute in _TARGET_ATTRIBUTES
        if isinstance(values := vars(service).get(attribute), list)
        for value in values
    ]
    if len(targets) != len(service):
        return {}
    return {hashlib.sha256(repr(tuple(target)).encode()).hexdigest()[:32]: target for target in targets}


def _build_label(value: object) -> str:
    """A topic or a device id can be a secret, so only an email address is shown whole."""
    parts = value if isinstance(value, tuple) else [value]
    address = max(
        (str(part) for part in parts if part), key=lambda text: ("@" in text, len(text)), default=""
    )
    if "@" in address or not address:
        return address
    return "…" + address[max(len(address) - 4, len(address) // 2) :]
