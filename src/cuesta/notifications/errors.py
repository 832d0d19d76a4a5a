"""The errors of the notifications package. No message contains a URL, because a URL holds credentials."""


class InvalidDestinationError(ValueError):
    """A URL names no supported service, or lacks a part that its service needs."""


class DeliveryError(Exception):
    """A recipient did not accept a message of `size` bytes."""

    def __init__(self, reason: str, size: int = 0) -> None:
        super().__init__(reason)
        self.size = size


class MessageTooLargeError(DeliveryError):
    """The recipient gave the size as its reason."""
