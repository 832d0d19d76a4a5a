"""Refusals of a request."""


class RequestError(Exception):
    """The request was refused, and changed nothing.

    `code` names the cause more precisely than the class. `parameters` are JSON values for a client's text.
    """

    def __init__(self, message: str, code: str | None = None, /, **parameters: object) -> None:
        super().__init__(message)
        self.code = code
        self.parameters = parameters


class NotFoundError(RequestError):
    """The ranch, herd, collar or edit does not exist."""


class InvalidInputError(RequestError):
    """A value is invalid, or refers to something that does not exist."""


class ConflictError(RequestError):
    """The request contradicts the stored state."""
