"""Finds the parts of an Apprise URL that Apprise drops without an error."""

import logging
import re
import threading
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from urllib.parse import unquote

_RECIPIENT_PARAMETERS = ("to", "cc", "bcc")
_ADDRESS = re.compile(r"[^\s<>:\"[]*@[^\s<>\"\]]*")
_QUOTED_NAME = re.compile('"[^"@]*"(?= *<)')


@contextmanager
def capture_apprise_warnings() -> Iterator[list[logging.LogRecord]]:
    """Collect this thread's warnings, which are Apprise's only sign of an invalid target or option."""
    records = []
    thread_id = threading.get_ident()

    def collect_record(record: logging.LogRecord) -> bool:
        # A deprecated option, which still works, is logged at a higher level.
        if record.levelno == logging.WARNING and threading.get_ident() == thread_id:
            records.append(record)
        return True

    logging.getLogger("apprise").addFilter(collect_record)
    try:
        yield records
    finally:
        logging.getLogger("apprise").removeFilter(collect_record)


def describe_dropped_recipient(
    url: str, recipient_count: int, mailboxes: Collection[str] | None
) -> str | None:
    """Compare the URL's parameters with the recipients that Apprise kept. `mailboxes` is None unless email.

    The result quotes no value, because a URL holds credentials.
    """
    parameters = [
        (name, unquote(value))
        for key, _, value in (parameter.partition("=") for parameter in url.partition("?")[2].split("&"))
        if (name := key.strip().lower()) in _RECIPIENT_PARAMETERS
    ]
    for name, count in Counter(name for name, _ in parameters).items():
        if count > 1:
            return f"`{name}=` occurs {count} times; give one list, separated by commas"
    for name, value in parameters:
        entries = [entry.strip() for entry in re.split("[,;]", _QUOTED_NAME.sub("", value)) if entry.strip()]
        if mailboxes is None:
            if name == "to" and len(set(entries)) > recipient_count:
                return f"only {recipient_count} of the {len(entries)} entries of `to=` can be used"
            continue
        for number, entry in enumerate(entries, start=1):
            if not set(_ADDRESS.findall(entry.lower()) or [entry]) <= set(map(str.lower, mailboxes)):
                return f"entry {number} of `{name}=` is not an ASCII email address in a list with commas"
    return None
