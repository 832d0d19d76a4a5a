"""Which parts of a process's memory are moved into huge pages."""

import ctypes
import mmap
from pathlib import Path

from cuesta.service.runtime import huge_pages

SIZE_BYTES = 8 * 2**20


def get_address(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory, SIZE_BYTES // 2))


def test_only_dense_private_anonymous_mappings_are_selected():
    def describe_mapping(head, resident_kib):
        return f"{head}\nSize:  4096 kB\nKernelPageSize: 4 kB\nRss:  {resident_kib} kB\nVmFlags: rd wr\n"

    mappings = [
        ("1000000-1400000 rw-p 00000000 00:00 0          [heap]", 4000),
        ("2000000-2400000 rw-p 00000000 00:00 0 ", 16),
        ("3000000-3400000 rw-p 00000000 fe:00 77         /usr/lib/library.so", 4096),
        ("4000000-4400000 rw-s 00000000 00:01 12         /dev/zero (deleted)", 4096),
        ("5000000-5400000 rw-p 00000000 00:00 0          [stack]", 4096),
        ("7f0000000000-7f0000400000 rw-p 00000000 00:00 0 ", 4096),
    ]
    smaps = "".join(describe_mapping(*mapping) for mapping in mappings)
    expected = [range(0x1000000, 0x1400000), range(0x7F0000000000, 0x7F0000400000)]
    assert huge_pages.list_heap_ranges(smaps) == expected


async def test_collapsing_this_process_keeps_its_content(monkeypatch):
    monkeypatch.setattr(huge_pages, "MIN_RESIDENT_BYTES", 0)
    content = bytes(range(256)) * (SIZE_BYTES // 256)
    with mmap.mmap(-1, SIZE_BYTES, flags=mmap.MAP_PRIVATE) as memory:
        memory.write(content)
        memory.madvise(mmap.MADV_DONTDUMP)  # The kernel then merges it with no sparse neighbour.
        ranges = huge_pages.list_heap_ranges(Path("/proc/self/smaps").read_text())  # noqa: ASYNC240
        assert any(get_address(memory) in addresses for addresses in ranges)
        await huge_pages.collapse_heap()
        assert memory[:] == content
