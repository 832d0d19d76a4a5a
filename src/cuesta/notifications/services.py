"""Sends a message to an email, push or chat service through Apprise. The public functions block.

Apprise is imported on first use, because its plugins take 0.6 s and 40 MB to load.
"""

import hashlib
import logging
from typing import TYPE_CHECKING, NamedTuple

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.model import Notification
from cuesta.notifications.wording import compose_message

if TYPE_CHECKING:
    from apprise import NotifyBase

# These are the recipient labels, by key, of a URL that names no recipient.
SINGLE_RECIPIENT = {"all": ""}

# Apprise has no interface for the recipients of a URL. Its plugins keep them in these lists.
_TARGET_ATTRIBUTES = ("targets", "topics", "channels", "rooms", "users", "groups", "devices")
_EMAIL_PROTOCOL = "mailto"

# Apprise's log entries can quote parts of a URL.
logging.getLogger("apprise").propagate = False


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
    if len(service) > 1 and not _find_targets(service):
        raise InvalidDestinationError(
            f"the recipients of this {service.service_name} URL cannot be served one by one; "
            "add a destination for each"
        )
    return str(service.service_name)


def list_recipients(url: str) -> dict[str, str]:
    """Return the label of each recipient by its key, which does not depend on the rest of `url`."""
    targets = _find_targets(_create_service(url))
    return {key: _build_label(target.value) for key, target in targets.items()} or SINGLE_RECIPIENT


def send_notification(
    url: str,
    recipient_key: str,
    notification: Notification,
    language: str,
    timeout_s: float,
    size_limit: int | None = None,
) -> None:
    """Send one recipient one message, which is shortened to fit the service and `size_limit` bytes."""
    from apprise import Apprise, NotifyFormat, OverflowMode

    service = _create_service(url)
    if targets := _find_targets(service):
        for target in targets.values():
            setattr(service, target.attribute, [])
        setattr(service, targets[recipient_key].attribute, [targets[recipient_key].value])
    service.overflow_mode = OverflowMode.TRUNCATE  # A service's own escaping can lengthen the text.
    size_limit = min(size_limit or service.body_maxlen, service.body_maxlen)
    message = compose_message(notification, language, size_limit, is_plain_text=_is_email(service))
    result = Apprise(service).notify(
        message.body, message.title, body_format=NotifyFormat.TEXT, timeout=timeout_s
    )
    if not result:
        outcome = f"did not answer within {timeout_s:g} s" if result.timeout_count else "refused the message"
        raise DeliveryError(f"{service.service_name} is unreachable or {outcome}", message.size)


def _create_service(url: str) -> "NotifyBase":
    from apprise import Apprise

    if (service := Apprise.instantiate(url)) is None:
        raise DeliveryError("the installed version of Apprise does not accept the destination's URL")
    attributes = vars(service)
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
    return {hashlib.sha256(repr(tuple(each)).encode()).hexdigest()[:32]: each for each in targets}


def _build_label(value: object) -> str:
    """A topic or a device id can be a secret, so only an email address is shown whole."""
    parts = value if isinstance(value, tuple) else [value]
    address = max(
        (str(part) for part in parts if part), key=lambda text: ("@" in text, len(text)), default=""
    )
    if "@" in address or not address:
        return address
    return "…" + address[max(len(address) - 4, len(address) // 2) :]
