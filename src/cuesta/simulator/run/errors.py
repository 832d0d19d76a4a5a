"""The error type of a simulation run."""

import contextlib
from collections.abc import Iterator

from cuesta.client.transport import ClientError
from cuesta.deploy.errors import ClusterError


class SimulationError(Exception):
    """The run could not be completed, so it has no result."""


@contextlib.contextmanager
def translate_errors() -> Iterator[None]:
    """Raise a failure of the cluster or of its API, also one from a task group, as a `SimulationError`."""
    try:
        yield
    except Exception as failure:
        error = failure
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, ClientError):
            request, status = error.attempt.request, error.attempt.status
            raise SimulationError(
                f"{request.method} {request.path} failed with status {status}: {error}"
            ) from error
        if isinstance(error, ClusterError | SimulationError):
            raise SimulationError(str(error)) from error
        raise
