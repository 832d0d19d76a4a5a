"""Exceptions of the storage package."""


class RequestError(Exception):
    """The request was refused, and changed nothing. `parameters` are JSON values for a client's own text."""

    def __init__(self, message: str, **parameters: object) -> None:
        super().__init__(message)
        self.parameters = parameters


class NotFoundError(RequestError):
    """The ranch, herd, collar or edit does not exist."""


class InvalidInputError(RequestError):
    """A value is invalid, or refers to something that does not exist."""


class ConflictError(RequestError):
    """The request contradicts the stored state."""


class StaleVersionError(ConflictError):
    def __init__(self, expected_version: int, latest_version: int) -> None:
        super().__init__(
            f"expected_version is {expected_version}, but the latest edit has version {latest_version}"
        )
        self.latest_version = latest_version


class ScheduledMoveError(ConflictError):
    def __init__(self, edit_ids: list[str]) -> None:
        super().__init__(
            f"the edit would activate before these scheduled moves: {', '.join(edit_ids)}; "
            'set scheduled_moves to "cancel" or "keep"'
        )
        self.edit_ids = edit_ids


class IdempotencyKeyReusedError(InvalidInputError):
    """The idempotency key belongs to a different request."""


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
        super().__init__(
            f"the ranch has no unused version: after a restore, one becomes available every {interval_s} s"
        )
        self.retry_after_s = interval_s


class StoreUnavailableError(Exception):
    """No primary server completed the operation in time. A write had no effect, unless a subclass says so."""


class OutcomeUnknownError(StoreUnavailableError):
    """COMMIT was sent but not acknowledged as replicated. The write may or may not take effect."""


class SchemaError(Exception):
    """The database's schema is newer than this release, or the database user may not create it."""


class BackupError(Exception):
    """A backup file is unreadable, or cannot be restored into this database."""
