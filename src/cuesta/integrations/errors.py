"""The errors that the adapters raise, whatever the dialect and transport."""

import socket


class WebhookError(ValueError):
    """A webhook body is malformed. Delivering it again cannot succeed."""


class NetworkServerError(Exception):
    """A call to the network server's API failed."""


class NetworkServerUnavailableError(NetworkServerError):
    """The server is unreachable, failing or too slow. The call may still have taken effect."""


class ServiceRefusedError(NetworkServerUnavailableError):
    """The call was answered with a server error, or was never sent. It is unlikely to have taken effect."""


class QueueOccupiedError(NetworkServerError):
    """The device's queue still holds an item of the backend."""


class RateLimitedError(NetworkServerError):
    """The server refused the call without executing it."""

    def __init__(self, message: str, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


class PermissionDeniedError(NetworkServerError):
    """The API key lacks a right that the call requires."""


class NotFoundError(NetworkServerError):
    """The entity that a call names does not exist on the server."""


class AlreadyExistsError(NetworkServerError):
    """The entity that a call creates already exists on the server."""


class MulticastUnsupportedError(NetworkServerError):
    """The network cannot send group frames until an operator changes it. The message says what to change."""


def convert_os_error(request: str, error: OSError) -> NetworkServerUnavailableError:
    is_unsent = isinstance(error, ConnectionRefusedError | socket.gaierror)
    return (ServiceRefusedError if is_unsent else NetworkServerUnavailableError)(f"{request} failed: {error}")
