"""The errors that the adapters raise, whatever the dialect and transport."""


class WebhookError(ValueError):
    """A webhook body is malformed. Delivering it again cannot succeed."""


class NetworkServerError(Exception):
    """A call to the network server's API failed."""


class NetworkServerUnavailableError(NetworkServerError):
    """The server is unreachable, timed out, or is rate limiting. The call may still have taken effect."""


class NotFoundError(NetworkServerError):
    """The entity that a call names does not exist on the server."""
