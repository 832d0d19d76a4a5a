"""Structured logs on standard error: one JSON object per line, or coloured text on a terminal."""

import logging
import math
import sys
import time
from enum import StrEnum

import structlog
from structlog.typing import Processor

THROTTLE_INTERVAL_S = 10.0

logger: structlog.stdlib.BoundLogger = structlog.get_logger("cuesta")


class LogLevel(StrEnum):
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def configure_logging(level: LogLevel) -> None:
    """Give the node's records and those of its libraries the same format."""
    shared_processors: list[Processor] = [
        structlog.stdlib.add_log_level,
        structlog.processors.TimeStamper(fmt="iso", utc=True),
        structlog.processors.format_exc_info,
    ]
    structlog.configure(
        processors=[*shared_processors, structlog.stdlib.ProcessorFormatter.wrap_for_formatter],
        logger_factory=structlog.stdlib.LoggerFactory(),
    )
    renderer: Processor = (
        structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)
        if sys.stderr.isatty()
        else structlog.processors.JSONRenderer()
    )
    handler = logging.StreamHandler()
    handler.setFormatter(
        structlog.stdlib.ProcessorFormatter(processor=renderer, foreign_pre_chain=shared_processors)
    )
    logging.basicConfig(handlers=[handler], level=max(logging.WARNING, _get_number(level)), force=True)
    logging.getLogger("cuesta").setLevel(_get_number(level))


def _get_number(level: LogLevel) -> int:
    return logging.getLevelNamesMapping()[level.name]


class ThrottledWarning:
    """A warning that can occur on every request, and is logged once per `THROTTLE_INTERVAL_S`."""

    def __init__(self, event: str) -> None:
        self._event = event
        self._logged_at = -math.inf
        self._suppressed_count = 0

    def log(self, **fields: object) -> None:
        now = time.monotonic()
        if now - self._logged_at < THROTTLE_INTERVAL_S:
            self._suppressed_count += 1
            return
        logger.warning(self._event, suppressed_count=self._suppressed_count, **fields)
        self._logged_at = now
        self._suppressed_count = 0
