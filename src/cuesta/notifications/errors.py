"""The errors of the notifications package. No message contains a URL, because a URL holds credentials."""


class InvalidDestinationError(ValueError):
    """A URL names no supported service, or lacks a part that its service needs."""


class DeliveryError(Exception):
    """A destination did not accept a notification."""
