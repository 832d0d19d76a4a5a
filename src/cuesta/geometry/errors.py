"""The errors that this package raises for bad input. Their messages are written for the user."""

from collections.abc import Iterator
from contextlib import contextmanager

MAX_QUOTED_LENGTH = 60


class InputError(ValueError):
    """Invalid geometry or file content.

    `code` is a stable identifier of the cause. `parameters` are JSON values for a client's own text.
    """

    def __init__(self, code: str, message: str, **parameters: object) -> None:
        super().__init__(message)
        self.code = code
        self.parameters = parameters


class InputTooLargeError(InputError):
    """Input that exceeds a limit on size or processing time."""

    CODE = "too_large"

    def __init__(self, message: str) -> None:
        super().__init__(self.CODE, message)


@contextmanager
def prefix_errors(source: str) -> Iterator[None]:
    """Name `source`, such as a feature or a row, in any InputError raised in the block."""
    try:
        yield
    except InputError as error:
        error.args = (f"{source}: {error}",)
        raise


def quote_value(value: object) -> str:
    """Return a bounded representation of an input value for an error message."""
    if isinstance(value, list | tuple | dict):
        return "an object" if isinstance(value, dict) else "an array"
    text = "null" if value is None else repr(value)
    return text if len(text) <= MAX_QUOTED_LENGTH else text[:MAX_QUOTED_LENGTH] + "..."
