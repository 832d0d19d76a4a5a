"""Sends a message to an email, push or chat service through Apprise. Both functions block.

Apprise is imported on first use, because its plugins take 0.6 s and 40 MB to load.
"""

import logging

from cuesta.notifications.errors import DeliveryError, InvalidDestinationError
from cuesta.notifications.wording import Message

# Its log entries can quote parts of a URL.
logging.getLogger("apprise").propagate = False


def get_service_name(url: str) -> str:
    from apprise import Apprise

    if (service := Apprise.instantiate(url)) is None:
        raise InvalidDestinationError(
            "url must be an HTTP URL, or an Apprise URL with all the parts that its service needs, "
            "such as mailtos://USER:PASSWORD@HOST?to=ADDRESS"
        )
    return str(service.service_name)


def send_message(url: str, message: Message, timeout_s: float) -> None:
    from apprise import Apprise, NotifyFormat, OverflowMode

    if (service := Apprise.instantiate(url)) is None:
        raise DeliveryError("the installed version of Apprise does not accept the destination's URL")
    service.overflow_mode = OverflowMode.SPLIT  # A service can refuse a long message on every attempt.
    result = Apprise(service).notify(
        message.body, message.title, body_format=NotifyFormat.TEXT, timeout=timeout_s
    )
    if not result:
        outcome = f"did not answer within {timeout_s:g} s" if result.timeout_count else "refused the message"
        raise DeliveryError(f"{service.service_name} is unreachable or {outcome}")
