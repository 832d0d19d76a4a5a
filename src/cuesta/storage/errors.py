"""Exceptions of the storage package."""

from typing import Any

from cuesta.domain.errors import ConflictError as ConflictError
from cuesta.domain.errors import InvalidInputError as InvalidInputError
from cuesta.domain.errors import NotFoundError as NotFoundError
from cuesta.domain.errors import RequestError as RequestError


class ForbiddenError(RequestError):
    """The caller's role does not permit what the request turns out to change."""


class IdempotencyKeyReusedError(InvalidInputError):
    """The idempotency key belongs to a different request."""


class RecordedRefusalError(RequestError):
    """Another attempt of the request was answered with the JSON value `refusal`."""

    def __init__(self, refusal: Any) -> None:
        super().__init__("another attempt of the request was refused")
        self.refusal = refusal


class StaleAttemptError(RequestError):
    """The attempt has waited, so its client may no longer mean it. A new attempt can succeed."""

    def __init__(self, reason: str) -> None:
        super().__init__(f"this attempt was not saved, because {reason}; send the request again")


class OvertakenAttemptError(StaleAttemptError):
    """By its send time, the attempt precedes a saved change. The client's clock may also be slow."""


class AlreadyAppliedError(ConflictError):
    def __init__(self) -> None:
        message = "an earlier attempt of this request was saved, and its result has since been removed"
        super().__init__(message, "already_applied")


class BackpressureError(RequestError):
    """The same request may succeed after `retry_after_s`."""

    retry_after_s: int


class QueueFullError(BackpressureError):
    def __init__(self, queue_length: int, added_count: int, queue_limit: int) -> None:
        super().__init__(
            f"the ranch's queue is full: {queue_length} collars are waiting, "
            f"the edit adds {added_count}, and queue_limit is {queue_limit}"
        )
        self.queue_length = queue_length
        self.queue_limit = queue_limit
        # Three gateways confirm a collar about every 5 s. The cap limits the cost of an overestimate.
        self.retry_after_s = min(5 * (queue_length + added_count - queue_limit), 120)


class VersionRateError(BackpressureError):
    def __init__(self, interval_s: int) -> None:
        super().__init__(f"the ranch has no unused version; one becomes available every {interval_s} s")
        self.retry_after_s = interval_s


class StoreUnavailableError(Exception):
    """No primary server completed the operation in time. A write had no effect, unless a subclass says so."""


class StoreTimeoutError(StoreUnavailableError):
    """The operation was too slow, or lost a deadlock. The server can be healthy."""


class StoreDiskFullError(StoreUnavailableError):
    """The primary has no space for the write."""


class LockTimeoutError(StoreTimeoutError):
    """Another transaction held a lock for longer than the lock timeout."""


class PreemptedError(StoreUnavailableError):
    """A working server aborted a preemptible transaction, as it does for an urgent one."""


class OutcomeUnknownError(StoreUnavailableError):
    """COMMIT was sent but not acknowledged as replicated. The write may or may not take effect."""


class SchemaError(Exception):
    """The database's schema is newer than this release, or cannot be created or migrated."""


class BackupError(Exception):
    """A backup file is unreadable, or cannot be restored into this database."""
