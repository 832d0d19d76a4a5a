"""Timestamps and polling."""

import time
from datetime import UTC, datetime


def format_time(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat().replace("+00:00", "Z")


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def wait_until(predicate, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result
