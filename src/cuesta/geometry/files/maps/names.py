"""The names of imported features."""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable

from cuesta.geometry.files.limits import MAX_NAME_LENGTH

_UNPRINTABLE = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")
_NUMBER_SUFFIX = re.compile(r" \(\d+\)$")
_MAX_SUFFIX_LENGTH = len(" (10000)")


def clean_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFC", _UNPRINTABLE.sub(" ", name)).split())


def get_base_name(name: str) -> str:
    """Return a key that is equal for `name` and for every name that NameAllocator derives from it."""
    return _NUMBER_SUFFIX.sub("", clean_name(name))[: MAX_NAME_LENGTH - _MAX_SUFFIX_LENGTH].casefold()


class NameAllocator:
    def __init__(self, used_names: Iterable[str]) -> None:
        self._used_names = set(used_names)
        self._repeat_counts: Counter[str] = Counter()

    def allocate_name(self, requested_name: str) -> str:
        """Return an unused name within the length limit."""
        name = requested_name[:MAX_NAME_LENGTH]
        while name in self._used_names:
            self._repeat_counts[requested_name] += 1
            suffix = f" ({self._repeat_counts[requested_name] + 1})"
            name = requested_name[: MAX_NAME_LENGTH - len(suffix)] + suffix
        self._used_names.add(name)
        return name
