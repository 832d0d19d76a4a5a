"""Moves a large heap into huge pages, which saves a node a tenth of its CPU time (journal/idle-uplinks.md).

An uplink touches many small objects, each in another page, and so misses the TLB. Python's allocator does
not request huge pages, and the kernel's own compaction moves only 16 MiB in 10 s, if it is enabled.
"""

import asyncio
import ctypes
import re
import resource
from contextlib import suppress
from pathlib import Path

COLLAPSE_INTERVAL_S = 10.0
MIN_RESIDENT_BYTES = 256 * 2**20  # A smaller process has too few collars to repay the scan of its mappings.

_MADV_COLLAPSE = 25  # Linux has this since 6.1. Earlier versions refuse it, which is harmless.
_HUGE_PAGE_BYTES = 2 * 2**20
_MIN_RESIDENT_FRACTION = 0.75  # A sparse mapping, such as a thread's stack, would grow.
_SETTING_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_ANONYMOUS_MAPPING = re.compile(
    r"^(\w+)-(\w+) rw-p 0+ 00:00 0 *(?:\[heap\])?\n(?:.*\n)*?Rss: *(\d+) kB", re.MULTILINE
)


def list_heap_ranges(smaps: str) -> list[range]:
    """Return the addresses of the anonymous mappings in `smaps` that are mostly resident."""
    mappings = (
        (range(int(start, 16), int(end, 16)), 1024 * int(resident_kib))
        for start, end, resident_kib in _ANONYMOUS_MAPPING.findall(smaps)
    )
    return [addresses for addresses, size in mappings if size >= _MIN_RESIDENT_FRACTION * len(addresses)]


def _collapse_heap() -> None:
    with suppress(OSError):
        if "[never]" in _SETTING_PATH.read_text():
            return
        ranges = list_heap_ranges(Path("/proc/self/smaps").read_text(errors="replace"))
        madvise = ctypes.CDLL(None).madvise
        madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
        # The advice changes no content, so it is harmless for a range that has been unmapped or reused.
        for addresses in ranges:
            if len(addresses) >= _HUGE_PAGE_BYTES:
                madvise(addresses.start, len(addresses), _MADV_COLLAPSE)


async def collapse_heap() -> None:
    """Call periodically. The kernel skips what is huge already, and copies the rest in another thread."""
    if 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >= MIN_RESIDENT_BYTES:
        await asyncio.to_thread(_collapse_heap)
