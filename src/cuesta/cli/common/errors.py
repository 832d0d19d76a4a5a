"""Exit statuses of the ``cuesta`` command, and the error that ends a command without a traceback."""

EXIT_FAILURE = 1
EXIT_BAD_INPUT = 2


class CommandError(Exception):
    """Ends the command with ``error: MESSAGE`` on standard error and the status ``exit_code``."""

    def __init__(self, message: str, exit_code: int = EXIT_BAD_INPUT) -> None:
        super().__init__(message)
        self.exit_code = exit_code
